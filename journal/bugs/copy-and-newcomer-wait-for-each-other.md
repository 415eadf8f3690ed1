# A copy and a newcomer waited for each other

**Found by** the soak, as the only failure among seeds 0 to 2999: `tagflow soak --explain 937`. It has been shown only in simulation.

**How it showed.** After joins and power cuts, calls answered `unavailable` for good, though all hosts were up. Two of the root's six voters ran on copies of their directories, and two had just joined. Three hosts are enough: one copy and one newcomer.

**Cause.** A copy votes only once one of every quorum of the root has confirmed its chain. A host that began with an empty disk confirmed nobody until the root had answered it. But the root can move to a newcomer before it answers it.
If the older voters then restart, the root needs the copies' votes, and the copies need the newcomers' word. Fewer hosts had lost state than the guarantees allow, so the soak asked for no more than is promised.

**Fix.** A host that is sure of the root confirms a copy, answered or not. The generation names its boot, or a chosen write has caught it up, so it has forgotten nothing there. A wiped voter is not sure, and still confirms nobody.

**Left open at first.** A newcomer that also restarted before the root had answered it was no longer sure, and was taken for a wiped voter. Its disk does show the difference: [it has the root's register](../wiped-root.md).

**Wrong guess.** The wiped hosts and the corrupt disk of that seed looked like the cause. The wiped hosts had caught up long before, and the host with the corrupt disk did confirm the copies. The trace does not show which hosts start on copies.

**Cost.** None. No message or record changes.

**Tests.** In `control/lost_quorums.rs`, `a_newcomer_that_the_root_has_moved_to_confirms_a_copy`, `a_newcomer_that_has_restarted_confirms_a_copy` and `a_wiped_voter_confirms_no_copy`.
