package tagflow.spark;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.RDD;

/** On the driver: whether a stage leaves a shuffle's rows in a cache, a checkpoint or a state store. */
final class Caches {
  private Caches() {}

  /** Whether an RDD between the shuffle and the stage's {@code last} is persisted. */
  static boolean canFill(RDD<?> last, int shuffle) {
    Predicate<RDD<?>> isCached =
        rdd -> rdd.getStorageLevel().isValid() || rdd.checkpointData().isDefined() || hasState(rdd);
    var cached = withinStage(List.of(last)).stream().filter(isCached).toList();
    return withinStage(cached).stream().anyMatch(rdd -> reads(rdd, shuffle));
  }

  /**
   * A stream's task commits its state before it ends, and its executor keeps that version for the
   * next batch. This goes by name, since the classes have moved between Sparks.
   */
  private static boolean hasState(RDD<?> rdd) {
    return rdd.getClass().getName().contains("StateStore");
  }

  static boolean reads(RDD<?> rdd, int shuffle) {
    return rdd.dependencies()
        .exists(it -> it instanceof ShuffleDependency<?, ?, ?> wide && wide.shuffleId() == shuffle);
  }

  /** These, and all that they are computed from with no shuffle. */
  static List<RDD<?>> withinStage(List<RDD<?>> some) {
    List<RDD<?>> found = new ArrayList<>(some);
    Set<Integer> seen = new HashSet<>();
    for (int next = 0; next < found.size(); next++) {
      for (var inputs = found.get(next).dependencies().iterator(); inputs.hasNext(); ) {
        var input = inputs.next();
        if (!(input instanceof ShuffleDependency) && seen.add(input.rdd().id())) {
          found.add(input.rdd());
        }
      }
    }
    return found;
  }
}
