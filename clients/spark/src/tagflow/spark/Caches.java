package tagflow.spark;

import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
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
    Map<RDD<?>, Integer> readers = new IdentityHashMap<>();
    Readings.times(rdd, shuffle, readers);
    var master = SparkEnv.get().blockManager().master();
    boolean hadBlocks = false;
    for (RDD<?> each : readers.keySet()) {
      if (readers.get(each) > 0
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
}
