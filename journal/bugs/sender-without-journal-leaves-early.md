# A sender without its journal left before the holders had read back

**Found by** reading, beside [the same bug for a receiver](late-disk-leaves-with-only-copy.md).

**How it showed.** In the simulated control plane, a complete coflow's receiver had silently lost a flow, and its steward was dead. Its sender started with an empty disk, and at once said that it may stop. Its source was the last copy.

**Cause.** Only its journal and the stewards tell a host that it is a sender. With neither, it counted no coflow that needed it.

**First fix.** A host that has lost state withholds that word until a host timeout after the root has answered it. So does one that starts with a disk missing, counted from its start. Stewards brief a restarted member within ten ticks, and keepers replace a silent steward. The wait is noted in each snapshot of the chain, in a field that 0.5.0 skips, so on an empty disk it outlasts a restart.

**Cost.** `leave` and `drain --move --wait` take up to a host timeout more in the first minute of such a host. A listed host's first start looks the same. One that makes its key and joins is spared.

**What that left.** A coflow that had no steward in reach for all that time, as when its keepers lacked a quorum, was still missed. We thought that keepers would need an index of coflows by sender.

## A proof in place of the timer

They need none, since the question is rare. The doubt now stays on the disk until the host is asked to move its flows. It then asks each group's keepers which coflows name it as a sender, and needs answers from enough of them to include one of every quorum. A keeper answers only if it has recalled the group and is not sealed for a move. The host calls the steward of each named coflow that it lacks, whose share comes ahead of the answer.

| Option | Why not |
|---|---|
| An index by sender at each keeper | It costs every admission, for a question that few hosts ever ask |
| A search at the start | When 10,000 listed hosts first start, each would call all the others |
| A search at every leave, with no stored doubt | It is less code, and would cover a disk that went back with no sign. But every leave would wait for every group, and have all logs read |

**Cost.** Such a host's move no longer waits 60 s. It asks up to six keepers in each of 1,024 groups once, and it waits while any group lacks its keepers, however long ago its loss was. The product gained 250 lines and lost 15.

**Tests.** `a_sender_that_has_lost_its_journal_does_not_leave_before_a_steward_tells_it` and `a_sender_without_its_journal_stays_while_its_coflow_has_no_steward`.
