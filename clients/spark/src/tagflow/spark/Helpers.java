package tagflow.spark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tagflow.spark.Messages.Piece;
import tagflow.spark.Messages.Relayed;
import tagflow.spark.Messages.Site;

/**
 * On the driver: finds a process whose daemon can give what a task's cannot. Executors take no
 * calls from each other, so the bytes pass through here.
 */
final class Helpers {
  private static final Duration GRUDGE = Duration.ofSeconds(30);
  private static final int TRIES_MAX = 4;

  private final Map<String, Long> failedAtNanos = new ConcurrentHashMap<>();
  private final Executors executors;
  private final Relay own;

  Helpers(Executors executors, Relay own) {
    this.executors = executors;
    this.own = own;
  }

  Piece next(Relayed read, Duration limit) throws Unserved {
    if (read.helper() != null) {
      return ask(read.helper(), read, limit);
    }
    long start = System.nanoTime();
    Unserved failure = null;
    for (String helper : choose(read)) {
      try {
        return ask(helper, read, limit.minusNanos(System.nanoTime() - start));
      } catch (Unserved e) {
        failedAtNanos.put(helper, System.nanoTime());
        failure = failure != null && failure.isLoss() ? failure : e;
      }
      if (Daemon.passed(start, limit)) {
        break;
      }
    }
    throw failure;
  }

  /** Those that have failed come last, by turns. A holder needs no room or quota to read. */
  private List<String> choose(Relayed read) {
    List<Site> sites = new ArrayList<>(executors.running());
    sites.removeIf(site -> site.host() == null || site.executor().equals(read.reader()));
    Collections.shuffle(sites);
    sites.sort(Comparator.comparing(site -> site.host() != read.holder()));
    failedAtNanos.values().removeIf(at -> Daemon.passed(at, GRUDGE));
    var failed = new HashMap<>(failedAtNanos);
    return Stream.concat(sites.stream().map(Site::executor), Stream.of(Executors.DRIVER))
        .sorted(Comparator.comparingLong(helper -> failed.getOrDefault(helper, Long.MIN_VALUE)))
        .limit(TRIES_MAX)
        .toList();
  }

  private Piece ask(String helper, Relayed read, Duration limit) throws Unserved {
    return helper.equals(Executors.DRIVER)
        ? own.next(read, limit)
        : (Piece) Desk.ask(executors.desk(helper), read, limit);
  }
}
