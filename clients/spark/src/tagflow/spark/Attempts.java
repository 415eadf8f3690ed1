package tagflow.spark;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** On the driver: whether a shuffle's maps have dealt their rows another way when they ran again. */
final class Attempts {
  private record Rerun(long before, long after, long nextTask) {}

  private final Map<Integer, Long> lastByIndex = new HashMap<>();
  private final Map<Long, Tally> tallies = new HashMap<>();
  private final Set<Long> forfeited = new HashSet<>();
  private final List<Rerun> unjudged = new ArrayList<>();
  private long changedAt;

  synchronized void noteTally(long map, Tally tally) {
    tallies.put(map, tally);
  }

  /** Stock shuffle would still have this output. So its successor must be proved the same. */
  synchronized void noteForfeited(long map) {
    forfeited.add(map);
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
      Tally before = tallies.get(rerun.before);
      Tally after = tallies.get(rerun.after);
      boolean areKnown = before != null && after != null;
      if (forfeited.contains(rerun.before)
          ? !areKnown || !before.showsSameRows(after)
          : areKnown && before.showsMovedRows(after)) {
        noteChange(rerun.nextTask);
      }
      if (before == null || after != null) {
        each.remove();
      }
    }
  }

  synchronized void noteChange(long nextTask) {
    changedAt = Math.max(changedAt, nextTask);
  }

  /** A task with a lower ID may have read other rows than it would now. Zero if none may. */
  synchronized long changedAt() {
    return changedAt;
  }
}
