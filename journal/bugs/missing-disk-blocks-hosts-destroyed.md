# One missing disk holds up `hosts destroyed` after a power cut

**Found by** the tester of [the wait for a quorum's late disks](quorum-starts-on-older-disks.md).

**How it showed.** Of six hosts, one stayed dead and one came back without a disk. The command hung, and the other hosts' errors advised that very command. That wait brought it.

**Cause.** The keeper does not vote in the root until mates vouch. They cannot until the dead host is declared destroyed, which needs that vote.

**Open.** To mount the disk or give it up ends the wait. A waiting keeper now tells its mates which disk it misses, and their errors name it. To let it vote is safe only if the destroyed hosts and those with gaps are short of a quorum, which the root does not count. Among three they are one. That fix has not been tried.

**Tests.** `missing_disk_blocks_hosts_destroyed.py`, expected to fail. `the_last_of_a_quorums_late_disks_is_awaited_after_the_others_are_given_up` checks the error.
