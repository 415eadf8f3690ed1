package tagflow.spark;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.spark.rdd.MapPartitionsRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ShuffleMapStage;
import org.apache.spark.sql.execution.SparkPlan;

/**
 * On the driver: keeps the stages of one action to one version of a shuffle. Otherwise a row
 * could pass both of two opposite filters, or neither.
 */
final class Readings {
  private static final int REMEMBERED = 100;

  /** By action and then by the last RDD of a stage, the version that it first read. */
  private final Map<String, Map<Integer, Long>> versions = new Newest<>(REMEMBERED);

  /** By each shuffle that was made from this one, the version that its maps last read. */
  private final Map<Integer, Long> made = new HashMap<>();

  /** Notes the stage's reading. False if another stage of its action has read an older version. */
  boolean agree(Stage stage, org.apache.spark.scheduler.Stage definition, long version) {
    String action = stage.property("spark.sql.execution.id", "job " + definition.firstJobId());
    var seen = versions.computeIfAbsent(action, it -> new HashMap<>());
    int own = definition.rdd().id();
    if (definition instanceof ShuffleMapStage || isCollectedByPlan(definition.rdd())) {
      seen.putIfAbsent(own, version);
    }
    Integer output = stage.output();
    Predicate<Integer> isStale =
        it -> !it.equals(output) && made.get(it) < version && stage.sharesJobWith(it);
    if (seen.keySet().stream().anyMatch(rdd -> rdd != own && seen.get(rdd) < version)
        || version > 0 && made.keySet().stream().anyMatch(isStale)) {
      return false;
    }
    if (output != null && !stage.hasEnded()) {
      made.put(output, version);
    }
    return true;
  }

  /** As for a broadcast or a subquery. The job that samples for a sort adds no row to the answer. */
  private static boolean isCollectedByPlan(RDD<?> rdd) {
    return rdd instanceof MapPartitionsRDD<?, ?>
        && Fields.captured(Fields.get(rdd, "f"))
            .anyMatch(it -> it.getClass().getName().startsWith(SparkPlan.class.getName() + "$"));
  }
}
