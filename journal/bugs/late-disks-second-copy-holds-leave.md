# A late disk's second copy held up a leave for good

**Found by** the tester of the core, in two forms.

**How it showed.** A host fetched a flow again while its disk was late, and the disk then brought the first copy. `leave` never ended, if the coflow had failed or its lot had been moved meanwhile.

**Cause.** The found copy stays on the shelf. In a failed coflow that withheld the host's sum. On a relieved receiver it passed for a former copy, which no steward would ever let go.

**Fix.** Neither holds the host now: a failed coflow's shelved copy that has the digest of the one that counts or has proved damaged, and any copy on a receiver whose whole lot the gate has let go. Nothing is deleted for that. A leaver reads such a copy if it lacks the digest.

The first fix passed over any copy beside one that counts. A host could then have left with the only copy of another version.

**Cost.** A host with two versions of a failed coflow's flow still waits for the release, since nothing says which is right.

**Tests.** `a_late_disks_second_copy_keeps_no_host_whose_flows_others_have`, `a_host_does_not_leave_with_a_failed_coflows_other_version`, `late_disk_holds_leave_for_failed_batches.py` and `late_disk_holds_leave_for_moved_flows.py`.

**A wrong guess** was that real daemons no longer had the bug. The tester's scripts passed without the fix once a host with no journal [stayed silent](late-disks-of-a-quorum.md). The scripts now start the host on a disk with an older journal, and assert that the flow moves before the late disk comes. Both then fail without the fix.
