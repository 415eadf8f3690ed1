package tagflow.spark;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.scheduler.ResultStage;
import tagflow.spark.Messages.Admit;
import tagflow.spark.Messages.Declined;
import tagflow.spark.Messages.StageAttempt;

/**
 * On the driver: keeps a job from joining results that come from two versions of a shuffle. Results
 * cannot be taken back, so such a job fails.
 *
 * <p>A <em>pass</em> is the jobs of one action. {@code take} and {@code toLocalIterator} have many,
 * and Spark does not say which belong together. So a job answers for every pass that it may go on
 * with: each of the same kind of action that has taken none of its partitions.
 */
final class Readers {
  private static final int STAGES_REMEMBERED = 100;
  private static final int OPEN_PASSES_MAX = 100;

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

    /** It then stops every job that either would. */
    void absorb(Pass other) {
      partitions.and(other.partitions);
      running.putAll(other.running);
      firstResult = Math.min(firstResult, other.firstResult);
    }
  }

  /** The passes that each job answers for. It is counted in the first. */
  private final Map<Integer, List<Pass>> byStage = new Newest<>(STAGES_REMEMBERED);

  /** By kind of action, the passes whose jobs take only some partitions. The oldest is first. */
  private final Map<List<String>, List<Pass>> open = new HashMap<>();

  /** Answers an {@link Admit} of a result stage. */
  synchronized Serializable admit(Admit request, Stage stage, ResultStage job, long changedAt) {
    List<Pass> passes = byStage.computeIfAbsent(job.id(), id -> passesOf(job));
    passes.get(0).running.putIfAbsent(stage.attempt, stage);
    if (changedAt == 0) {
      return true;
    }
    boolean isClear = true;
    for (Pass pass : passes) {
      for (Stage each : pass.running.values()) {
        isClear &= !each.killTasksBefore(changedAt, cause(request));
        pass.firstResult = Math.min(pass.firstResult, each.firstResult());
      }
    }
    if (passes.stream().allMatch(pass -> pass.firstResult >= changedAt)) {
      return isClear ? true : null;
    }
    close(job, passes);
    return stop(request, stage, "some results were taken");
  }

  private static String cause(Admit request) {
    return "a map of shuffle " + request.shuffle() + " ran again, and its rows changed";
  }

  static Declined stop(Admit request, Stage stage, String after) {
    String reason =
        "Tagflow stopped this job, which could have lost some rows and doubled others: "
            + "%s after %s. ".formatted(cause(request), after)
            + "Run it again from its start. If this comes again, build its RDD or DataFrame again.";
    stage.abort(reason);
    return new Declined(reason);
  }

  private List<Pass> passesOf(ResultStage job) {
    BitSet partitions = partitions(job);
    if (partitions.cardinality() == job.rdd().getNumPartitions()) {
      return List.of(new Pass());
    }
    List<Pass> alike = openLike(job);
    var passes = alike.stream().filter(pass -> !pass.partitions.intersects(partitions)).toList();
    if (passes.isEmpty()) {
      passes = List.of(new Pass());
      alike.addAll(passes);
    }
    passes.get(0).partitions.or(partitions);
    if (alike.size() > OPEN_PASSES_MAX) {
      alike.get(0).absorb(alike.remove(1));
    }
    return passes;
  }

  /**
   * The stopped job ends one pass. Of those that had come equally far, that is taken to be the
   * newest, so that one with older results is still stopped if it goes on.
   */
  private void close(ResultStage job, List<Pass> passes) {
    BitSet taken = passes.get(0).partitions;
    if (taken.intersects(partitions(job))) {
      taken.andNot(partitions(job));
      var level = passes.stream().filter(pass -> pass.partitions.equals(taken));
      level.max(Comparator.comparingLong(pass -> pass.firstResult)).ifPresent(openLike(job)::remove);
    }
  }

  /** An action is known by the closures of Spark's own that it runs. */
  private List<Pass> openLike(ResultStage job) {
    var closures = Fields.captured(job.func()).map(Object::getClass).filter(Class::isSynthetic);
    var kind = closures.map(Class::getName).filter(name -> name.startsWith("org.apache.spark."));
    return open.computeIfAbsent(kind.toList(), k -> new ArrayList<>());
  }

  private static BitSet partitions(ResultStage job) {
    var partitions = new BitSet();
    Arrays.stream(job.partitions()).forEach(partitions::set);
    return partitions;
  }

  synchronized void forgetEnded() {
    var lists = Stream.concat(byStage.values().stream(), open.values().stream());
    lists.flatMap(List::stream).distinct().forEach(Pass::forgetEnded);
  }
}
