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
 * coflow that is stalled: one that gives no status, or that saves nothing though it is its turn.
 */
final class Lookout {
  /** The reason for a stall that will never end. */
  static final String FAILED = "its coflow has failed";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(750);

  interface Listener {
    /**
     * @param silent hosts that the coflows need, and do not hear from
     * @param stalled the IDs of coflows, each with the reason
     * @param settled the IDs of coflows that have had all their flows saved for the patience
     */
    void noteTrouble(Set<Integer> silent, Map<String, String> stalled, Set<String> settled);
  }

  /** {@code stall} is null unless the coflow is stalled. */
  private record Standing(Set<Integer> silent, String stall, boolean settled) {}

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
    watched.put(coflow, new Standing(Set.of(), null, false));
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
    Set<String> settled = new HashSet<>();
    watched.forEach(
        (coflow, standing) -> {
          silent.addAll(standing.silent);
          if (standing.stall != null) {
            stalled.put(coflow.id(), standing.stall);
          } else if (standing.settled) {
            settled.add(coflow.id());
          }
        });
    listener.noteTrouble(silent, stalled, settled);
  }

  private final class Watch {
    private final Coflow coflow;
    private final Stillness stillness = new Stillness();

    Watch(Coflow coflow) {
      this.coflow = coflow;
    }

    Standing look() {
      JsonNode status;
      try {
        status = daemon.call("GET", coflow, "", null);
      } catch (Unserved e) {
        String reason = "the driver gets no status of its coflow: " + e.getMessage();
        return new Standing(Set.of(), reason, false);
      }
      stillness.note(status);
      boolean still = stillness.exceeds(patience);
      boolean allSaved = stillness.isAllSaved();
      String stall =
          still && !allSaved ? "its coflow has stopped moving: " + stillness.lastObstacle() : null;
      if (stall != null && status.path("state").asText().equals("failed")) {
        stall = FAILED;
      }
      return new Standing(silentHosts(status), stall, still && allSaved);
    }
  }

  static Set<Integer> silentHosts(JsonNode status) {
    Set<Integer> silent = new HashSet<>();
    for (JsonNode trouble : status.path("troubles")) {
      if (trouble.path("kind").asText().equals("silent")) {
        silent.add(trouble.path("host").asInt());
      }
    }
    return silent;
  }

  void stop() {
    idler.shutdownNow();
    threads.shutdownNow();
  }
}
