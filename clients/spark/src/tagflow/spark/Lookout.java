package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.spark.util.ThreadUtils;
import tagflow.spark.Messages.Coflow;

/**
 * On the driver: asks again and again how each coflow stands, which also renews its lease.
 *
 * <p>A read has no deadline, as it may rightly wait behind other stages. This tells that from a
 * coflow that is stalled: one that gives no status, or that is obstructed and saves nothing.
 */
final class Lookout {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(750);

  interface Listener {
    /**
     * @param silent hosts that the coflows need, and do not hear from
     * @param stalled the IDs of coflows, each with the reason
     */
    void noteTrouble(Set<Integer> silent, Map<String, String> stalled);
  }

  /** {@code stall} is null unless the coflow is stalled. */
  private record Standing(Set<Integer> silent, String stall) {}

  private final Map<Coflow, Standing> watched = new ConcurrentHashMap<>();

  /** One for each coflow, so that a call with no answer delays no other. */
  private final ExecutorService threads = ThreadUtils.newDaemonCachedThreadPool("tagflow-lease");

  private final ScheduledExecutorService idler = Threads.named("lookout");
  private final Daemon daemon;
  private final Duration patience;
  private final Listener listener;

  /** {@code listener} is told regularly, even of no trouble. */
  Lookout(Daemon daemon, Duration patience, Listener listener) {
    this.daemon = daemon;
    this.patience = patience;
    this.listener = listener;
    Threads.every(
        idler,
        POLL_INTERVAL,
        () -> {
          if (watched.isEmpty()) {
            report();
          }
        });
  }

  void watch(Coflow coflow) {
    watched.put(coflow, new Standing(Set.of(), null));
    var watch = new Watch(coflow);
    threads.submit(
        () -> {
          while (true) {
            Thread.sleep(POLL_INTERVAL.toMillis());
            if (!watched.containsKey(coflow)) {
              return null;
            }
            Threads.guard(
                threads,
                () -> {
                  watched.replace(coflow, watch.look());
                  report();
                });
          }
        });
  }

  void forget(Coflow coflow) {
    watched.remove(coflow);
  }

  private synchronized void report() {
    Set<Integer> silent = new HashSet<>();
    Map<String, String> stalled = new HashMap<>();
    watched.forEach(
        (coflow, standing) -> {
          silent.addAll(standing.silent);
          if (standing.stall != null) {
            stalled.put(coflow.id(), standing.stall);
          }
        });
    listener.noteTrouble(silent, stalled);
  }

  private final class Watch {
    private final Coflow coflow;
    private long saved;
    private long wellAtNanos = System.nanoTime();

    Watch(Coflow coflow) {
      this.coflow = coflow;
    }

    Standing look() {
      JsonNode status;
      try {
        status = daemon.call("GET", coflow, "", null);
      } catch (Unserved e) {
        return new Standing(Set.of(), "the driver gets no status of its coflow: " + e.getMessage());
      }
      Set<Integer> silent = new HashSet<>();
      for (JsonNode trouble : status.path("troubles")) {
        if (trouble.path("kind").asText().equals("silent")) {
          silent.add(trouble.path("host").asInt());
        }
      }
      String obstacle = obstacle(status);
      long before = saved;
      saved = status.path("bytes_saved").asLong() + status.path("flows_saved").asLong();
      // Silent hosts are shunned, and the rest of the stage stays on Tagflow.
      if (obstacle == null || saved != before || !silent.isEmpty()) {
        wellAtNanos = System.nanoTime();
      }
      boolean stalled = System.nanoTime() - wellAtNanos > patience.toNanos();
      return new Standing(silent, stalled ? "its coflow has stopped moving: " + obstacle : null);
    }
  }

  /** What holds the coflow up, other than its turn and the speed of links and disks, or null. */
  private static String obstacle(JsonNode status) {
    for (JsonNode holdup : status.path("holdups")) {
      String cause = holdup.path("obstacle").asText(holdup.path("cause").asText());
      if (cause.matches("lossy_link|blocked_source|no_room")) {
        return cause + " on host " + holdup.path("host");
      }
    }
    return null;
  }

  void stop() {
    idler.shutdownNow();
    threads.shutdownNow();
  }
}
