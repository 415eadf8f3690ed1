# After a full stop, one dead keeper blocks its older coflows

**Found by** tests of verdicts; it was a known limit.

**How it shows.** All six hosts stop, and five start again with their disks. A complete coflow answers `unavailable` while the sixth is down.

**Why the wait stays.** Take a second history: the coflow was then released, by the sixth host and three of the five, and those three were restored from backups of just before. That is within the three keepers that may lose their state. The five have the
same disks in both, the receiver's included, so an answer in the first undoes a release in the second. A mark of a clean stop would be in the backups too. Reads alone could go on from a verdict that the receiver stored, with the right bytes, but would serve a coflow that was released.

No count of the five helps: a release needs four keepers, so with the sixth among them only three of the five ever had it. Going on with five would be safe only if at most two keepers could lose their state, which is a weaker promise than the one made.

**What was fixed.** The error names the hosts to start, replace or remove: `restored::after_a_power_cut_a_clients_own_id_waits_for_its_last_keeper`.

**Test.** `tests/faults/stopping/dead_keeper_blocks_reads_after_full_stop.py`, which is expected to fail.
