package tagflow.spark;

import java.util.BitSet;
import java.util.List;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.execution.CoalescedPartitionSpec;
import org.apache.spark.sql.execution.PartialReducerPartitionSpec;
import org.apache.spark.sql.execution.ShuffledRowRDD;
import org.apache.spark.sql.execution.ShuffledRowRDDPartition;

/** On the driver: whether adaptive execution has planned no task for a partition, as it was empty. */
final class Coverage {
  private Coverage() {}

  /** Whether the stage that ends in {@code last} reads the shuffle by such a plan. */
  static boolean hasGap(RDD<?> last, int shuffle) {
    return Caches.withinStage(List.of(last)).stream()
        .anyMatch(
            rdd -> rdd instanceof ShuffledRowRDD rows && Caches.reads(rdd, shuffle) && hasGap(rows));
  }

  private static boolean hasGap(ShuffledRowRDD rows) {
    var planned = new BitSet();
    for (var task : rows.partitions()) {
      var spec = ((ShuffledRowRDDPartition) task).spec();
      if (spec instanceof CoalescedPartitionSpec run) {
        planned.set(run.startReducerIndex(), run.endReducerIndex());
      } else if (spec instanceof PartialReducerPartitionSpec split) {
        planned.set(split.reducerIndex());
      } else {
        // A local read takes all partitions of each map.
        return false;
      }
    }
    return planned.cardinality() < rows.dependency().partitioner().numPartitions();
  }
}
