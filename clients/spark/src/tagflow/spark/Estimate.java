package tagflow.spark;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkEnv;
import org.apache.spark.scheduler.MapStatus;

/** The size of a stage's input: all of it, and the most that one host sends or receives. */
record Estimate(long total, long bottleneck) {
  /** Past this many blocks in a shuffle, only some maps are looked at, as tasks are waiting. */
  private static final long BLOCKS_MAX = 2_000_000;

  /** {@code hosts} is how many can run the stage's tasks. */
  static Estimate of(Collection<Integer> shuffles, int tasks, int hosts) {
    var tracker = (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
    Map<String, Long> held = new HashMap<>();
    long largestPartition = 0;
    for (int shuffle : shuffles) {
      var status = tracker.shuffleStatuses().get(shuffle);
      int partitions = TagflowShuffleManager.partitionsOf(shuffle);
      if (status.isEmpty() || partitions == 0) {
        continue;
      }
      MapStatus[] maps = status.get().withMapStatuses(MapStatus[]::clone);
      int step = (int) (1 + (long) maps.length * partitions / BLOCKS_MAX);
      long[] byPartition = new long[partitions];
      for (int map = 0; map < maps.length; map += step) {
        if (maps[map] != null) {
          long bytes = 0;
          for (int partition = 0; partition < partitions; partition++) {
            long size = maps[map].getSizeForBlock(partition) * step;
            byPartition[partition] += size;
            bytes += size;
          }
          held.merge(maps[map].location().host(), bytes, Long::sum);
        }
      }
      for (long bytes : byPartition) {
        largestPartition = Math.max(largestPartition, bytes);
      }
    }
    long total = held.values().stream().mapToLong(Long::longValue).sum();
    long mostHeld = held.values().stream().mapToLong(Long::longValue).max().orElse(0);
    // Adaptive execution can leave fewer tasks than hosts, or a few more.
    double busiestShare = Math.ceil((double) tasks / Math.max(1, hosts)) / tasks;
    long mostRead = Math.max(largestPartition, (long) (total * busiestShare));
    long bottleneck = Math.max(mostHeld, mostRead);
    // A task finds about one part in `hosts` on its own host, and that uses no link.
    double crossing = 1 - 1.0 / Math.max(2, hosts);
    return new Estimate((long) (total * crossing), (long) (bottleneck * crossing));
  }
}
