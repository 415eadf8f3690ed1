# Holding the soak to what the disks have

The soak of 0.5.0 failed one seed in 6,000, while testers found dozens of losses and false denials on real daemons. It never stopped a host on that host's word, and had no missing disks and no holds. And it judged by excuses: any fault on any host that had ever held a flow explained its loss.

## What changed

| Rule | Before | Now |
|---|---|---|
| `data_lost`, and a `lost` batch | Excused by a fault on any former holder | Also wrong if a member's disk has had the right bytes all through the call |
| A deletion, or a stop on `leave`'s word | Not looked at | Wrong if it takes the last sound copy, unless another holder lost its own within 5 calm seconds |
| A lot that waits for room | Excused by the obstacle's code | The refusing host's disk and the clients' unreleased work must reach its limit |
| A kept source whose loan is refused | Gave up after any refusal | The same test of room |
| A repair's time, and a lost flow's excuse | For the whole coflow | For each lot |
| Drafts that the operator frees | All | Not those whose ID a client has released, if their host was there to hear of it |

A copy counts only if its version is beyond doubt: no other was ever synced, or a reader has had it. New draws are in seeds from 4,000,000,000 on, so older seeds keep their plans.

Two faults were the simulator's own. It restored hosts by the plan's count of voters, though evictions had shrunk the group; such a restore is now an ordinary restart. And it ended a drain just before a late restart, which brought the drain back.

## What it found

Before the fixes of denials, about 3% of seeds called a flow lost that was on a disk which could not be read for now. Between the fixes it found a refused share that stalled an independent coflow for good, a declaration that never took effect beside an empty disk, and `data_lost` while a former receiver was sending the flow.

## Wrong guesses

The first version failed 175 of 1,200 seeds, and most were its own fault. It took every synced flow for a saved one. But a sync can end after the cancel or the reroute has reached its host, and nobody is ever told of that flow. Leavers that seemed stuck held drafts, which the manual has an operator release.

## Not drawn

A disk that returns with flows that the journal never had, reads that hang, an upgrade, an absent founder, and a second machine with one key. The daemon's calls to hosts that have missed the cluster's growth are outside the protocol, so the soak still blames such a host.
