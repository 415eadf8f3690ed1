package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.StageAttempt;

/** The coflows that the driver holds. Asking how one stands also renews its lease. */
final class Leases {
  private static final Logger LOG = LoggerFactory.getLogger(Leases.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(750);
  private static final Duration STOP_WAIT = Duration.ofSeconds(5);

  private final Set<Coflow> held = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService poller = Threads.named("lease");
  private final ScheduledExecutorService closer = Threads.named("release");
  private final Daemon daemon;
  private final Consumer<Set<Integer>> onSilent;
  private final Duration lease;

  /** {@code onSilent} is told regularly which hosts the coflows need, and do not hear from. */
  Leases(Daemon daemon, Consumer<Set<Integer>> onSilent, Duration lease) {
    this.lease = lease;
    this.daemon = daemon;
    this.onSilent = onSilent;
    Threads.every(poller, POLL_INTERVAL, this::poll);
  }

  void hold(Coflow coflow) {
    held.add(coflow);
  }

  private void poll() {
    Set<Integer> silent = new HashSet<>();
    for (Coflow coflow : held) {
      try {
        for (JsonNode trouble : daemon.call("GET", coflow, "", null).path("troubles")) {
          if (trouble.path("kind").asText().equals("silent")) {
            silent.add(trouble.path("host").asInt());
          }
        }
      } catch (Unserved e) {
        LOG.debug("Could not renew the lease of coflow {}: {}", coflow, e.getMessage());
      }
    }
    onSilent.accept(silent);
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
        daemon.awaitVerdict(coflow);
      }
    } catch (Unserved e) {
      LOG.info("Could not wait for coflow {}: {}", coflow, e.getMessage());
    }
    held.remove(coflow);
    delete(attempt, coflow, System.nanoTime() + lease.toNanos());
  }

  /** Keeps trying, between other work, until the lease would have done the same. */
  private void delete(StageAttempt attempt, Coflow coflow, long untilNanos) {
    try {
      String state = daemon.call("DELETE", coflow, "", null).path("state").asText();
      LOG.info("Released coflow {} of stage {}: {}", coflow, attempt, state);
    } catch (Unserved e) {
      if (e.code.isEmpty() && System.nanoTime() - untilNanos < 0 && !closer.isShutdown()) {
        closer.schedule(() -> delete(attempt, coflow, untilNanos), 1, TimeUnit.SECONDS);
      } else {
        LOG.info("Coflow {} is left until its lease ends: {}", coflow, e.getMessage());
      }
    }
  }

  void stop() {
    poller.shutdownNow();
    closer.shutdown();
    try {
      closer.awaitTermination(STOP_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
