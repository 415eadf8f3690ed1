package tagflow.spark;

import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.StorageStatus;

/** On the driver: keeps a cached RDD from having partitions of two versions of a shuffle. */
final class Caches {
  /** By RDD, the shuffle's latest change that none of its blocks is older than. */
  private final Map<Integer, Long> clearedAt = new HashMap<>();

  /**
   * Is called before a task that computes {@code rdd} first reads the changed shuffle, so any block
   * between the two is of the old version. Drops those, and returns whether there were any.
   */
  boolean clear(RDD<?> rdd, int shuffle, long changedAt) {
    Map<RDD<?>, Boolean> readers = new IdentityHashMap<>();
    reads(rdd, shuffle, readers);
    var master = SparkEnv.get().blockManager().master();
    boolean hadBlocks = false;
    for (RDD<?> each : readers.keySet()) {
      if (readers.get(each)
          && each.getStorageLevel().isValid()
          && clearedAt.getOrDefault(each.id(), 0L) < changedAt) {
        if (Arrays.stream(master.getStorageStatus()).anyMatch(at -> has(at, each.id()))) {
          // The task that is asking has locked a block, so a wait would never end.
          master.removeRdd(each.id(), false);
          hadBlocks = true;
        }
        clearedAt.put(each.id(), changedAt);
      }
    }
    return hadBlocks;
  }

  private static boolean has(StorageStatus executor, int rdd) {
    return executor.rddBlocks().keysIterator().exists(id -> id.asRDDId().get().rddId() == rdd);
  }

  /** Whether it reads the shuffle within its own stage. */
  private static boolean reads(RDD<?> rdd, int shuffle, Map<RDD<?>, Boolean> known) {
    if (!known.containsKey(rdd)) {
      boolean reads = false;
      for (var inputs = rdd.dependencies().iterator(); inputs.hasNext(); ) {
        var input = inputs.next();
        reads |=
            input instanceof ShuffleDependency<?, ?, ?> wide
                ? wide.shuffleId() == shuffle
                : reads(input.rdd(), shuffle, known);
      }
      known.put(rdd, reads);
    }
    return known.get(rdd);
  }
}
