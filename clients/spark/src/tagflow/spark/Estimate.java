package tagflow.spark;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkEnv;
import org.apache.spark.scheduler.MapStatus;

/** The size of a stage's input: all of it, and the most that one host sends or receives. */
record Estimate(long total, long bottleneck) {
  /** Past this many blocks in a shuffle, only some maps are looked at, as tasks are waiting. */
  private static final long BLOCKS_MAX = 2_000_000;

  /** The stage has {@code tasks} of its {@code possibleTasks}, and {@code hosts} can run them. */
  static Estimate of(Collection<Integer> shuffles, int tasks, int possibleTasks, int hosts) {
    Map<String, Long> held = new HashMap<>();
    long largestPartition = 0;
    for (int shuffle : shuffles) {
      for (long bytes : sample(shuffle, held)) {
        largestPartition = Math.max(largestPartition, bytes);
      }
    }
    double share = Math.min(1, (double) tasks / possibleTasks);
    double total = share * held.values().stream().mapToLong(Long::longValue).sum();
    double mostHeld = share * held.values().stream().mapToLong(Long::longValue).max().orElse(0);
    // Adaptive execution can leave fewer tasks than hosts, or a few more.
    double busiestShare = Math.ceil((double) tasks / Math.max(1, hosts)) / tasks;
    double mostRead = Math.max(Math.min(largestPartition, total), total * busiestShare);
    double bottleneck = Math.max(mostHeld, mostRead);
    // A task finds about one part in `hosts` on its own host, and that uses no link.
    double crossing = 1 - 1.0 / Math.max(2, hosts);
    return new Estimate((long) (total * crossing), (long) (bottleneck * crossing));
  }

  Map<String, Long> fields() {
    return Map.of("total_bytes", total, "bottleneck_bytes", bottleneck);
  }

  /** The size of a whole shuffle. */
  static long bytes(int shuffle) {
    return Arrays.stream(sample(shuffle, new HashMap<>())).sum();
  }

  /** The outputs that a shuffle has now. */
  static List<MapStatus> maps(int shuffle) {
    var tracker = (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
    var status = tracker.shuffleStatuses().get(shuffle);
    if (status.isEmpty()) {
      return List.of();
    }
    MapStatus[] maps = status.get().withMapStatuses(MapStatus[]::clone);
    return Arrays.stream(maps).filter(Objects::nonNull).toList();
  }

  /** Returns each partition's bytes, and adds each host's to {@code held}. */
  private static long[] sample(int shuffle, Map<String, Long> held) {
    List<MapStatus> maps = maps(shuffle);
    long[] byPartition = new long[TagflowShuffleManager.partitionsOf(shuffle)];
    int step = (int) (1 + (long) maps.size() * byPartition.length / BLOCKS_MAX);
    for (int map = 0; map < maps.size(); map += step) {
      long bytes = 0;
      for (int partition = 0; partition < byPartition.length; partition++) {
        long size = maps.get(map).getSizeForBlock(partition) * step;
        byPartition[partition] += size;
        bytes += size;
      }
      held.merge(maps.get(map).location().host(), bytes, Long::sum);
    }
    return byPartition;
  }
}
