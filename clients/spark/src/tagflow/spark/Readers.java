package tagflow.spark;

import java.io.Serializable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.spark.scheduler.ResultStage;
import tagflow.spark.Messages.Admit;
import tagflow.spark.Messages.Admitted;
import tagflow.spark.Messages.Declined;
import tagflow.spark.Messages.StageAttempt;

/**
 * On the driver: keeps an application to one version of a shuffle's rows.
 *
 * <p><b>Changed rows are read only to make again, whole, the only thing that was made from the
 * earlier ones.</b> That is another shuffle, for which the rule then holds in turn, or the results
 * of one RDD, in a job that has none of the old. A cache is never made again, nor begun beside
 * older results, since it is read unasked. So no answer has parts of two versions, whichever jobs,
 * queries and actions its stages belong to.
 *
 * <p>An adaptive plan is never made again either. It has read how many rows there are, and which
 * partitions have none.
 *
 * <p>An attempt is dated by its first task, since executors keep their lists of a shuffle's maps.
 */
final class Readers {
  /** A stage attempt. It is whole if its job makes all of its product. See {@link Coverage} for gaps. */
  private record Reading(
      Stage stage, long date, String product, boolean isWhole, boolean hasGap, boolean fillsCache) {}

  private final Map<StageAttempt, Reading> running = new HashMap<>();

  /** The first thing that was made from the shuffle, and when. */
  private String product;

  private long productSince = Long.MAX_VALUE;

  /** When anything else was first made, or a cache could first be filled. */
  private long othersSince = Long.MAX_VALUE;

  /** The newest stage that has given results, and when it first did. */
  private int resultStage = -1;

  private long resultsSince = Long.MAX_VALUE;

  /** The latest change that the product's maps have been told to run again for. */
  private long redoneFor;

  /**
   * Answers an {@link Admit}. Null means to ask again.
   *
   * @param outdate discards what tasks below an ID have made of the stage's own shuffle
   */
  synchronized Serializable admit(
      Admit request, Stage stage, Attempts maps, LongConsumer outdate) {
    long changedAt = maps.changedAt();
    var superseded = maps.superseded();
    Reading reading = running.get(stage.attempt);
    if (reading == null) {
      var definition = stage.definition();
      if (definition == null && !stage.hasEnded()) {
        return null;
      }
      reading = reading(stage, definition, request.shuffle());
    }
    boolean isClear = changedAt == 0 || takeBackResults(changedAt, cause(request));
    if (maps.hasMisledPlan() || !mayRead(reading, changedAt)) {
      return stage.hasEnded() ? new Declined(Messages.ENDED) : stop(request, stage);
    } else if (!isClear) {
      return null;
    }
    running.put(stage.attempt, reading);
    if (reading.fillsCache) {
      othersSince = Math.min(othersSince, reading.date);
    }
    if (stage.output() != null) {
      noteMade(reading);
      if (productSince < changedAt && redoneFor < changedAt) {
        redoneFor = changedAt;
        outdate.accept(reading.date);
      }
    } else if (stage.commitsFiles()) {
      // Spark forgets a commit whose task has failed, so each reader may have made one.
      noteResults(reading);
    }
    return new Admitted(superseded);
  }

  synchronized boolean hasAdmittedAny() {
    return product != null || !running.isEmpty();
  }

  private static Reading reading(
      Stage stage, org.apache.spark.scheduler.Stage definition, int shuffle) {
    long date = stage.firstTask();
    boolean hasGap = definition != null && Coverage.hasGap(definition.rdd(), shuffle);
    boolean fillsCache = definition != null && Caches.canFill(definition.rdd(), shuffle);
    if (stage.output() != null) {
      return new Reading(stage, date, "shuffle " + stage.output(), true, hasGap, fillsCache);
    } else if (definition instanceof ResultStage job) {
      int partitions = job.rdd().getNumPartitions();
      boolean isWhole = Arrays.stream(job.partitions()).distinct().count() == partitions;
      return new Reading(stage, date, "RDD " + job.rdd().id(), isWhole, hasGap, fillsCache);
    }
    return new Reading(stage, date, "stage " + stage.attempt, false, hasGap, fillsCache);
  }

  private boolean mayRead(Reading reading, long changedAt) {
    // Changed rows may be in a partition that the plan leaves out.
    if (reading.date < changedAt || othersSince < changedAt || reading.hasGap && changedAt != 0) {
      return false;
    }
    int own = reading.stage.attempt.stage();
    boolean hasNoOldResult = own > resultStage || own == resultStage && resultsSince >= changedAt;
    return productSince >= changedAt
        || reading.product.equals(product) && reading.isWhole && hasNoOldResult && !reading.fillsCache;
  }

  private void noteMade(Reading reading) {
    if (product == null || product.equals(reading.product)) {
      product = reading.product;
      productSince = Math.min(productSince, reading.date);
    } else {
      othersSince = Math.min(othersSince, reading.date);
    }
  }

  private void noteResults(Reading reading) {
    noteMade(reading);
    int stage = reading.stage.attempt.stage();
    if (stage > resultStage || stage == resultStage && reading.date < resultsSince) {
      resultStage = stage;
      resultsSince = reading.date;
    }
  }

  /** Kills the tasks that could yet give results from older rows. True once there are none. */
  private boolean takeBackResults(long changedAt, String cause) {
    boolean isClear = true;
    for (Reading each : running.values()) {
      if (each.date < changedAt && each.stage.output() == null) {
        // One that has not ended would start its tasks again, on the rows that they had.
        boolean hasEnded = each.stage.hasEnded();
        isClear &= !(hasEnded && each.stage.killTasks(cause));
        if (!hasEnded || each.stage.hasResult()) {
          noteResults(each);
        }
      }
    }
    return isClear;
  }

  private static String cause(Admit request) {
    return "a map of shuffle " + request.shuffle() + " ran again, and its rows changed";
  }

  private static Declined stop(Admit request, Stage stage) {
    String reason =
        "Tagflow stopped this job, which could have lost some rows and doubled others: "
            + cause(request)
            + " after they had been read. Unpersist any cache of them, and build their RDD or"
            + " DataFrame again from its source.";
    stage.abort(reason);
    return new Declined(reason);
  }

  /** An attempt holds its shuffle, which Spark could then never clean. */
  synchronized void forgetEnded() {
    for (var readings = running.values().iterator(); readings.hasNext(); ) {
      Reading each = readings.next();
      if (each.stage.hasEnded() && each.stage.unfinishedTasks().length == 0) {
        if (each.stage.output() == null && each.stage.hasResult()) {
          noteResults(each);
        }
        readings.remove();
      }
    }
  }
}
