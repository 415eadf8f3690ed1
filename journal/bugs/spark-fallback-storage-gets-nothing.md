# With the plugin, Spark's fallback storage got no files

**Found by** a tester.

**How it showed.** The last executor was decommissioned. It logged `Unsupported Resolver`, counted its outputs as migrated, and deleted them.

**Cause.** To sync migrated files, the plugin put a proxy in place of Spark's resolver. The fallback storage takes files only from an `IndexShuffleBlockResolver`.

**Fix.** The shuffle manager's resolver is a subclass of that.

**Tests.** `clients/spark/ordeals last_executor_moves_to_fallback_storage migrated_maps_are_synced`.
