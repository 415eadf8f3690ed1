# A member waited for a steward that was destroyed

**Found by** seed 5000000036 of the soak, once other changes had shifted its timing.

**How it showed.** After a lost quorum, a read of an unsaved flow had no answer for over 10 s.

**Cause.** A keeper with no record takes the coflow for a draft, and [sends a member back to its silent steward](../duelling-drafts.md) for up to a call's timeout. It did so even for a steward that had been declared destroyed.

**Fix.** A member asks for that patience only for a steward that is still a peer.

**Test.** `no_member_waits_for_the_draft_of_a_steward_that_is_destroyed`.
