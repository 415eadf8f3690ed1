package tagflow.spark;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the driver: renews complete deposits, and moves them off hosts that are down or leaving. */
final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
  private static final int CALLS_AT_ONCE = 8;
  private static final Duration STOP_WAIT = Duration.ofSeconds(5);

  private interface Chore {
    void run() throws Unserved;
  }

  private final ExecutorService threads =
      ThreadUtils.newDaemonCachedThreadPool("tagflow-upkeep", CALLS_AT_ONCE, 60);

  /** A deposit has one of each under way at most, however slowly the daemon answers. */
  private final Set<Deposit> renewing = ConcurrentHashMap.newKeySet();

  private final Set<Deposit> moving = ConcurrentHashMap.newKeySet();
  private final Daemon daemon;
  private int reroutes;
  private volatile String lastWarning;

  Upkeep(Daemon daemon) {
    this.daemon = daemon;
  }

  void renew(Outputs shuffle) {
    shuffle.unlisted().forEach(deposit -> shuffle.abandon(deposit, false));
    for (Deposit deposit : shuffle.deposits()) {
      attend(renewing, shuffle, deposit, () -> renew(shuffle, deposit));
    }
  }

  private void renew(Outputs shuffle, Deposit deposit) throws Unserved {
    if (daemon.call("GET", deposit.coflow(), "", null).path("released").asBoolean()) {
      lose(shuffle, deposit, "it has been released");
    }
  }

  /** The stand-in gets the flows from that host or their sources, and only then do they go. */
  void move(Outputs shuffle, Deposit deposit, int from, Plan plan) {
    int number = ++reroutes;
    Integer to = plan.otherThan(deposit.sender(), number);
    if (to == null || to == from) {
      return;
    }
    var moves = Map.of("receivers", List.of(Map.of("from", from, "to", to)));
    Chore reroute =
        () -> {
          daemon.call("PUT", deposit.coflow(), "/reroutes/" + number, moves);
          shuffle.noteMove(deposit, from, to);
          LOG.info("Moving deposit {} from host {} to host {}", deposit.coflow(), from, to);
        };
    attend(moving, shuffle, deposit, reroute);
  }

  private void attend(Set<Deposit> busy, Outputs shuffle, Deposit deposit, Chore chore) {
    if (!busy.add(deposit)) {
      return;
    }
    start(
        () -> {
          try {
            chore.run();
          } catch (Unserved e) {
            if (e.isLoss()) {
              lose(shuffle, deposit, e.getMessage());
            } else {
              LOG.debug("Deposit {} will be seen to later: {}", deposit.coflow(), e.getMessage());
            }
          } finally {
            busy.remove(deposit);
          }
        });
  }

  void lose(Outputs shuffle, Deposit deposit, String reason) {
    String line = "Kept maps of shuffle " + deposit.shuffle() + " have lost their copy: " + reason;
    if (shuffle.abandon(deposit, true) && !line.equals(lastWarning)) {
      lastWarning = line;
      LOG.warn(line);
    }
  }

  void release(Deposit deposit) {
    start(
        () -> {
          try {
            daemon.call("DELETE", deposit.coflow(), "", null);
          } catch (Unserved e) {
            LOG.debug("Deposit {} is left to its lease: {}", deposit.coflow(), e.getMessage());
          }
        });
  }

  private synchronized void start(Runnable job) {
    if (!threads.isShutdown()) {
      threads.execute(() -> Threads.guard(threads, job));
    }
  }

  void stop() {
    synchronized (this) {
      threads.shutdown();
    }
    Threads.await(threads, STOP_WAIT);
  }
}
