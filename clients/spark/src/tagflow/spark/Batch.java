package tagflow.spark;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Site;
import tagflow.spark.Read.Block;

/** The flows of one read, one from each executor that holds some of its blocks. */
record Batch(Coflow coflow, int number, List<Flow> flows) {
  static final int SEATS = 1 << 16;
  static final int PER_SEAT = 1 << 15;

  /**
   * Tagflow serves a coflow's lower batch numbers first. These numbers put each executor's earlier
   * reads first, so that one task computes while the next one's input moves.
   */
  static int number(int seat, int batchesBefore) {
    return batchesBefore * SEATS + seat;
  }

  /**
   * Partitions {@code first} up to {@code end} of some maps' outputs. For each map the sender's
   * daemon sends that part of the index and then that part of the data.
   */
  record Flow(Site sender, List<List<Block>> byMap, int first, int end) {
    static Flow of(Site sender, List<Block> blocks) {
      Map<Long, List<Block>> byMap = new LinkedHashMap<>();
      var partitions = new IntSummaryStatistics();
      for (Block block : blocks) {
        byMap.computeIfAbsent(block.id().mapId(), map -> new ArrayList<>()).add(block);
        partitions.accept(block.id().reduceId());
      }
      return new Flow(
          sender, List.copyOf(byMap.values()), partitions.getMin(), partitions.getMax() + 1);
    }

    private Map<String, Object> slices() {
      String prefix = StringUtils.getCommonPrefix(sender.dirs());
      List<List<String>> files = new ArrayList<>();
      for (List<Block> blocks : byMap) {
        var id = blocks.get(0).id();
        String name = "shuffle_" + id.shuffleId() + "_" + id.mapId() + "_0";
        files.add(List.of(path(name + ".data", prefix), path(name + ".index", prefix)));
      }
      return Map.of("prefix", prefix, "files", files, "first", first, "end", end);
    }

    private String path(String name, String prefix) {
      String path = ExecutorDiskUtils.getFilePath(sender.dirs(), sender.subDirs(), name);
      return path.substring(prefix.length());
    }
  }

  Map<String, Object> manifest(int receiver) {
    List<Object> listed = new ArrayList<>();
    for (Flow flow : flows) {
      listed.add(Map.of("from", flow.sender.host(), "to", receiver, "slices", flow.slices()));
    }
    return Map.of("flows", listed);
  }
}
