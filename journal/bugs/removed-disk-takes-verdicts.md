# The documented removal of a disk lost the last second's verdicts

**Found by** tests of the store.

**How it showed.** Daemons were stopped cleanly just after a verdict, and one directory of each was removed as documented. The coflow answered `not_found`.

**Cause.** A record is synced to one copy of the journal, and the others follow within a second. A clean stop was the same as a crash.

**Fix.** `Store::close` commits every copy, and the daemon calls it. It names in the log any copy that fails, or has not answered in 5 s. Dropping a store is still a crash, which the tests need.

**Cost.** A stop takes two more syncs on each disk.

**Tests.** `tests/faults/wrong/removed_disk_takes_verdicts.py`, and `after_a_clean_stop_any_copy_has_every_record_and_damage_is_told`.
