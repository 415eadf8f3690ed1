package tagflow.spark;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * On the driver: whether a shuffle's maps have changed it when they ran again.
 *
 * <p>A later attempt is a change unless it is shown to stand for the one before: it gave each
 * partition the same rows, or its input is the same and its plan {@link Columns#pinsRows pins them}.
 * Pinned rows may have other values, so they stand for the old ones only while each is read once.
 */
final class Attempts {
  private record Rerun(long before, long after, long nextTask) {}

  private final Map<Integer, Long> lastByIndex = new HashMap<>();
  private final Map<Long, Tally> tallies = new HashMap<>();
  private final List<Rerun> unjudged = new ArrayList<>();

  /** Those of the shuffles that its maps read. */
  private final Set<Attempts> inputs = new HashSet<>();

  private long changedAt;
  private long version;
  private boolean isReadTwice;

  synchronized void noteTally(long map, Tally tally) {
    tallies.put(map, tally);
  }

  synchronized void noteInput(Attempts input) {
    inputs.add(input);
  }

  synchronized long inputsChangedAt() {
    return inputs.stream().mapToLong(Attempts::changedAt).max().orElse(0);
  }

  synchronized void noteListed(int index, long map, long nextTask) {
    Long before = lastByIndex.put(index, map);
    if (before != null && before != map) {
      unjudged.add(new Rerun(before, map, nextTask));
    }
  }

  /** It takes the thread that hears of tallies, which by now has those that a reader may need. */
  synchronized void judge(BooleanSupplier pinsRows) {
    for (var each = unjudged.iterator(); each.hasNext(); ) {
      Rerun rerun = each.next();
      if (tallies.containsKey(rerun.after)) {
        each.remove();
        judge(rerun, pinsRows);
      }
    }
  }

  private void judge(Rerun rerun, BooleanSupplier pinsRows) {
    Tally before = tallies.get(rerun.before);
    Tally after = tallies.get(rerun.after);
    if (before != null && after.hasRowsOf(before)) {
      return;
    }
    version = Math.max(version, rerun.nextTask);
    boolean isPinned =
        before != null
            && after.hasCountsOf(before)
            && rerun.before >= inputsChangedAt()
            && pinsRows.getAsBoolean();
    if (!isPinned || isReadTwice) {
      noteChange(rerun.nextTask);
    }
  }

  synchronized void noteReadTwice() {
    isReadTwice = true;
    noteChange(version);
  }

  /** Rises whenever a map gives other rows, even pinned ones. */
  synchronized long version() {
    return version;
  }

  synchronized void noteChange(long nextTask) {
    changedAt = Math.max(changedAt, nextTask);
  }

  /** A task with a lower ID may have read other rows than it would now. Zero if none may. */
  synchronized long changedAt() {
    return changedAt;
  }
}
