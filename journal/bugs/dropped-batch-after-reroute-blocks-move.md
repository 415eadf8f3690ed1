# A batch that was dropped after a reroute blocked its receiver's drain

**Found by** the tester who checked a recorded load.

**How it showed.** With no fault, a complete independent coflow's receiver was called `copying`, and its drain never ended.

**Cause.** Since the gate, a steward lists each lot's flows from the first reroute on. It never took a dropped batch off that list.

**Fix.** After a verdict, a lot has only the batches that the log keeps.

**Tests.** `dropped_batch_after_reroute_blocks_move`.
