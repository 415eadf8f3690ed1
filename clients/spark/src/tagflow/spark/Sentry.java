package tagflow.spark;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.spark.util.ThreadUtils;
import tagflow.spark.Messages.Pulse;

/**
 * On the driver: knows how the hosts that may hold deposits are. Their executors say so each
 * second, and a host that falls quiet is sent a trial. No stage's coflow need name it.
 */
final class Sentry {
  private static final Duration OVERDUE = Duration.ofMillis(1500);
  private static final Duration TRIAL_INTERVAL = Duration.ofSeconds(5);
  private static final int TRIALS_AT_ONCE = 16;
  private static final int SPACING_MAX = 12;

  private static final class Host {
    Pulse pulse;
    long heardAtNanos;
    boolean isDraining;
    boolean isOnTrial;
    int trials;

    /** Null if it has had no trial since it was last heard. */
    Long triedAtNanos;

    /** Null if its last trial was answered. With no quorum none is, yet none is called silent. */
    Long unansweredSinceNanos;

    boolean isSilent;
  }

  private final Map<Integer, Host> hosts = new HashMap<>();
  private final ExecutorService threads =
      ThreadUtils.newDaemonCachedThreadPool("tagflow-sentry", TRIALS_AT_ONCE, 60);
  private final Daemon daemon;
  private final Duration patience;

  Sentry(Daemon daemon, Duration patience) {
    this.daemon = daemon;
    this.patience = patience;
  }

  /** A trial that is under way then speaks of a host that is no longer listed. */
  synchronized void onPulse(Pulse pulse) {
    var host = new Host();
    host.pulse = pulse;
    host.heardAtNanos = System.nanoTime();
    host.isDraining = pulse.isDraining();
    hosts.put(pulse.host(), host);
  }

  /** A host whose executors have left stays quiet, so its trials grow rarer. */
  synchronized void tryTheQuiet(Predicate<String> isRunning) {
    for (Host host : hosts.values()) {
      int spacing = isRunning.test(host.pulse.executor()) ? 1 : host.trials;
      Duration interval = TRIAL_INTERVAL.multipliedBy(Math.min(spacing, SPACING_MAX));
      if (!host.isOnTrial
          && Daemon.passed(host.heardAtNanos, OVERDUE)
          && (host.triedAtNanos == null || Daemon.passed(host.triedAtNanos, interval))) {
        host.trials++;
        host.isOnTrial = true;
        threads.execute(() -> Threads.guard(threads, () -> tryHost(host)));
      }
    }
  }

  private void tryHost(Host host) {
    long start = System.nanoTime();
    boolean isSilent = false;
    String refusal = null;
    try {
      isSilent = daemon.findsSilent(host.pulse.host());
    } catch (Unserved e) {
      // The absence of this host's own daemon says nothing of another.
      refusal = daemon.probe() == null ? null : e.code;
    }
    synchronized (this) {
      host.isOnTrial = false;
      host.triedAtNanos = System.nanoTime();
      host.isSilent = isSilent;
      host.isDraining = "draining".equals(refusal);
      if (!isSilent && !"".equals(refusal)) {
        host.unansweredSinceNanos = null;
      } else if (host.unansweredSinceNanos == null) {
        host.unansweredSinceNanos = start;
      }
    }
  }

  /** The host's latest, or null. */
  synchronized Pulse pulse(int host) {
    return hosts.containsKey(host) ? hosts.get(host).pulse : null;
  }

  /** As recent trials have found. */
  Set<Integer> silent() {
    Duration recent = TRIAL_INTERVAL.multipliedBy(2);
    return select(host -> host.isSilent && !Daemon.passed(host.triedAtNanos, recent));
  }

  /** Those whose trials have gone unanswered for the patience. */
  Set<Integer> down() {
    return select(
        host ->
            host.unansweredSinceNanos != null
                && host.triedAtNanos - host.unansweredSinceNanos >= patience.toNanos());
  }

  Set<Integer> draining() {
    return select(host -> host.isDraining);
  }

  private synchronized Set<Integer> select(Predicate<Host> test) {
    var found = hosts.values().stream().filter(test).map(host -> host.pulse.host());
    return found.collect(Collectors.toCollection(HashSet::new));
  }

  /** A trial that is cut short would stay on its host until its lease ends. */
  void stop() {
    threads.shutdown();
    Threads.await(threads, patience);
    threads.shutdownNow();
  }
}
