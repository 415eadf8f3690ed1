# A disk that is given up at the upgrade allows a second verdict

**Found by** the tester of the fixes to copies and membership.

**How it showed.** A lone keeper's newest journal was on a disk that was dead at its first start after 0.5.0. Once that was given up, a complete coflow was cancelled, and another completed with a forgotten batch's bytes.

**Cause,** by the tester's reading. It is a gap in [the earlier fix](given-up-disk-hides-lost-records.md). `recover.rs` expects only disks that this release has read, and 0.5.0 marks none. So `lacks_journal` stays false.

**Fix.** Each start marks its journal, in the header's list of taken journals. If no journal at hand has its own start's mark, and a listed directory is missing or empty, the disks that 0.5.0 last used are expected. A disk that is given up unread also counts as lost whatever the journal names, since 0.5.0 may have missed it already.

**Cost.** A lone keeper's undecided coflows answer `conflict` if it gives up a new disk that it has never read. So they do if 0.5.0 replaced a disk in its last run, and the upgrade adds or misses another.

**What is left.** A disk that leaves the list at the upgrade itself goes unnoticed: `disk_unlisted_at_upgrade_gives_second_verdict.py`. The journal of 0.5.0 names it just as it does one that was properly replaced in its last run, so refusing would bar the open coflows of a sound host. So does a disk that 0.5.0 had already missed, if an empty one takes its place.

**Tests.** `disk_given_up_at_upgrade_gives_second_verdict.py` and `a_disk_that_no_journal_names_is_missed_if_it_is_given_up_unread`.

**Since 0.7.0** [the roster of disks](../roster-of-disks.md) has replaced this mechanism and ended what was left, and the tests pass.
