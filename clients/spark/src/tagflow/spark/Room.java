package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;

/**
 * On an executor: keeps saved flows from taking disk space that Spark needs. They stay until their
 * coflow is released, and nobody knows how much a stage will write meanwhile.
 */
final class Room {
  /** A read is admitted if it leaves this many times {@link #saved} free. */
  private static final int FREE_PER_SAVED = 2;

  /** How often to ask {@link #isCrowded}. */
  static final Duration INTERVAL = Duration.ofMillis(20);

  /** One of Spark's directories on each of its file systems. */
  private final Map<Object, File> disks = new HashMap<>();

  /** A daemon that has always had more free space than Spark keeps its flows elsewhere. */
  private volatile boolean mayShareDisks;

  private final AtomicInteger tasks = new AtomicInteger();
  private volatile long stored;

  /** The least that the host has stored since this executor was last idle. That is not its own. */
  private long others;

  /** What it has stored beyond that. */
  private volatile long saved;

  void noteStart(TaskContext task) {
    tasks.incrementAndGet();
    task.addTaskCompletionListener((TaskCompletionListener) ended -> tasks.decrementAndGet());
  }

  /** Takes the answer to a probe, or null. */
  synchronized void note(JsonNode host) {
    if (host != null) {
      stored = host.path("stored_bytes").asLong();
      others = tasks.get() == 0 ? stored : Math.min(others, stored);
      saved = stored - others;
      mayShareDisks = mayShareDisks || host.path("free_bytes").asLong() <= free();
    }
  }

  int tasks() {
    return tasks.get();
  }

  boolean holdsFlows() {
    return stored > 0;
  }

  /** Whether there is room for what this executor has {@code asked} of a coflow, in all. */
  boolean admits(long asked) {
    long coming = Math.max(0, asked - saved);
    return !mayShareDisks || free() - coming >= FREE_PER_SAVED * (saved + coming);
  }

  /** Whether the saved flows should go now, while what is free lasts. */
  boolean isCrowded() {
    return mayShareDisks && saved > 0 && free() < saved;
  }

  private synchronized long free() {
    if (disks.isEmpty()) {
      for (File dir : SparkEnv.get().blockManager().diskBlockManager().localDirs()) {
        disks.put(device(dir), dir);
      }
    }
    return disks.values().stream().mapToLong(File::getUsableSpace).sum();
  }

  private static Object device(File dir) {
    try {
      return Files.getAttribute(dir.toPath(), "unix:dev");
    } catch (IOException e) {
      return dir;
    }
  }
}
