# A removed disk takes flows again after one late mount

**Found by** the tester of the operator's tools. 0.5.0 has it too.

**How it showed.** A removed disk stayed mounted and listed, and the other was mounted late at the next start. The removed one took flows, which gave `data_lost` once the operator took it away.

**Cause.** Its own journal often knew nothing of the removal, and the start went on from that. A merge took the other journal's records and flows, but not its removals.

**Fix.** A disk is let go only once its own journal records the removal, unless that fails or hangs. A merge takes up the other journal's removals. They begin anew and give nothing up, since the disk may have been added again in between. A `disk add` in the present boot counts for more.

**Cost.** A removal that was cancelled can return, as a drain can. If the removed disk is absent then, it needs `--give-up` or to be taken off the list. A host whose only present disk is the removed one takes no flows.

**Tests.** `removed_disk_is_used_again.py`, `a_removal_outlasts_a_start_that_misses_the_disks_which_record_it`.
