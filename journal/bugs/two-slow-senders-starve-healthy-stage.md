# Two slow senders stopped a healthy stage

**Found by** tests of the transport.

**How it showed.** Two hosts with links at a tenth left a stage between healthy hosts 0.1% of a downlink that was 82% idle.

**Cause.** All credit counted against one window, and each slot that came free went to the best flow, which was a slow host's. Only one sender, the last probe's suspect, could have a limit by its rate.

**Fix.** A queue of this host's own delays all senders in the order of their grants. So a sender whose data comes after that of much later grants is held up elsewhere. It *lags* (`paths/lag.rs`), its credit counts apart, and it has a window of its own. That needs no estimate of a rate, and covers slow links, lower `link.gbps`, throttled hosts and far ones alike. When the slow ones hold everything, the starved coflow's turn is the evidence. The healthy stage now has 78%.

**What failed.** On paper: ageing credit by the clock voids the window on a slow downlink, where all credit is old. Freeing only the credit that was passed needs no memory, but slow senders take the window again after each turn.

Senders behind a busy core are passed by rack-mates too, and then escape the downlink's loss limit. The simulator's seeded mean in racks at 25 Gbps shows it:

| A sender lags when it is passed | Mean, ms | A sender at half of the rate |
|---|---|---|
| Never | 33.0 | Starves the other |
| Once | 34.5 | Found |
| Once, while the window is full and the link under three quarters used | 34.4 | Found, but three at a fifth were not under `fair` |
| Once, and its data took the least timeout | 33.0 | Starves the other |
| For the least timeout, with no prompt burst between | 33.5 to 34.8 | Found |
| **Its data took the least timeout, or it is mostly late for half of `PATIENCE`** | 33.2 | Found |

We first measured "much later" by the downlink's loss limit, where it had one. Senders behind a standing queue in the core then lagged all the time, and `scripts/holds.py` found it: at 100 Mbit/s in racks, three seeds' means were 3 to 5% worse, and
control bytes went from 0.99, 0.93 and 0.80% to 1.05, 0.97 and 0.92. One shared limit for all that lag did not help. Measuring by the whole window did: 0.99, 0.92 and 0.81.

**Cost.** A stage that ranks behind slow senders may wait one or two turns before it has the link. Senders that lag can bring more than a window at once. Simulated means in ms, before [the last change](lagging-senders-overflow-full-core.md):

| Workload | 0.3.0 | Now |
|---|---|---|
| rack, seeds 201 to 203 | 485.7, 472.5, 479.1 | 485.7, 472.5, 480.5 |
| Seed 201 under `fifo-lm`, and `fair` | 828.6, 1,168 | 829.6, 1,168 |
| Seed 201 in racks of 12 at 4:1 | 2,231 | 2,272 |
| crowd | 1,097 | 1,096 |
| hall in racks of 40 at 4:1, seeds 701 to 703 | 276, 262, 291 | 254, 266, 307 |

Runs in racks move by 5% with any change. Crowd in racks had not ended after 30 minutes, but it needs about that long under 0.3.0 too. The search for a flow within the rack made it slower still, by going through every peer of each coflow, and now looks only at rack-mates. [Later figures](../cost-of-the-fixes.md#the-transport) have its mean. `scripts/holds.py` misses the same one bound as 0.3.0, stale views in racks:
1.13, 1.07, 1.06 and 1.05 on four seeds, against 1.09, 1.08, 1.03 and 1.07. Shallow queues in racks went from 1.31 to 1.59 at 25 Gbps and from 1.06 to 1.13 at 1, on one seed.

**Test.** The script `two_slow_senders_starve_healthy_stage.py`, and `slow_senders_leave_the_rest_of_a_downlink` and `throttled_senders_leave_the_rest_of_a_downlink` in `transport/tests/starving.rs`.
