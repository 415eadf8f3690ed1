package tagflow.spark;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Site;

/**
 * Some of one executor's outputs of a shuffle, copied to other hosts as one coflow. The partitions
 * are cut into even bands, and flow {@code b} has band {@code b} of every map, as slices.
 *
 * @param maps in ascending order
 * @param owners the hosts that will probably reduce the bands, each an even run of them
 * @param standIn gets the bands that the sender owns
 * @param bytes as Spark estimates them
 */
record Deposit(
    Coflow coflow,
    int shuffle,
    long[] maps,
    int partitions,
    int sender,
    List<Integer> owners,
    int standIn,
    int copies,
    long bytes)
    implements Serializable {

  /** A flow is read whole, and a smaller one costs more to send than this does to skip. */
  private static final long BAND_BYTES = 64 << 10;

  int bands() {
    long each = Math.max(1, bytes / BAND_BYTES / owners.size());
    return (int) Math.min(partitions, each * owners.size());
  }

  int bandOf(int partition) {
    return (int) ((long) partition * bands() / partitions);
  }

  int firstPartition(int band) {
    return (int) (((long) band * partitions + bands() - 1) / bands());
  }

  int receiver(int band) {
    int owner = owners.get((int) ((long) band * owners.size() / bands()));
    return owner == sender ? standIn : owner;
  }

  Set<Integer> receivers() {
    return IntStream.range(0, bands()).mapToObj(this::receiver).collect(Collectors.toSet());
  }

  List<Object> flows(Site site) {
    var names = Arrays.stream(maps).mapToObj(map -> Batch.outputName(shuffle, map));
    Map<String, Object> files = site.files(names);
    List<Object> flows = new ArrayList<>();
    for (int band = 0; band < bands(); band++) {
      var slices = Batch.slices(files, firstPartition(band), firstPartition(band + 1));
      flows.add(Daemon.flow(sender, receiver(band), "slices", slices));
    }
    return flows;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Deposit deposit && deposit.coflow.equals(coflow);
  }

  @Override
  public int hashCode() {
    return coflow.id().hashCode();
  }
}
