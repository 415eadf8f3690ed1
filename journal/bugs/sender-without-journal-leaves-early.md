# A sender without its journal left before the holders had read back

**Found by** reading, beside [the same bug for a receiver](late-disk-leaves-with-only-copy.md).

**How it showed.** In the simulated control plane, a complete coflow's receiver had silently lost a flow, and its steward was dead. Its sender started with an empty disk, and at once said that it may stop. Its source was the last copy.

**Cause.** Only its journal and the stewards tell a host that it is a sender. With neither, it counted no coflow that needed it.

**Fix.** A host that has lost state withholds that word until a host timeout after the root has answered it. So does one that starts with a disk missing, counted from its start. Stewards brief a restarted member within ten ticks, and keepers replace a silent steward. The wait is noted in each snapshot of the chain, in a field that 0.5.0 skips, so on an empty disk it outlasts a restart.

**Cost.** `leave` and `drain --move --wait` take up to a host timeout more in the first minute of such a host. A listed host's first start looks the same. One that makes its key and joins is spared.

**Left.** A coflow that has no steward in reach for all that time, as when its keepers lack a quorum, is still missed. To rule that out, keepers would need an index of coflows by sender.

**Test.** `a_sender_that_has_lost_its_journal_does_not_leave_before_a_steward_tells_it`.
