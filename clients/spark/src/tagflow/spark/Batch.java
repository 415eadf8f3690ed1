package tagflow.spark;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.storage.ShuffleBlockId;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Site;
import tagflow.spark.Read.Block;

/** Some of a read's flows. Each is from one executor. */
record Batch(Coflow coflow, int number, int receiver, List<Flow> flows) {
  static final int JOINERS = 1 << 16;
  static final int READS_PER_JOINER = 1 << 13;

  private static final int PER_READ = 4;
  private static final long BYTES_WORTH_A_FLOW = 2 << 20;

  /** A batch has this many if it can, so that one slow path does not leave the link idle. */
  private static final int SENDERS_AT_ONCE = 3;

  /**
   * Tagflow serves a coflow's lower batch numbers first. These numbers put each executor's earlier
   * reads first, so that one task computes while the next one's input moves.
   */
  static int firstNumber(int joiner, int readsBefore) {
    return readsBefore * PER_READ * JOINERS + joiner;
  }

  /**
   * A batch's flows tend to end together, and none can be read before its end. So a large read is
   * several batches, and the task works on one while the next moves.
   */
  static List<Batch> cut(Coflow coflow, int firstNumber, int receiver, List<Flow> flows) {
    // Every sender's first part, then every sender's second, and so on.
    List<List<Flow>> parts = flows.stream().map(Flow::parts).toList();
    List<Flow> all = new ArrayList<>();
    for (int i = 0; i < PER_READ; i++) {
      for (List<Flow> each : parts) {
        if (i < each.size()) {
          all.add(each.get(i));
        }
      }
    }
    int most = Math.min(PER_READ, all.size() / Math.min(flows.size(), SENDERS_AT_ONCE));
    long bytes = flows.stream().mapToLong(Flow::bytes).sum();
    var shares = divide(all, Math.min(most, bytes / BYTES_WORTH_A_FLOW));
    List<Batch> batches = new ArrayList<>();
    for (List<Flow> share : shares) {
      batches.add(new Batch(coflow, firstNumber + batches.size() * JOINERS, receiver, share));
    }
    return batches;
  }

  /** Into that many even runs, or as near as there are items for. */
  private static <T> List<List<T>> divide(List<T> items, long wanted) {
    int size = items.size();
    int count = (int) Math.max(1, Math.min(wanted, size));
    return IntStream.range(0, count)
        .mapToObj(i -> items.subList(i * size / count, (i + 1) * size / count))
        .toList();
  }

  /** What Spark calls a map's two files, without their endings. */
  static String outputName(int shuffle, long map) {
    return "shuffle_" + shuffle + "_" + map + "_0";
  }

  static Map<String, Object> slices(Map<String, Object> files, int first, int end) {
    var slices = new HashMap<>(files);
    slices.putAll(Map.of("first", first, "end", end));
    return slices;
  }

  /**
   * Partitions {@code first} up to {@code end} of an executor's outputs. For each pair of files the
   * sender's daemon sends that part of the index and then that part of the data.
   *
   * @param pack null if the files are the maps' own
   * @param runs the blocks as they come: a run for each map, or in a pack for each partition
   */
  record Flow(Site sender, Pack pack, List<List<Block>> runs, int first, int end) {
    static Flow of(Site sender, Pack pack, List<Block> blocks) {
      Map<Long, List<Block>> runs = pack == null ? new LinkedHashMap<>() : new TreeMap<>();
      var partitions = new IntSummaryStatistics();
      for (Block block : blocks) {
        long key = pack == null ? block.id().mapId() : block.id().reduceId();
        runs.computeIfAbsent(key, k -> new ArrayList<>()).add(block);
        partitions.accept(block.id().reduceId());
      }
      if (pack != null) {
        runs.values().forEach(run -> run.sort(Comparator.comparingLong(b -> b.id().mapId())));
      }
      return new Flow(
          sender, pack, List.copyOf(runs.values()), partitions.getMin(), partitions.getMax() + 1);
    }

    /** It tries one block of each run. */
    boolean hasMap(Predicate<Block> test) {
      return runs.stream().anyMatch(run -> test.test(run.get(0)));
    }

    /** As Spark estimates it. */
    long bytes() {
      return runs.stream().flatMap(List::stream).mapToLong(Block::size).sum();
    }

    private List<Flow> parts() {
      var shares = divide(runs, Math.min(PER_READ, bytes() / BYTES_WORTH_A_FLOW));
      return shares.size() == 1
          ? List.of(this)
          : shares.stream().map(share -> of(sender, pack, Router.flatten(share))).toList();
    }

    int indexBytes() {
      return Long.BYTES * (end - first + 1);
    }

    private Map<String, Object> slices() {
      Stream<String> names =
          pack != null
              ? Stream.of(pack.name())
              : runs.stream().map(run -> run.get(0).id()).map(Flow::nameOf);
      return Batch.slices(sender.files(names), first, end);
    }

    private static String nameOf(ShuffleBlockId id) {
      return outputName(id.shuffleId(), id.mapId());
    }
  }

  Map<String, Object> manifest() {
    List<Object> listed = new ArrayList<>();
    for (Flow flow : flows) {
      listed.add(Daemon.flow(flow.sender.host(), receiver, "slices", flow.slices()));
    }
    return Map.of("flows", listed);
  }
}
