# A shuffle that was cleaned and computed again never used Tagflow

**Found by** tests of the Spark connector.

**How it showed.** After `cleanShuffleDependencies()`, each stage that read the shuffle failed its coflows with `bad_manifest`, blamed healthy hosts and fell back. Its rows were right.

**Cause.** The plugin forgot a shuffle's number of partitions when Spark unregistered it. Spark does not register it again when it recomputes, so the packs had no partitions.

**Fix.** The plugin keeps a weak reference to the dependency, which lives for just as long as the shuffle can be computed.

**Test.** `clients/spark/ordeals shuffle_is_cleaned`.
