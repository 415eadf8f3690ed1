package tagflow.spark;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.LoggerFactory;

/** The plugin's background threads. */
final class Threads {
  private Threads() {}

  static ScheduledExecutorService named(String name) {
    return ThreadUtils.newDaemonSingleThreadScheduledExecutor("tagflow-" + name);
  }

  /** A job that throws is still run again. */
  static void every(ScheduledExecutorService thread, Duration interval, Runnable job) {
    long millis = interval.toMillis();
    thread.scheduleWithFixedDelay(() -> guard(thread, job), millis, millis, TimeUnit.MILLISECONDS);
  }

  static void await(ExecutorService shutDown, Duration limit) {
    try {
      shutDown.awaitTermination(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Runs one round of a periodic job of {@code thread}, and only logs what it throws. */
  static void guard(ExecutorService thread, Runnable job) {
    try {
      job.run();
    } catch (RuntimeException e) {
      if (!thread.isShutdown()) {
        LoggerFactory.getLogger(Threads.class).warn("A periodic job of Tagflow failed", e);
      }
    }
  }
}
