package tagflow.spark;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/**
 * On an executor: remembers the hosts whose flows did not get here, so that only one read waits to
 * find that out. The driver cannot, since its own daemon may hear both ends of a cut link.
 */
final class Links {
  /** Enough for several datagrams of the largest size. */
  private static final Map<String, Object> SAMPLE =
      Map.of("path", "tagflow:filler", "length", 32 << 10);

  private static final Duration HELP_SPELL = Duration.ofSeconds(30);

  private final Daemon daemon;

  /** By sending host, with the reason. This executor's own host stands for all. */
  private final Map<Integer, String> cut = new ConcurrentHashMap<>();

  /** Whether a read has wanted one of them since the last trial. An idle executor makes none. */
  private volatile boolean wanted;

  private volatile long needsHelpUntilNanos = System.nanoTime();

  Links(Daemon daemon) {
    this.daemon = daemon;
  }

  void noteCut(int sender, String reason) {
    cut.putIfAbsent(sender, reason);
    wanted = true;
  }

  /** Null unless flows from that host are known not to get here. */
  String whyCut(int sender) {
    String reason = cut.get(sender);
    if (reason != null) {
      wanted = true;
    }
    return reason;
  }

  /** Another host's daemon has given a kept map that this one's could not. */
  void noteHelped(String trouble) {
    if (!needsHelp()) {
      LoggerFactory.getLogger(Links.class)
          .warn("Reading kept maps by way of the driver: {}", trouble);
    }
    needsHelpUntilNanos = System.nanoTime() + HELP_SPELL.toNanos();
  }

  boolean needsHelp() {
    return System.nanoTime() - needsHelpUntilNanos < 0;
  }

  /** Has each of those hosts send a small flow, to see whether the trouble is over. */
  void tryAgain(int receiver) {
    if (wanted) {
      wanted = false;
      cut.keySet().removeIf(sender -> works(sender, receiver));
    }
  }

  private boolean works(int sender, int receiver) {
    try {
      var flow = Daemon.flow(sender, receiver, "extents", List.of(SAMPLE));
      return daemon.trial(List.of(flow)).equals("complete");
    } catch (Unserved e) {
      return false;
    }
  }
}
