package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.StageAttempt;

/** The coflows that the driver holds, until each is released. */
final class Leases {
  private static final Logger LOG = LoggerFactory.getLogger(Leases.class);
  private static final Duration STOP_WAIT = Duration.ofSeconds(5);

  private final ScheduledExecutorService closer = Threads.named("release");
  private final Daemon daemon;
  private final Lookout lookout;
  private final Duration lease;
  private final Duration patience;

  Leases(Daemon daemon, Lookout lookout, Settings settings) {
    lease = settings.lease();
    patience = settings.patience();
    this.daemon = daemon;
    this.lookout = lookout;
  }

  void hold(Coflow coflow) {
    lookout.watch(coflow);
  }

  /** With {@code seal}, the coflow first has the chance to complete. */
  void release(StageAttempt attempt, Coflow coflow, boolean seal) {
    closer.execute(() -> close(attempt, coflow, seal));
  }

  /** Runs after the releases asked for so far. */
  void afterReleases(Runnable job) {
    closer.execute(job);
  }

  /** Returns whether it is sealed, or has failed. */
  boolean seal(Coflow coflow) {
    try {
      daemon.call("POST", coflow, "/seal", null);
      return true;
    } catch (Unserved e) {
      LOG.info("Could not seal coflow {}: {}", coflow, e.getMessage());
      return false;
    }
  }

  private void close(StageAttempt attempt, Coflow coflow, boolean seal) {
    try {
      if (seal && seal(coflow)) {
        awaitVerdict(coflow);
      }
    } catch (Unserved e) {
      LOG.info("Could not wait for coflow {}: {}", coflow, e.getMessage());
    }
    delete(attempt, coflow, System.nanoTime() + lease.toNanos());
  }

  /** With every flow saved only the keepers' disks are awaited, and a release would fail it. */
  private void awaitVerdict(Coflow coflow) throws Unserved {
    long start = System.nanoTime();
    JsonNode status;
    do {
      status = daemon.awaitVerdict(coflow);
    } while (!status.path("state").asText().matches("complete|failed")
        && status.path("flows_saved").equals(status.path("flows"))
        && !Daemon.passed(start, patience));
  }

  /**
   * Keeps trying, between other work, until the lease would have done the same. The coflow is
   * watched meanwhile, since tasks that have outlived their stage may be waiting for it.
   */
  private void delete(StageAttempt attempt, Coflow coflow, long untilNanos) {
    try {
      String state = daemon.call("DELETE", coflow, "", null).path("state").asText();
      LOG.info("Released coflow {} of stage {}: {}", coflow, attempt, state);
    } catch (Unserved e) {
      if (e.code.isEmpty() && System.nanoTime() - untilNanos < 0 && !closer.isShutdown()) {
        closer.schedule(() -> delete(attempt, coflow, untilNanos), 1, TimeUnit.SECONDS);
        return;
      }
      LOG.info("Coflow {} is left until its lease ends: {}", coflow, e.getMessage());
    }
    lookout.forget(coflow);
  }

  void stop() {
    lookout.stop();
    closer.shutdown();
    Threads.await(closer, STOP_WAIT);
  }
}
