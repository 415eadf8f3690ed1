# A receiver that was rolled back to 0.3.0 is sent `Terms` (minor)

**Found by** tests of the protocol fixes.

**Promise.** docs/upgrades.md: a cluster can go back one host at a time, and an unknown message means that "something new is in use too early". Here nothing new is in use.

**How it shows.** A receiver declines an outgrown source, and is then rolled back. When it next asks for the flow, it logs "host 0 sent a message that this release
does not know", and the sender logs "upgrade it". Reads are right: `data_lost`, and the bytes once the source is put right.

**Cause.** de25cd8c. `Source::declined` (member/source.rs) outlives the receiver's boot, and `accept` tells terms to all in it at each opening. Clear a host's entry when its link resets.

**Runs.** 67e4cd11 fails 2 of 2, 2f404a33 passes 2 of 2, `--control` (a restart with no rollback) passes. c847ee3 has no such message.

**Fix.** A reset of the link takes that host out of `declined` for every source. A receiver that still has no room declines again. Terms that were sent just before the rollback can still be repeated to the next boot, and be warned of once.

**Cost.** After a reset, one more read may give `unavailable` before `data_lost`.

**Test.** `tests/faults/stopping/rolled_back_receiver_is_sent_terms.py`.
