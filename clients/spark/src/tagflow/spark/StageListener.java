package tagflow.spark;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.StageInfo;
import tagflow.spark.Messages.StageAttempt;

/**
 * Learns which shuffles each stage reads, and says when to look for stages that have ended. Spark
 * delivers these events late at times, and drops them under load, so they are only hints.
 */
final class StageListener extends SparkListener {
  private static final int STAGES_REMEMBERED = 10_000;

  private final Map<Integer, List<Integer>> shuffles = new Newest<>(STAGES_REMEMBERED);
  private final Runnable onStageEnd;
  private final Executors executors;

  StageListener(Runnable onStageEnd, Executors executors) {
    this.onStageEnd = onStageEnd;
    this.executors = executors;
  }

  synchronized List<Integer> shufflesRead(StageAttempt attempt) {
    return shuffles.getOrDefault(attempt.stage(), List.of());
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
    onStageEnd.run();
  }

  @Override
  public void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    executors.onExit(event.executorId());
  }
}
