package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tagflow.spark.Messages.Finding;
import tagflow.spark.Messages.Unreadable;

/**
 * On the driver: decides what to make of a deposit that a task cannot read.
 *
 * <p>One with two copies may be the reason that its executor was given back, so it stays while the
 * daemons say that it is whole. One with a single copy is needed only where stock shuffle would
 * have had a fetch failure, so it is waited for no longer than stock shuffle waits.
 */
final class Inquest {
  /** From the best to the worst. */
  private enum Standing {
    WHOLE,
    SILENT,
    LOST
  }

  private final Shuffles shuffles;
  private final Upkeep upkeep;
  private final Sentry sentry;
  private final Executors executors;

  /** With no quorum, each question would take as long to go unanswered as the first. */
  private boolean isUnanswered;

  Inquest(Shuffles shuffles, Upkeep upkeep, Sentry sentry, Executors executors) {
    this.shuffles = shuffles;
    this.upkeep = upkeep;
    this.sentry = sentry;
    this.executors = executors;
  }

  synchronized void hold(Unreadable report) {
    Deposit deposit = report.deposit();
    isUnanswered = false;
    if (!(shuffles.get(deposit.shuffle()) instanceof Outputs own)
        || !own.deposits().contains(deposit)) {
      return;
    }
    Set<Integer> gone = sentry.down();
    // If its executor lives, the daemon may only be restarting.
    gone.removeIf(host -> executors.isRunning(sentry.pulse(host).executor()));
    boolean isCorrupt = report.finding() == Finding.CORRUPT;
    boolean isSure = isCorrupt || report.finding() == Finding.LOST;
    if (!isSure && !isHopeless(deposit, report, stranded(own, gone))) {
      return;
    }
    // A stage has few attempts, so this one must also cost the orphans that would fail the next.
    boolean isFirst = report.stage().attempt() == 0;
    Map<Deposit, Outputs> lost = new HashMap<>(Map.of(deposit, own));
    for (Outputs shuffle : isFirst ? List.of(own) : shuffles.all()) {
      Set<Deposit> stranded = stranded(shuffle, gone);
      for (Deposit orphan : shuffle.orphans()) {
        if (isCorrupt
            ? !isFirst && orphan.sender() == deposit.sender()
            : isHopeless(orphan, report, stranded) || standing(orphan) == Standing.LOST) {
          lost.put(orphan, shuffle);
        }
      }
    }
    lost.forEach((each, shuffle) -> upkeep.lose(shuffle, each, report.reason()));
  }

  /** The orphans whose one copy was last seen on a host that has gone, with its executors. */
  private static Set<Deposit> stranded(Outputs shuffle, Set<Integer> gone) {
    var orphans = gone.stream().flatMap(host -> shuffle.orphansOn(host).stream());
    return orphans.filter(orphan -> orphan.copies() == 1).collect(Collectors.toSet());
  }

  private boolean isHopeless(Deposit deposit, Unreadable report, Set<Deposit> stranded) {
    if (report.finding() == Finding.OVERDUE) {
      return deposit.copies() == 1 || standing(deposit) != Standing.WHOLE;
    }
    return stranded.contains(deposit) && standing(deposit) != Standing.WHOLE;
  }

  /** That of its worst lot, which has that of its best holder. */
  private Standing standing(Deposit deposit) {
    try {
      if (!isUnanswered) {
        var lots = upkeep.lots(deposit).stream().map(Inquest::standing);
        return lots.max(Comparator.naturalOrder()).orElse(Standing.LOST);
      }
    } catch (Unserved e) {
      if (e.isLoss()) {
        return Standing.LOST;
      }
      isUnanswered = true;
    }
    return Standing.SILENT;
  }

  private static Standing standing(JsonNode lot) {
    List<String> states = lot.path("holders").findValuesAsText("state");
    if (states.contains("whole") || states.contains("leaving")) {
      return Standing.WHOLE;
    }
    boolean isLacking = states.size() == 1 && states.get(0).matches("copying|blocked");
    return isLacking ? Standing.LOST : Standing.SILENT;
  }
}
