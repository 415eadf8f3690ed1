# A former receiver served abandoned bytes after `complete`

**Found by** tests of the clients. A paused host was replaced on both sides by one with other bytes. When it woke, a read there got the old
bytes with a 200.

**Cause.** The owner's key alone let a receiver serve, whatever it had missed.

**Fix.** [Readings](read-flow-comes-back-changed.md), where the cost is too. The old host must now ask the steward, and so hears of the reroute. With no quorum
it answers `unavailable`.

**Tests.** `old_receiver_serves_other_bytes_after_complete.py`, and `a_former_receiver_that_has_missed_the_reroute_serves_nothing`.
