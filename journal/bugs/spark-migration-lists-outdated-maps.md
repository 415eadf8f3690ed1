# A migration listed Spark maps that were made from old rows

**Found by** a tester.

**How it showed.** An executor died, so a shuffle with random keys changed, and the next shuffle's maps were dropped. Another executor was then decommissioned. About 350 of 6,000 rows were lost, and as many doubled.

**Cause.** Spark remembers a dropped output, and lists it again when its files migrate. The plugin checked only the outputs of tasks that end. The same undid part of a rollback.

**Fix.** [Both ways pass one gate](../spark-list-of-outputs.md).

**Tests.** `clients/spark/ordeals outdated_maps_migrate rolled_back_map_migrates`.
