# A disk that is given up at the upgrade allows a second verdict (open)

**Found by** the tester of the fixes to copies and membership.

**How it showed.** A lone keeper's newest journal was on a disk that was dead at its first start after 0.5.0. Once that was given up, a complete coflow was cancelled, and another completed with a forgotten batch's bytes.

**Cause,** by the tester's reading. It is a gap in [the earlier fix](given-up-disk-hides-lost-records.md). `recover.rs` expects only disks that this release has read, and 0.5.0 marks none. So `lacks_journal` stays false.

**Fix to try.** Take a disk that this start has missed, and that is given up unread, for lost state whether or not it is marked as expected. Store that with the giving up.

**Test.** `disk_given_up_at_upgrade_gives_second_verdict.py`, which is expected to fail.
