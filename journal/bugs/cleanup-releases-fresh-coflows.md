# The clean-up released fresh coflows

**Found by** tests of the operator's tools.

**How it showed.** With one host's clock two days off, `list --fleet --older-than 86400 --ids | xargs tagflow release` released 3 of 18 complete coflows that were under 4 s old.
It took a clock that jumped ahead, or one that was behind at the admission and was then put right.

**Cause.** A coflow's age was the answering host's wall clock minus the time in its ticket.

**Fix.** Each host counts its *running time*, over all its boots, by the monotonic clock (`control/context/running.rs`). Members and keepers store it with each coflow that they get, and
it is stored with the low-water mark once a minute. An age is a difference of the two. The stamps are additions, so 0.3.0 reads the disk. A record without one is stamped at the start.

We ruled out the least of several wall-clock ages: it still fails when one slow clock dated both the ID and the ticket. The steward's own term alone would not do either, as every takeover would make the coflow young again.

**Cost.** An age leaves out the time that the host was down, and up to a minute before each crash. It starts at 0 at the upgrade, and on a new disk. So the clean-up may find a coflow late.
A host that holds anything writes one small record a minute.

**Tests.** `tests/faults/wrong/cleanup_releases_fresh_coflows.py`, and `ages::` in the protocol's tests.
