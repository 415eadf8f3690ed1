package tagflow.spark;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Shunned;
import tagflow.spark.Messages.Site;

/**
 * Remembers on the driver what has stopped working, so that only one stage waits to find it out.
 * It relies on no executor: a host's map outputs can outlive them all.
 */
final class Health {
  static final Duration TRIAL_INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(Health.class);

  private final Daemon daemon;
  private final Executors executors;
  private final Duration patience;
  private final Map<Integer, Long> silentSinceNanos = new HashMap<>();
  private Map<String, String> stalled = Map.of();
  private Set<String> settled = Set.of();
  private volatile Shunned shunned = Shunned.NONE;

  /** Why no coflow can be opened, or null. */
  private volatile String outage;

  /** Whether a stage has wanted Tagflow since the last trial. An idle application makes none. */
  private volatile boolean wanted;

  Health(Daemon daemon, Executors executors, Duration patience) {
    this.daemon = daemon;
    this.executors = executors;
    this.patience = patience;
  }

  Shunned shunned() {
    return shunned;
  }

  String outage() {
    return outage;
  }

  void noteWanted() {
    wanted = true;
  }

  void requireService() throws Unserved {
    noteWanted();
    String reason = outage;
    if (reason != null) {
      throw new Unserved(reason);
    }
  }

  synchronized void noteOutage(String reason) {
    if (outage == null) {
      Setup.warnUnused(reason);
    }
    outage = reason;
  }

  /** Takes the hosts that the running stages are waiting for, and that do not answer. */
  synchronized void noteSilent(Set<Integer> hosts) {
    long now = System.nanoTime();
    silentSinceNanos.keySet().retainAll(hosts);
    for (int host : hosts) {
      if (now - silentSinceNanos.computeIfAbsent(host, h -> now) >= patience.toNanos()) {
        shun(host, "host " + host + " is silent");
      }
    }
  }

  /** Takes the coflows that save nothing, as {@link Shunned} has them. */
  synchronized void noteStill(Map<String, String> stalled, Set<String> settled) {
    if (!stalled.keySet().equals(this.stalled.keySet()) || !settled.equals(this.settled)) {
      this.stalled = stalled;
      this.settled = settled;
      publish(shunned.hosts(), shunned.doubted(), shunned.lost());
    }
  }

  synchronized void shun(int host, String reason) {
    var hosts = new HashMap<>(shunned.hosts());
    if (hosts.putIfAbsent(host, reason) == null) {
      publish(hosts, shunned.doubted(), shunned.lost());
    }
  }

  /** Takes the executors that stock shuffle must not try yet, since it could hang on them. */
  synchronized void doubt(Set<String> doubted) {
    if (!doubted.equals(shunned.doubted())) {
      publish(shunned.hosts(), doubted, shunned.lost());
    }
  }

  synchronized void lose(int host, List<Site> sites, String reason) {
    var hosts = new HashMap<>(shunned.hosts());
    hosts.put(host, reason);
    var lost = new HashMap<>(shunned.lost());
    sites.forEach(site -> lost.put(site.executor(), reason));
    publish(hosts, shunned.doubted(), lost);
  }

  private synchronized void welcome(int host) {
    LOG.info("Host {} is in use again", host);
    silentSinceNanos.remove(host);
    var hosts = new HashMap<>(shunned.hosts());
    hosts.remove(host);
    publish(hosts, shunned.doubted(), shunned.lost());
  }

  private void publish(Map<Integer, String> hosts, Set<String> doubted, Map<String, String> lost) {
    shunned = new Shunned(shunned.version() + 1, hosts, doubted, lost, stalled, settled);
    executors.tellAll(shunned);
  }

  /** Makes a trial coflow wherever there was trouble, to see whether it is over. */
  void tryAgain() {
    if (outage != null) {
      tryOpening();
    } else if (wanted) {
      wanted = false;
      shunned.hosts().keySet().stream().filter(this::works).forEach(this::welcome);
    }
  }

  private void tryOpening() {
    try {
      Coflow coflow = daemon.newCoflow();
      daemon.open(coflow, Daemon.TRIAL_LABEL, new Estimate(0, 0), null);
      daemon.call("DELETE", coflow, "", null);
      LOG.info("Tagflow is in use again");
      outage = null;
    } catch (Unserved e) {
      // A refusal comes at once, so stages can ask for themselves.
      outage = e.code.isEmpty() ? e.getMessage() : null;
    }
  }

  private boolean works(int host) {
    try {
      return daemon.trial(Daemon.nothingFrom(host)).equals("complete");
    } catch (Unserved e) {
      return false;
    }
  }
}
