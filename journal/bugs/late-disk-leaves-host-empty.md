# A late mount beside a new disk leaves the host empty for good

**Found by** the tester of the operator's tools. 0.5.0 has it too.

**How it showed.** A lone host, or each of three, got a second disk, and the first was mounted after the start. Every call gave "this host has an empty disk", whatever restart or `restore accept` followed.

**Cause.** A merge took a chain only if it was a later one of the running journal's cluster, and that had none. The merged journal then replaced the old. The start had also marked the disk as unconfirmed.

**Fix.** Records that know of no cluster take all of a returning journal's, unchanged. The mark is written only with the first chain. The daemon then closes its store and executes itself again, since only a boot takes up the root's register, the members and the proofs.
That would trust a restored disk blindly, and a new directory's journal did hide that the old one was a copy. So a journal now vouches only for copies with which it has had a disk in common.

**Cost.** The API closes for the length of a start, on a host that could serve no coflow. `disk remove --give-up` waits that out. A host that 0.5.0 has left in this state has lost its chain, and is not mended.

**Tests.** `late_disk_leaves_host_empty_for_good.py`, `late_disks_leave_three_hosts_empty_for_good.py`, `late_disk_hides_that_it_is_a_copy.py`, `records_of_no_cluster_gain_all_and_others_a_drain`.

**Rejected.** To refuse such a start would break the documented way to give up an only disk, which needs a running daemon.
