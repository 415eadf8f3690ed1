package tagflow.spark;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.TaskContext;

/** What executors and the driver tell each other over Spark's RPC. */
final class Messages {
  private Messages() {}

  record StageAttempt(int stage, int attempt) implements Serializable {
    static StageAttempt of(TaskContext task) {
      return new StageAttempt(task.stageId(), task.stageAttemptNumber());
    }

    @Override
    public String toString() {
      return stage + "." + attempt;
    }
  }

  /** A coflow and the secret that lets this application use it. */
  record Coflow(String id, String key) implements Serializable {
    @Override
    public String toString() {
      return id;
    }
  }

  /**
   * Where an executor keeps its map outputs and which Tagflow host can send them.
   *
   * @param host null if none can, and then {@code trouble} says why
   */
  record Site(String executor, Integer host, String trouble, String[] dirs, int subDirs)
      implements Serializable {}

  /**
   * An executor asks for a stage's coflow. The answer is a {@link Joined} or a {@link Declined}.
   *
   * @param failed a coflow of this stage that can take no more flows, or null
   * @param sitesSeen {@link Joined#sitesVersion} of the executor's last answer
   */
  record Join(StageAttempt stage, int tasks, int shuffle, Coflow failed, long sitesSeen)
      implements Serializable {}

  /** The executor numbers its batches with {@link Batch#number(int, int)} and this seat. */
  record Joined(Coflow coflow, int seat, List<Site> changedSites, long sitesVersion)
      implements Serializable {}

  record Declined(String reason) implements Serializable {}

  /** A task has read some blocks by stock shuffle. */
  record FellBack(StageAttempt stage, String executor, String reason) implements Serializable {
    /** Whether the cause is that the driver took the stage to be over. */
    boolean afterRelease() {
      return reason.equals(StageListener.ENDED)
          || reason.matches("(?s)(released|sealed|cancelled): .*");
    }
  }
}
