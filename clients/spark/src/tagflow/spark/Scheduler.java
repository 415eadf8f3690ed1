package tagflow.spark;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.ExecutorAllocationClient;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkContext$;
import org.apache.spark.scheduler.Schedulable;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.TaskSetManager;

/** On the driver: what keeping needs to know from Spark's schedulers, and to tell them. */
record Scheduler(SparkContext spark, boolean givesBackFiles, boolean hasService) {
  static Scheduler of(SparkContext spark) {
    return new Scheduler(spark, Setup.givesBackFiles(spark.conf()), Setup.hasService(spark.conf()));
  }

  /** The application's name goes last, as it may be cut. */
  String label(String subject) {
    return spark.applicationId() + " " + subject + ": " + spark.appName();
  }

  /** Whether a running job has it. This reads another thread's table, so it is only a hint. */
  boolean isInUse(int shuffle) {
    return spark.dagScheduler().shuffleIdToMapStage().contains(shuffle);
  }

  boolean hasShuffleInUse() {
    return spark.dagScheduler().shuffleIdToMapStage().nonEmpty();
  }

  /** The executors that are being decommissioned, and whether the host of each goes too. */
  Map<String, Boolean> decommissioned() {
    var tasks = (TaskSchedulerImpl) spark.taskScheduler();
    Map<String, Boolean> leaving = new HashMap<>();
    synchronized (tasks) {
      var states = tasks.executorsPendingDecommission();
      states.foreach(each -> leaving.put(each._1(), each._2().workerHost().isDefined()));
    }
    return leaving;
  }

  /** Whether Spark has asked for the executor's end, or lost its connection. */
  boolean isEnding(String executor) {
    return spark.schedulerBackend() instanceof ExecutorAllocationClient cluster
        && !cluster.isExecutorActive(executor)
        && !decommissioned().containsKey(executor);
  }

  /**
   * While their stage runs, Spark runs a lost executor's finished maps again without asking its
   * tracker, even if the attempt there had failed. It passes over the attempts in one set, which has
   * no other effect on a task that has ended.
   */
  static void neverResubmit(int shuffle, int[] maps) {
    var tasks = (TaskSchedulerImpl) active().taskScheduler();
    synchronized (tasks) {
      for (TaskSetManager stage : stagesIn(tasks.rootPool()).toList()) {
        if (stage.taskSet().shuffleId().contains(shuffle)) {
          Arrays.stream(maps).forEach(map -> passOver(stage, map));
        }
      }
    }
  }

  private static void passOver(TaskSetManager stage, int map) {
    scala.collection.mutable.HashSet<Object> passedOver = Fields.get(stage, "killedByOtherAttempt");
    var index = stage.partitionToIndex().get(map);
    if (index.isDefined()) {
      var attempts = stage.taskAttempts()[(Integer) index.get()];
      attempts.foreach(task -> task.finished() && passedOver.add(task.taskId()));
    }
  }

  /** On the thread of Spark's scheduler: whether a job ends in the shuffle, for its statistics. */
  static boolean isAwaitedByPlan(int shuffle) {
    var maps = active().dagScheduler().shuffleIdToMapStage().get(shuffle);
    return maps.isDefined() && maps.get().mapStageJobs().nonEmpty();
  }

  private static SparkContext active() {
    return SparkContext$.MODULE$.getActive().get();
  }

  /** The pool's own sorted queue leaves out a stage whose tasks have all started. */
  private static Stream<TaskSetManager> stagesIn(Schedulable pool) {
    return pool instanceof TaskSetManager stage
        ? Stream.of(stage)
        : pool.schedulableQueue().stream().flatMap(Scheduler::stagesIn);
  }

  /**
   * Takes back the fetch failure that Spark's scheduler is handling, on its own thread. It reruns no
   * kept map, so if the copies fail too, the stage would have an attempt fewer than without keeping.
   */
  static void forgiveReaders(int shuffle) {
    var stages = active().dagScheduler();
    var maps = stages.shuffleIdToMapStage().get(shuffle);
    for (var each = stages.stageIdToStage().valuesIterator(); each.hasNext(); ) {
      var stage = each.next();
      if (maps.isDefined() && stage.parents().contains(maps.get())) {
        stage.failedAttemptIds().remove(stage.latestInfo().attemptNumber());
      }
    }
  }

  /** Tasks' IDs rise in the order that they start. */
  static long nextTask() {
    return ((TaskSchedulerImpl) active().taskScheduler()).nextTaskId().get();
  }

  boolean isBusy(String executor) {
    return ((TaskSchedulerImpl) spark.taskScheduler()).isExecutorBusy(executor);
  }

  /** Whether it is too late to count on the executor's files. */
  boolean isLosingFiles(String executor) {
    return givesBackFiles && isEnding(executor) || decommissioned().containsKey(executor);
  }
}
