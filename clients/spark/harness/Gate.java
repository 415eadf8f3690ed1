import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.api.java.UDF3;

/** Holds a task that has skipped some of the large map's partitions, until the gate opens. */
public final class Gate implements UDF3<String, Boolean, Integer, Integer> {
  private static final ThreadLocal<Map<Long, Integer>> LAST = ThreadLocal.withInitial(HashMap::new);

  @Override
  public Integer call(String gate, Boolean large, Integer partition) throws Exception {
    Integer last = large ? LAST.get().put(TaskContext.get().taskAttemptId(), partition) : null;
    if (last != null && partition > last + 1) {
      Files.writeString(Path.of(gate, "at-" + System.getenv("SPARK_LOCAL_IP")), "");
      while (!Files.exists(Path.of(gate, "open"))) {
        Thread.sleep(20);
      }
    }
    return 0;
  }
}
