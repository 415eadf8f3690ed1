package tagflow.spark;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.TaskSetManager;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.command.DataWritingCommand;
import scala.Option;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.StageAttempt;

/** A stage attempt on the driver. Its coflows and packings are under the driver agent's lock. */
final class Stage {
  final StageAttempt attempt;
  final Map<Integer, String> avoided = new HashMap<>();
  final Set<String> reasonsLogged = new HashSet<>();
  final Map<Pack, Packing> packings = new HashMap<>();

  /** Coflows that take no more flows, each with the newest task that may be reading from it. */
  final Map<Coflow, Long> retired = new HashMap<>();

  /** Null until one is opened, and again if it is released to make room. */
  Coflow coflow;

  int failures;
  int joiners;
  String declined;

  private final TaskSchedulerImpl scheduler;
  private final TaskSetManager tasks;

  private Stage(StageAttempt attempt, TaskSchedulerImpl scheduler, TaskSetManager tasks) {
    this.attempt = attempt;
    this.scheduler = scheduler;
    this.tasks = tasks;
  }

  /** Null if the attempt has ended, and so have all its tasks. */
  static Stage find(SparkContext spark, StageAttempt attempt) {
    var scheduler = (TaskSchedulerImpl) spark.taskScheduler();
    var tasks = scheduler.taskSetManagerForAttempt(attempt.stage(), attempt.attempt());
    return tasks.isEmpty() ? null : new Stage(attempt, scheduler, tasks.get());
  }

  /** The shuffle that it writes, or null for a result stage. */
  Integer output() {
    var shuffle = tasks.taskSet().shuffleId();
    return shuffle.isEmpty() ? null : (Integer) shuffle.get();
  }

  /** Null if its job has ended, and at times otherwise, since this reads another thread's table. */
  org.apache.spark.scheduler.Stage definition() {
    var stage = scheduler.dagScheduler().stageIdToStage().get(attempt.stage());
    return stage.isEmpty() ? null : stage.get();
  }

  /** Unlike {@link #runningTasks}, with those whose results the driver is still fetching. */
  long[] unfinishedTasks() {
    return select(task -> !task.finished());
  }

  /** The lowest ID of its tasks. */
  long firstTask() {
    return Arrays.stream(select(task -> true)).min().orElse(0);
  }

  boolean hasResult() {
    return select(TaskInfo::successful).length > 0;
  }

  private long[] select(Predicate<TaskInfo> test) {
    var ids = LongStream.builder();
    synchronized (scheduler) {
      tasks.taskInfos().values().foreach(task -> test.test(task) ? ids.add(task.taskId()) : ids);
    }
    return ids.build().toArray();
  }

  /** Returns whether there are any. Spark counts no failure. */
  boolean killTasks(String reason) {
    long[] unfinished = unfinishedTasks();
    Arrays.stream(unfinished).forEach(task -> scheduler.killTaskAttempt(task, true, reason));
    return unfinished.length > 0;
  }

  void abort(String reason) {
    tasks.abort(reason, Option.empty());
  }

  /** Fewer than its partitions in a retry, or for an action such as {@code take}. */
  int tasks() {
    return tasks.numTasks();
  }

  /** A local property of the job that started it. */
  String property(String key, String standard) {
    var properties = tasks.taskSet().properties();
    return properties == null ? standard : properties.getProperty(key, standard);
  }

  /** Whether it is of a query whose tasks each commit files, which stay if the task then dies. */
  boolean commitsFiles() {
    String query = property(SQLExecution.EXECUTION_ID_KEY(), null);
    var execution = query == null ? null : SQLExecution.getQueryExecution(Long.parseLong(query));
    return execution != null && execution.optimizedPlan() instanceof DataWritingCommand;
  }

  int tasksLeft() {
    synchronized (scheduler) {
      return Math.max(1, tasks.numTasks() - tasks.tasksSuccessful());
    }
  }

  /** The IDs of its running tasks, which rise in the order that tasks start. */
  LongSummaryStatistics runningTasks() {
    var ids = new LongSummaryStatistics();
    synchronized (scheduler) {
      for (var each = tasks.runningTasksSet().iterator(); each.hasNext(); ) {
        ids.accept((Long) each.next());
      }
    }
    return ids;
  }

  /** Whether Spark is done with this attempt's input. A later one fetches it afresh. */
  boolean hasEnded() {
    synchronized (scheduler) {
      return tasks.isZombie();
    }
  }

  boolean hasSucceeded() {
    synchronized (scheduler) {
      return tasks.tasksSuccessful() == tasks.numTasks();
    }
  }
}
