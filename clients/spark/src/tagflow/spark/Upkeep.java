package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Coflow;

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

  /** Those whose release got no answer. */
  private final Set<Coflow> unreleased = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean isRepeating = new AtomicBoolean();
  private final AtomicLong releases = new AtomicLong();
  private final Daemon daemon;
  private int reroutes;
  private volatile String lastWarning;

  Upkeep(Daemon daemon) {
    this.daemon = daemon;
  }

  void renew(Outputs shuffle) {
    shuffle.unlisted().forEach(shuffle::abandon);
    for (Deposit deposit : shuffle.deposits()) {
      // An answer that never comes must not leave an executor free to go.
      shuffle.noteSound(deposit, false);
      attend(renewing, shuffle, deposit, () -> renew(shuffle, deposit));
    }
  }

  private void renew(Outputs shuffle, Deposit deposit) throws Unserved {
    JsonNode status = daemon.call("GET", deposit.coflow(), "", null);
    if (status.path("released").asBoolean()) {
      lose(shuffle, deposit, "it has been released");
    } else {
      shuffle.noteSound(deposit, status.path("at_risk").isEmpty());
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
          if (findHolders(shuffle, deposit).contains(from)) {
            daemon.call("PUT", deposit.coflow(), "/reroutes/" + number, moves);
            LOG.info("Moving deposit {} from host {} to host {}", deposit.coflow(), from, to);
            findHolders(shuffle, deposit);
          }
        };
    attend(moving, shuffle, deposit, reroute);
  }

  /** The daemons' account of each of a deposit's lots, with its {@code holders}. */
  List<JsonNode> lots(Deposit deposit) throws Unserved {
    List<JsonNode> lots = new ArrayList<>();
    for (JsonNode stock : daemon.call("GET", deposit.coflow(), "/flows", null).path("receivers")) {
      (stock.has("lots") ? stock.get("lots") : List.of(stock)).forEach(lots::add);
    }
    return lots;
  }

  /** A holder that is silent or leaving counts only while its lot has no other. */
  private Set<Integer> findHolders(Outputs shuffle, Deposit deposit) throws Unserved {
    Set<Integer> hosts = new HashSet<>();
    for (JsonNode lot : lots(deposit)) {
      List<Integer> staying = new ArrayList<>();
      for (JsonNode holder : lot.path("holders")) {
        if (!holder.path("state").asText().matches("silent|leaving")) {
          staying.add(holder.path("host").asInt());
        }
      }
      hosts.addAll(staying.isEmpty() ? List.of(lot.path("host").asInt()) : staying);
    }
    shuffle.noteHolders(deposit, hosts);
    return hosts;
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
    if (shuffle.abandon(deposit) && !line.equals(lastWarning)) {
      lastWarning = line;
      LOG.warn(line);
    }
  }

  void release(Deposit deposit) {
    start(() -> delete(deposit.coflow()));
  }

  /** Returns whether Tagflow answered. */
  private boolean delete(Coflow deposit) {
    try {
      daemon.call("DELETE", deposit, "", null);
    } catch (Unserved e) {
      LOG.debug("Could not release deposit {}: {}", deposit, e.getMessage());
      if (e.code.isEmpty()) {
        unreleased.add(deposit);
        return false;
      }
    }
    unreleased.remove(deposit);
    releases.incrementAndGet();
    return true;
  }

  /** On one thread, so that calls with no answer leave the others free. */
  void repeatReleases() {
    if (!unreleased.isEmpty() && isRepeating.compareAndSet(false, true)) {
      start(
          () -> {
            try {
              for (Coflow deposit : unreleased) {
                if (!delete(deposit)) {
                  break;
                }
              }
            } finally {
              isRepeating.set(false);
            }
          });
    }
  }

  private synchronized void start(Runnable job) {
    if (!threads.isShutdown()) {
      threads.execute(() -> Threads.guard(threads, job));
    }
  }

  /** Waits for as long as releases are answered. The rest are left to their leases. */
  void stop() {
    repeatReleases();
    synchronized (this) {
      threads.shutdown();
    }
    long before;
    do {
      before = releases.get();
      Threads.await(threads, STOP_WAIT);
    } while (releases.get() != before);
  }
}
