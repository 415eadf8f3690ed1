package tagflow.spark;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * On the driver: whether a shuffle's maps have changed it when they ran again.
 *
 * <p>A later attempt is a change unless it gave each partition the same rows as the one before.
 */
final class Attempts {
  private record Rerun(long before, long after, long nextTask) {}

  private final Map<Integer, Long> lastByIndex = new HashMap<>();
  private final Map<Long, Tally> tallies = new HashMap<>();
  private final List<Rerun> unjudged = new ArrayList<>();

  private long changedAt;

  synchronized void noteTally(long map, Tally tally) {
    tallies.put(map, tally);
  }

  synchronized void noteListed(int index, long map, long nextTask) {
    Long before = lastByIndex.put(index, map);
    if (before != null && before != map) {
      unjudged.add(new Rerun(before, map, nextTask));
    }
  }

  /** It takes the thread that hears of tallies, which by now has those that a reader may need. */
  synchronized void judge() {
    for (var each = unjudged.iterator(); each.hasNext(); ) {
      Rerun rerun = each.next();
      if (tallies.containsKey(rerun.after)) {
        each.remove();
        Tally before = tallies.get(rerun.before);
        if (before == null || !tallies.get(rerun.after).hasRowsOf(before)) {
          changedAt = Math.max(changedAt, rerun.nextTask);
        }
      }
    }
  }

  /** A task with a lower ID may have read other rows than it would now. Zero if none may. */
  synchronized long changedAt() {
    return changedAt;
  }
}
