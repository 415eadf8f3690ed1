package tagflow.spark;

import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.SparkEnv;
import scala.collection.JavaConverters;
import tagflow.spark.Messages.Page;
import tagflow.spark.Messages.ReadLedger;

/**
 * On the driver: stands in for the table of shuffles in Spark's tracker, so that the status of each
 * is an {@link Outputs}. Scala 2.12 changes it by put and remove, and 2.13 by compute.
 */
@SuppressWarnings("serial")
final class Shuffles extends ConcurrentHashMap<Object, ShuffleStatus> {
  private final Executors executors;

  Shuffles(Executors executors) {
    this.executors = executors;
  }

  /** No shuffle may have been registered yet. */
  @SuppressWarnings("deprecation") // Scala 2.12 has no other converters.
  void install() {
    var tracker = SparkEnv.get().mapOutputTracker();
    // Spark's own push-based shuffle has merged copies, of which an Outputs knows nothing.
    if (!Fields.<Boolean>get(tracker, "pushBasedShuffleEnabled")) {
      Fields.set(tracker, "shuffleStatuses", JavaConverters.mapAsScalaConcurrentMap(this));
    }
  }

  @Override
  public ShuffleStatus put(Object shuffle, ShuffleStatus empty) {
    return super.put(shuffle, succeed(shuffle, get(shuffle), empty));
  }

  @Override
  public ShuffleStatus remove(Object shuffle) {
    succeed(shuffle, get(shuffle), null);
    return super.remove(shuffle);
  }

  @Override
  public ShuffleStatus compute(
      Object shuffle,
      BiFunction<? super Object, ? super ShuffleStatus, ? extends ShuffleStatus> change) {
    return super.compute(shuffle, (id, old) -> succeed(id, old, change.apply(id, old)));
  }

  private Outputs succeed(Object shuffle, ShuffleStatus old, ShuffleStatus empty) {
    if (old instanceof Outputs outputs) {
      outputs.close();
    }
    return empty == null ? null : new Outputs(empty, new Ledger((Integer) shuffle, executors));
  }

  Page read(ReadLedger request) {
    return get(request.shuffle()) instanceof Outputs outputs
        ? outputs.ledger.read(request)
        : new Page(0, List.of());
  }
}
