# A late Spark map replaced one that executors were still sent to

**Found by** a tester.

**How it showed.** A stage started again after a lost executor, and a straggler of its first attempt ended during the next stage. Under dynamic allocation every later job on that shuffle failed.
With random keys and a migration, a later job lost about 250 of 6,000 rows and doubled as many.

**Cause.** Spark puts the late output in its successor's place, but goes on sending executors the list that it has serialized. The plugin kept, released and dated outputs by the new list.

**Fix.** [A listed output is never replaced](../spark-list-of-outputs.md).

**Tests.** `clients/spark/ordeals late_map_and_idle_executors late_map_and_migration`.
