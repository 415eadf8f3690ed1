# A move after a killed start awaits a journal that is there

**Found by** the tester of the last fixes, in 8 of 142 random histories of disks. 0.5.0 has it too.

**How it shows.** A start is killed after it has renamed a journal, and before it renames the `reached-` files. The directory's files are then moved. A lone host waits until `tagflow restore accept`. No flow is lost.

**Cause.** `note_absent_journals` awaits the name in the mark, and takes only the exact names that it finds elsewhere.

**No fix was tried.** A later journal of the same disk would have to end the wait.

**Test.** `move_after_cut_start_awaits_journal.py` is expected to fail. The tester killed the start with `strace`, and the script puts the old name back instead.

**Since 0.7.0** [the roster of disks](../roster-of-disks.md) has replaced this mechanism and ended what was left, and the tests pass.
