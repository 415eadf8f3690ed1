package tagflow.spark;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;
import org.apache.spark.storage.ShuffleBlockId;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Site;
import tagflow.spark.Read.Block;

/** Some flows of one read, which has a flow from each executor that holds some of its blocks. */
record Batch(Coflow coflow, int number, int receiver, List<Flow> flows) {
  static final int JOINERS = 1 << 16;
  static final int READS_PER_JOINER = 1 << 13;

  private static final int PER_READ = 4;
  private static final long BYTES_WORTH_A_BATCH = 4 << 20;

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
    long bytes = flows.stream().mapToLong(Flow::bytes).sum();
    int most = Math.min(PER_READ, flows.size());
    int count = (int) Math.max(1, Math.min(most, bytes / BYTES_WORTH_A_BATCH));
    List<Batch> batches = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      var share = flows.subList(i * flows.size() / count, (i + 1) * flows.size() / count);
      batches.add(new Batch(coflow, firstNumber + i * JOINERS, receiver, share));
    }
    return batches;
  }

  /** What Spark calls a map's two files, without their endings. */
  static String outputName(int shuffle, long map) {
    return "shuffle_" + shuffle + "_" + map + "_0";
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

    /** As Spark estimates it. */
    long bytes() {
      return runs.stream().flatMap(List::stream).mapToLong(Block::size).sum();
    }

    int indexBytes() {
      return Long.BYTES * (end - first + 1);
    }

    private Map<String, Object> slices() {
      String prefix = StringUtils.getCommonPrefix(sender.dirs());
      Stream<String> names =
          pack != null
              ? Stream.of(pack.name())
              : runs.stream().map(run -> run.get(0).id()).map(Flow::nameOf);
      var files = names.map(n -> List.of(path(n + ".data", prefix), path(n + ".index", prefix)));
      return Map.of("prefix", prefix, "files", files.toList(), "first", first, "end", end);
    }

    private static String nameOf(ShuffleBlockId id) {
      return outputName(id.shuffleId(), id.mapId());
    }

    private String path(String name, String prefix) {
      String path = ExecutorDiskUtils.getFilePath(sender.dirs(), sender.subDirs(), name);
      return path.substring(prefix.length());
    }
  }

  Map<String, Object> manifest() {
    List<Object> listed = new ArrayList<>();
    for (Flow flow : flows) {
      listed.add(Map.of("from", flow.sender.host(), "to", receiver, "slices", flow.slices()));
    }
    return Map.of("flows", listed);
  }
}
