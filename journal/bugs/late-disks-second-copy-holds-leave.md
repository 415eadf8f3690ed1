# A late disk's second copy held up a leave for good

**Found by** the tester of the core, in two forms.

**How it showed.** A host fetched a flow again while its disk was late, and the disk then brought the first copy. `leave` never ended, if the coflow had failed or its lot had been moved meanwhile.

**Cause.** The found copy stays on the shelf. In a failed coflow that withheld the host's sum. On a relieved receiver it passed for a former copy, which no steward would ever let go.

**Fix.** Neither holds the host now: a failed coflow's shelved copy beside one that counts, and any copy on a receiver whose whole lot the gate has let go. Nothing is deleted for that.

**Tests.** `a_late_disks_second_copy_keeps_no_host_whose_flows_others_have`. The tester's `late_disk_holds_leave_for_failed_batches.py` and `late_disk_holds_leave_for_moved_flows.py` pass without this fix too, since such a daemon now starts again once its disk is read.
