# A restart reserved finished shuffles again

**Found by** tests of the verdicts. A receiver that held 2.5 MB of a quota of 50 MB restarted, and failed its coflow as needing 75 MB.

**Cause.** After a restart the member added up every batch's even share, saved or not.

**Fix.** A batch whose flows are all on the disk reserves nothing. It is part of [the charge by batches](restart-charges-saved-batches-twice.md).

**Tests.** `restart_reserves_finished_shuffles_again.py`, and `a_restart_does_not_reserve_saved_batches_again`.
The second runs against a small disk. Against a quota, as it first did, it also passes when flows on the disk are not counted as saved: a share that is replayed is vetted only for the disk's room.
