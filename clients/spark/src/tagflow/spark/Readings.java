package tagflow.spark;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.NarrowDependency;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.MapPartitionsRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ShuffleMapStage;
import org.apache.spark.sql.execution.ShuffledRowRDD;
import org.apache.spark.sql.execution.SparkPlan;

/**
 * On the driver: whether an action reads a shuffle's rows more than once. All its readings must see
 * the same values, or a row can pass both of two opposite filters, or neither.
 */
final class Readings {
  private static final int REMEMBERED = 100;

  /** By action and then by the last RDD of a stage, the version that it first read. */
  private final Map<String, Map<Integer, Long>> versions = new Newest<>(REMEMBERED);

  private final Map<Integer, Boolean> twice = new Newest<>(REMEMBERED);

  /** Notes the stage's reading. False if another stage of its action has read an older version. */
  boolean agree(Stage stage, org.apache.spark.scheduler.Stage definition, long version) {
    String action = stage.property("spark.sql.execution.id", "job " + definition.firstJobId());
    var seen = versions.computeIfAbsent(action, it -> new HashMap<>());
    int own = definition.rdd().id();
    if (definition instanceof ShuffleMapStage || isCollectedByPlan(definition.rdd())) {
      seen.putIfAbsent(own, version);
    }
    return seen.entrySet().stream().allMatch(it -> it.getKey() == own || it.getValue() == version);
  }

  /** As for a broadcast or a subquery. The job that samples for a sort adds no row to the answer. */
  private static boolean isCollectedByPlan(RDD<?> rdd) {
    return rdd instanceof MapPartitionsRDD<?, ?>
        && Fields.captured(Fields.get(rdd, "f"))
            .anyMatch(it -> it.getClass().getName().startsWith(SparkPlan.class.getName() + "$"));
  }

  /** Whether the one stage that ends in this RDD reads some of the shuffle's rows twice. */
  boolean readsTwice(RDD<?> rdd, int shuffle) {
    return twice.computeIfAbsent(rdd.id(), id -> times(rdd, shuffle, new IdentityHashMap<>()) > 1);
  }

  /** How often it reads a row of the shuffle within its own stage: 0, 1, or 2 for more. */
  static int times(RDD<?> rdd, int shuffle, Map<RDD<?>, Integer> known) {
    if (!known.containsKey(rdd)) {
      int times = 0;
      for (var inputs = rdd.dependencies().iterator(); inputs.hasNext(); ) {
        var input = inputs.next();
        if (input instanceof NarrowDependency<?> narrow) {
          int below = times(narrow.rdd(), shuffle, known);
          times += below > 0 && repeats(rdd, narrow) ? 2 : below;
        } else if (input instanceof ShuffleDependency<?, ?, ?> wide && wide.shuffleId() == shuffle) {
          times += rdd instanceof ShuffledRowRDD rows && repeats(rows) ? 2 : 1;
        }
      }
      known.put(rdd, Math.min(times, 2));
    }
    return known.get(rdd);
  }

  /** As a Cartesian product does. */
  private static boolean repeats(RDD<?> rdd, NarrowDependency<?> input) {
    Set<Object> read = new HashSet<>();
    return !(input instanceof OneToOneDependency)
        && !IntStream.range(0, rdd.getNumPartitions())
            .allMatch(partition -> input.getParents(partition).forall(read::add));
  }

  /** As the side of a skewed join does that is not split. */
  private static boolean repeats(ShuffledRowRDD rdd) {
    Object[] ranges = Fields.get(rdd, "partitionSpecs");
    return Arrays.stream(ranges).distinct().count() < ranges.length;
  }
}
