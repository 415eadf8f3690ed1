# Finished Spark maps with no rows ran again

**Found by** a tester.

**How it showed.** Under dynamic allocation, idle executors were given back while a stage had a straggler, and eight of its nine maps started again.

**Cause.** An empty output counts as kept, so its executor may go. But only a deposit told Spark to pass over its maps. That also left out a failed attempt of a kept map, for which Spark starts it again too.

**Fix.** `Outputs` tells Spark of every output that counts as kept, for all of its map's attempts.

**Test.** `clients/spark/ordeals empty_maps_outlive_executors`.
