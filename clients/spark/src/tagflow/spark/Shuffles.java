package tagflow.spark;

import java.io.Serializable;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.SparkEnv;
import scala.collection.JavaConverters;
import tagflow.spark.Messages.Admit;
import tagflow.spark.Messages.Admitted;
import tagflow.spark.Messages.Missing;
import tagflow.spark.Messages.Page;
import tagflow.spark.Messages.ReadLedger;
import tagflow.spark.Messages.Tallied;

/**
 * On the driver: stands in for the table of shuffles in Spark's tracker, so that the status of each
 * is an {@link Outputs}. Scala 2.12 changes it by put and remove, and 2.13 by compute.
 */
@SuppressWarnings("serial")
final class Shuffles extends ConcurrentHashMap<Object, ShuffleStatus> {
  private final Executors executors;
  private final Consumer<Deposit> release;

  Shuffles(Executors executors, Consumer<Deposit> release) {
    this.executors = executors;
    this.release = release;
  }

  /**
   * No shuffle may have been registered yet.
   *
   * @return false under Spark's own push-based shuffle, whose merged copies an {@link Outputs} does
   *     not know
   */
  @SuppressWarnings("deprecation") // Scala 2.12 has no other converters.
  boolean install(boolean keeps) {
    var tracker = SparkEnv.get().mapOutputTracker();
    if (Fields.<Boolean>get(tracker, "pushBasedShuffleEnabled")) {
      return false;
    }
    Fields.set(tracker, "shuffleStatuses", JavaConverters.mapAsScalaConcurrentMap(this));
    // In the tracker alone this only makes places for merge statuses, by which a Plan steers.
    Fields.set(tracker, "pushBasedShuffleEnabled", keeps);
    return true;
  }

  /** The newest first. */
  List<Outputs> all() {
    Comparator<Outputs> byAge = Comparator.comparingInt(each -> -each.ledger.shuffle);
    return values().stream().map(Outputs.class::cast).sorted(byAge).toList();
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
    var ledger = new Ledger((Integer) shuffle, executors);
    History history = TagflowShuffleManager.historyOf(ledger.shuffle);
    return empty == null ? null : new Outputs(empty, ledger, history, release);
  }

  void onTallied(Tallied report) {
    if (get(report.shuffle()) instanceof Outputs outputs) {
      outputs.history.attempts.noteTally(report.map(), report.tally());
      outputs.noteTime(report.millis());
    }
  }

  boolean holdsReaders(int shuffle) {
    return get(shuffle) instanceof Outputs outputs && outputs.holdsReaders();
  }

  /** Spark takes nothing from the tasks of a {@code stage} that is null. */
  Serializable admit(Admit request, Stage stage) {
    if (stage == null || !(get(request.shuffle()) instanceof Outputs input)) {
      return new Admitted(Set.of());
    }
    History history = input.history;
    if (input.lacksMapThatMayChange() && !history.readers.hasAdmittedAny()) {
      return new Missing();
    } else if (!history.attempts.judge()) {
      return null;
    }
    LongConsumer outdate =
        task -> TagflowShuffleManager.historyOf(stage.output()).outdateBefore(task);
    return history.readers.admit(request, stage, history.attempts, outdate);
  }

  void forgetEndedReaders() {
    TagflowShuffleManager.histories().forEach(history -> history.readers.forgetEnded());
  }

  Page read(ReadLedger request) {
    return get(request.shuffle()) instanceof Outputs outputs
        ? outputs.ledger.read(request)
        : new Page(0, List.of());
  }
}
