package tagflow.spark;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.StageInfo;
import tagflow.spark.Messages.StageAttempt;

/**
 * Learns which shuffles each stage reads, and when it ends. Spark delivers these events late at
 * times, so no result depends on them.
 */
final class StageListener extends SparkListener {
  static final String ENDED = "the stage has ended";

  private static final int STAGES_REMEMBERED = 10_000;

  private final Map<Integer, List<Integer>> shuffles = new Newest<>(STAGES_REMEMBERED);
  private final Map<StageAttempt, Boolean> ended = new Newest<>(STAGES_REMEMBERED);
  private final BiConsumer<StageAttempt, Boolean> onEnd;

  /** {@code onEnd} is told whether the attempt succeeded. */
  StageListener(BiConsumer<StageAttempt, Boolean> onEnd) {
    this.onEnd = onEnd;
  }

  synchronized List<Integer> shufflesRead(StageAttempt attempt) {
    return shuffles.getOrDefault(attempt.stage(), List.of());
  }

  synchronized boolean ended(StageAttempt attempt) {
    return ended.containsKey(attempt);
  }

  @Override
  public synchronized void onJobStart(SparkListenerJobStart job) {
    Map<Object, StageInfo> stages = new HashMap<>();
    job.stageInfos().foreach(stage -> stages.put(stage.stageId(), stage));
    for (StageInfo stage : stages.values()) {
      List<Integer> read = new ArrayList<>();
      for (var parents = stage.parentIds().iterator(); parents.hasNext(); ) {
        StageInfo parent = stages.get(parents.next());
        if (parent != null && parent.shuffleDepId().isDefined()) {
          read.add((Integer) parent.shuffleDepId().get());
        }
      }
      shuffles.put(stage.stageId(), read);
    }
  }

  @Override
  public void onStageCompleted(SparkListenerStageCompleted event) {
    StageInfo stage = event.stageInfo();
    var attempt = new StageAttempt(stage.stageId(), stage.attemptNumber());
    synchronized (this) {
      ended.put(attempt, true);
    }
    onEnd.accept(attempt, stage.failureReason().isEmpty());
  }
}
