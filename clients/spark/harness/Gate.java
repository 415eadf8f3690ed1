import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.api.java.UDF3;

/**
 * Holds a task that has skipped some of the large map's partitions, until the gate opens. It also
 * notes which partitions each host has read. A task's second attempt is not held: it must be able
 * to find that its input is lost.
 */
public final class Gate implements UDF3<String, Boolean, Integer, Integer> {
  private static final String HOST = System.getenv("SPARK_LOCAL_IP");
  private static final ThreadLocal<Map<Long, Integer>> LAST = ThreadLocal.withInitial(HashMap::new);

  @Override
  public Integer call(String gate, Boolean large, Integer partition) throws Exception {
    TaskContext task = TaskContext.get();
    Integer last = large ? LAST.get().put(task.taskAttemptId(), partition) : null;
    if (large && !partition.equals(last)) {
      Files.writeString(Path.of(gate, "read-" + HOST + "-" + partition), "");
    }
    if (last != null && partition > last + 1 && task.attemptNumber() == 0) {
      Files.writeString(Path.of(gate, "at-" + HOST), "");
      while (!Files.exists(Path.of(gate, "open"))) {
        Thread.sleep(20);
      }
    }
    return 0;
  }
}
