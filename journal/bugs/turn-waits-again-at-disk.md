# A turn waited again at the disk

**Found by** the [simulated figures](../simulated-figures.md) of 0.3.0, where the longest wait on the trace had grown from 315 to 770 ms.

**How it showed.** The gaps between a stage's saved pieces were longer than any wait for a link. With 1,000 coflows into a disk of 2% of 25 Gbps, the longest was 836 ms, past the bound of 690, and the link's was 320.

**Cause.** 0.3.0 made the disk write in rank order, and lets 16 writes pass the oldest. A turn's piece had its coflow's poor rank, so it waited there behind better ones, and behind 16 more for each earlier turn.

**Fix.** The first piece of a coflow that the downlink has not served for half of `PATIENCE` has the best rank at the disk.

| Longest wait, ms | Before | Fixed |
|---|---|---|
| The slow disk | 836 | 527 |
| trace | 676, under 0.3.0 | 289 |
| crowd, seed 201 | 334 | 263 |

The fixed runs had an earlier form of the rule, which knew only the receiver's own turns.

**The other waits.** A dozen stages of hall in racks had [waited up to 1.5 s](../shared-core.md). On that workload, seed 701, 0.3.0's longest gap is 252 ms, so none passed the bound.
The [1.0 s of a real rack on four machines](../real-runs.md) was not run again, as it needs those machines.

**Test.** `a_turn_does_not_wait_for_the_disk_behind_better_coflows` in `transport/tests/starving.rs`.
