package tagflow.spark;

import java.util.Map;
import java.util.Set;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.dynalloc.ExecutorMonitor;

/**
 * On the driver: has Spark's shuffle tracking hold an executor only for outputs that are not kept.
 * It listens on the tracking's own queue, whose thread alone may change what that knows.
 */
final class Allocation extends SparkListener {
  private static final class Review implements SparkListenerEvent {
    @Override
    public boolean logEvent() {
      return false;
    }
  }

  private final Scheduler scheduler;
  private final Shuffles shuffles;

  Allocation(Scheduler scheduler, Shuffles shuffles) {
    this.scheduler = scheduler;
    this.shuffles = shuffles;
  }

  static boolean tracksShuffles(Scheduler scheduler) {
    String tracking = "spark.dynamicAllocation.shuffleTracking.enabled";
    return scheduler.givesBackFiles() && scheduler.spark().conf().getBoolean(tracking, true);
  }

  void review() {
    scheduler.spark().listenerBus().post(new Review());
  }

  @Override
  public void onOtherEvent(SparkListenerEvent event) {
    if (!(event instanceof Review)) {
      return;
    }
    for (Outputs shuffle : shuffles.all()) {
      int id = shuffle.ledger.shuffle;
      var unwanted = shuffle.unwanted();
      // The tracking adds a shuffle for each map that ends, even one that Spark does not list.
      if (shuffle.takeChange() || scheduler.isInUse(id) || !unwanted.isEmpty()) {
        hold(id, shuffle.executorsNeeded());
      }
      if (!unwanted.isEmpty()) {
        // Spark chooses idle executors and ends them under this lock. So each is held, or ending.
        synchronized (scheduler.spark().executorAllocationManager().get()) {
          shuffle.shed(unwanted, scheduler::isLosingFiles);
        }
      }
    }
  }

  private void hold(int shuffle, Set<String> needed) {
    var monitor = scheduler.spark().executorAllocationManager().get().executorMonitor();
    Map<String, ExecutorMonitor.Tracker> trackers = Fields.get(monitor, "executors");
    trackers.forEach(
        (executor, tracker) -> {
          if (needed.contains(executor)) {
            tracker.addShuffle(shuffle);
          } else {
            tracker.removeShuffle(shuffle);
          }
        });
  }
}
