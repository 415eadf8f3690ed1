package tagflow.spark;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * On the driver: whether a shuffle's maps have changed it when they ran again.
 *
 * <p>A later attempt is a change unless it is known to give each partition the same rows as the one
 * before.
 */
final class Attempts {
  /** A map sends its tally before it ends, so one that takes this long has been lost. */
  private static final Duration TALLY_PATIENCE = Duration.ofSeconds(60);

  private record Rerun(long before, long after, long nextTask, boolean wasCounted, long atNanos) {}

  private final Map<Integer, Long> lastByIndex = new HashMap<>();

  /** Null for a map whose rows could not be read back. */
  private final Map<Long, Tally> tallies = new HashMap<>();

  private final Deque<Rerun> unjudged = new ArrayDeque<>();
  private long changedAt;

  /** The outputs that others had replaced by the latest change, and those replaced since. */
  private final Set<Long> superseded = new HashSet<>();

  private final Set<Long> replacedSince = new HashSet<>();

  private boolean hasPlan;
  private boolean hasBeenWhole;

  /** Since the shuffle was first whole: how many rows it has gained, and whether that is known. */
  private long rowsGained;

  private boolean isGainKnown = true;

  synchronized void noteTally(long map, Tally tally) {
    tallies.put(map, tally);
  }

  synchronized void noteListed(int index, long map, long nextTask, boolean isWhole) {
    Long before = lastByIndex.put(index, map);
    if (before != null && before != map) {
      unjudged.add(new Rerun(before, map, nextTask, hasBeenWhole, System.nanoTime()));
    }
    hasBeenWhole |= isWhole;
  }

  /** An adaptive plan waits for the shuffle's statistics, which it gets once that is whole. */
  synchronized void notePlan() {
    hasPlan = true;
  }

  /** False if a tally is still on its way. */
  synchronized boolean judge() {
    for (Rerun rerun; (rerun = unjudged.peek()) != null; unjudged.remove()) {
      if (!tallies.containsKey(rerun.after) && !Daemon.passed(rerun.atNanos, TALLY_PATIENCE)) {
        return false;
      }
      Tally before = tallies.get(rerun.before);
      Tally after = tallies.get(rerun.after);
      boolean isKnown = before != null && after != null;
      replacedSince.add(rerun.before);
      if (!isKnown || !after.hasRowsOf(before)) {
        changedAt = Math.max(changedAt, rerun.nextTask);
        superseded.addAll(replacedSince);
        replacedSince.clear();
      }
      if (rerun.wasCounted) {
        isGainKnown &= isKnown;
        rowsGained += isKnown ? after.rows() - before.rows() : 0;
      }
    }
    return true;
  }

  /** A task with a lower ID may have read other rows than it would now. Zero if none may. */
  synchronized long changedAt() {
    return changedAt;
  }

  /** A list with one of these outputs is from before the latest change. */
  synchronized Set<Long> superseded() {
    return Set.copyOf(superseded);
  }

  /** Whether a plan was made for another count of rows. It may have dropped a limit or a sort. */
  synchronized boolean hasMisledPlan() {
    return hasPlan && (rowsGained != 0 || !isGainKnown);
  }
}
