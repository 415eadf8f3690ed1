# A receiver that died while it read a flow back left no verdict

**Found by** tests of verdicts. The coflow stayed `running` for ever, with every flow saved and no holdup.

**Cause.** The verdict waited for the receiver's digests, and the timeout only for its flows.

**Fix.** `is_done` now says that the verdict needs nothing more from a member. Blame, polls, troubles and holdups all use it.

**Tests.** `dead_receiver_leaves_no_verdict.py`, and `a_receiver_that_dies_before_it_has_its_digests_fails_the_coflow`.
