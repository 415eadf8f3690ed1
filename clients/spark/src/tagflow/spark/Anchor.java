package tagflow.spark;

import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.executor.CoarseGrainedExecutorBackend;
import org.apache.spark.executor.Executor;

/**
 * Keeps a decommissioned executor, and so its files, until the driver says that its maps are kept.
 * Spark has it exit once its table of running tasks is empty, so this is a task that never starts.
 */
final class Anchor {
  private static final Long TASK_ID = -1L;

  private boolean isWanted;

  /** Null until it is dropped. */
  private Executor executor;

  Anchor(boolean isWanted) {
    this.isWanted = isWanted;
  }

  /** Takes any running task. */
  synchronized void drop(TaskContext task) {
    if (!isWanted || executor != null) {
      return;
    }
    Object dispatcher = Fields.get(SparkEnv.get().rpcEnv(), "dispatcher");
    for (Object endpoint : Fields.<Map<?, ?>>get(dispatcher, "endpointRefs").keySet()) {
      if (endpoint instanceof CoarseGrainedExecutorBackend backend) {
        executor = backend.executor();
        var like = executor.runningTasks().get(task.taskAttemptId()).taskDescription();
        executor.runningTasks().put(TASK_ID, executor.createTaskRunner(backend, like));
      }
    }
  }

  synchronized void weigh() {
    isWanted = false;
    if (executor != null) {
      executor.runningTasks().remove(TASK_ID);
    }
  }
}
