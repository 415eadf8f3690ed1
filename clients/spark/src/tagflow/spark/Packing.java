package tagflow.spark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.spark.scheduler.MapStatus;
import tagflow.spark.Messages.Discard;
import tagflow.spark.Messages.PackOrder;
import tagflow.spark.Messages.PackReport;
import tagflow.spark.Messages.PackState;
import tagflow.spark.Messages.Packed;

/** On the driver: has the executors pack a shuffle if that pays, and follows their progress. */
final class Packing {
  /**
   * A piece is what one task reads of one map's output. Sent by itself, it takes two file names in
   * a manifest, whose limit is near 4 million pieces, and two files opened twice.
   */
  private static final long PIECES_MAX = 500_000;

  private static final long PIECES_WORTH_PACKING = 10_000;
  private static final long SMALL_PIECE_BYTES = 32 << 10;

  private final Pack pack;
  private final Executors executors;
  private final Duration patience;
  private final Set<String> ordered = new HashSet<>();
  private final Set<String> ready = new HashSet<>();

  /** The executors that are still at it, and when each last said so. */
  private final Map<String, Long> heardAtNanos = new HashMap<>();

  /** The stage has {@code tasks} of its {@code possibleTasks}. */
  Packing(Pack pack, int tasks, int possibleTasks, Executors executors, Duration patience) {
    this.pack = pack;
    this.executors = executors;
    this.patience = patience;
    List<MapStatus> maps = Estimate.maps(pack.shuffle());
    long pieces = (long) maps.size() * tasks;
    if (pieces > PIECES_MAX
        || pieces >= PIECES_WORTH_PACKING
            && 2 * tasks >= possibleTasks
            && Estimate.bytes(pack.shuffle()) < pieces * SMALL_PIECE_BYTES) {
      order(maps);
    }
  }

  private void order(List<MapStatus> maps) {
    Map<String, List<Long>> held = new HashMap<>();
    for (MapStatus map : maps) {
      held.computeIfAbsent(map.location().executorId(), e -> new ArrayList<>()).add(map.mapId());
    }
    int partitions = TagflowShuffleManager.partitionsOf(pack.shuffle());
    held.forEach(
        (executor, ids) -> {
          long[] sorted = ids.stream().mapToLong(Long::longValue).sorted().toArray();
          if (sorted.length > 1
              && executors.tell(executor, new PackOrder(pack, partitions, sorted))) {
            ordered.add(executor);
            heardAtNanos.put(executor, System.nanoTime());
          }
        });
  }

  void onReport(PackReport report) {
    if (report.state() == PackState.UNDER_WAY) {
      heardAtNanos.replace(report.executor(), System.nanoTime());
    } else {
      heardAtNanos.remove(report.executor());
    }
    if (report.state() == PackState.READY) {
      ready.add(report.executor());
    }
  }

  /** The executors that have the pack, or null while some are worth waiting for. */
  Packed outcome(Consumer<String> onLate) {
    long now = System.nanoTime();
    heardAtNanos.forEach(
        (executor, at) -> {
          if (now - at > 2 * Daemon.PROBE_INTERVAL.toNanos()) {
            onLate.accept(executor);
          }
        });
    heardAtNanos.values().removeIf(at -> now - at > patience.toNanos());
    return heardAtNanos.isEmpty() ? new Packed(ready) : null;
  }

  void discard() {
    ordered.forEach(executor -> executors.tell(executor, new Discard(pack)));
  }
}
