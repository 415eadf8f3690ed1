package tagflow.spark;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.scheduler.MergeStatus;
import org.apache.spark.storage.BlockManagerId;
import org.roaringbitmap.RoaringBitmap;
import scala.Option;
import tagflow.spark.Messages.Site;

/**
 * Who is to reduce what. Each executor's host owns an even run of every shuffle's partitions, so
 * both sides of a join go to the same hosts.
 *
 * @param addresses what Spark calls each of the {@code owners}
 */
record Plan(List<Integer> owners, List<String> addresses) {
  static final Plan NONE = of(Stream.of());

  static Plan of(Stream<Site> sites) {
    var sorted = sites.sorted(Comparator.comparing(Site::host).thenComparing(Site::executor));
    List<Site> all = sorted.toList();
    return new Plan(
        all.stream().map(Site::host).toList(),
        all.stream().map(site -> site.server().host()).toList());
  }

  Stream<Integer> hosts() {
    return owners.stream().distinct();
  }

  /** One of the owners but this host, by turns. Null if there is none. */
  Integer otherThan(int host, int turn) {
    var others = owners.stream().filter(owner -> owner != host).toList();
    return others.isEmpty() ? null : others.get(Math.floorMod(turn, others.size()));
  }

  /**
   * Has reducers prefer the owners. Spark prefers the host of a partition's merge status. Nothing
   * is merged, and executors never ask for these.
   */
  void steer(Outputs shuffle) {
    shuffle.removeMergeResultsByFilter(address -> true);
    var maps = RoaringBitmap.bitmapOfRange(0, shuffle.mapStatuses().length);
    for (int partition = 0; !owners.isEmpty() && partition < shuffle.partitions(); partition++) {
      int place = (int) ((long) partition * owners.size() / shuffle.partitions());
      var owner = BlockManagerId.apply("tagflow", addresses.get(place), 1, Option.empty());
      shuffle.addMergeResult(partition, new MergeStatus(owner, 0, maps, 1));
    }
  }
}
