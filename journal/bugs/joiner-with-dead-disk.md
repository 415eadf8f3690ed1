# A new machine with a dead disk held up every move

**Found by** the tester of [the wait for a quorum's late disks](quorum-starts-on-older-disks.md).

**How it showed.** It joined with a stable token and then said nothing, so another host's `drain --wait` hung until it was evicted.

**Cause.** A host with no records [stays silent](late-disks-of-a-quorum.md) while a disk is missing, but it joins before it opens its disks.

**Fix.** A host that has made its key in this start has no votes on any disk, so it is not silent.

**Left,** by reading. A joiner whose key is older than the start still is, until the disk is given up. It cannot tell that it has never run.

**Test.** `joiner_with_dead_disk_holds_up_every_move.py`.
