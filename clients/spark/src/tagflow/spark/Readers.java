package tagflow.spark;

import java.io.Serializable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tagflow.spark.Messages.Admit;
import tagflow.spark.Messages.Declined;
import tagflow.spark.Messages.StageAttempt;

/**
 * On the driver: keeps a job from joining results that come from two versions of a shuffle. Results
 * cannot be taken back, so such a job fails.
 *
 * <p>A <em>pass</em> is the attempts of a result stage. Jobs that each take other partitions, as
 * those of {@code take} and {@code toLocalIterator} do, are one pass.
 */
final class Readers {
  private static final int STAGES_REMEMBERED = 100;

  private static final class Pass {
    final BitSet partitions = new BitSet();
    final Map<StageAttempt, Stage> running = new HashMap<>();

    /** The lowest ID of a task that has given its result. */
    long firstResult = Long.MAX_VALUE;

    /** An attempt holds its shuffle, which Spark could then never clean. */
    void forgetEnded() {
      for (Stage stage : List.copyOf(running.values())) {
        if (stage.hasEnded() && stage.unfinishedTasks().length == 0) {
          firstResult = Math.min(firstResult, stage.firstResult());
          running.remove(stage.attempt);
        }
      }
    }
  }

  private final Map<Integer, Pass> byStage = new Newest<>(STAGES_REMEMBERED);
  private Pass piecemeal = new Pass();

  /** Answers an {@link Admit} of a result stage. */
  synchronized Serializable admit(Admit request, Stage stage, long changedAt) {
    Pass pass = byStage.computeIfAbsent(stage.attempt.stage(), id -> passOf(request, stage));
    pass.running.putIfAbsent(stage.attempt, stage);
    if (changedAt == 0) {
      return true;
    }
    boolean isClear = true;
    for (Stage each : pass.running.values()) {
      isClear &= !each.killTasksBefore(changedAt, cause(request));
      pass.firstResult = Math.min(pass.firstResult, each.firstResult());
    }
    if (pass.firstResult >= changedAt) {
      return isClear ? true : null;
    }
    return stop(request, stage, "some results were taken");
  }

  private static String cause(Admit request) {
    return "a map of shuffle " + request.shuffle() + " ran again, and its rows changed";
  }

  static Declined stop(Admit request, Stage stage, String after) {
    String reason =
        "Tagflow stopped this job, which could have lost some rows and doubled others: "
            + "%s after %s. Run it again from its start.".formatted(cause(request), after);
    stage.abort(reason);
    return new Declined(reason);
  }

  private Pass passOf(Admit request, Stage stage) {
    if (stage.tasks() == request.partitions()) {
      return new Pass();
    }
    BitSet partitions = stage.partitions();
    if (piecemeal.partitions.intersects(partitions)) {
      piecemeal = new Pass();
    }
    piecemeal.partitions.or(partitions);
    return piecemeal;
  }

  synchronized void forgetEnded() {
    byStage.values().forEach(Pass::forgetEnded);
  }
}
