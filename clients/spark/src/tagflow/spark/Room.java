package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.SparkEnv;

/**
 * On an executor: keeps saved flows from taking disk space that Spark needs. They stay until their
 * coflow is released, and nobody knows how much a stage will write meanwhile.
 */
final class Room {
  /** A read is admitted if it leaves this many times the host's saved bytes free. */
  private static final int FREE_PER_SAVED = 2;

  /** One of Spark's directories on each of its file systems. */
  private final Map<Object, File> disks = new HashMap<>();

  /** A daemon that has always had more free space than Spark keeps its flows elsewhere. */
  private volatile boolean mayShareDisks;

  private volatile long saved;

  /** Takes the answer to a probe. */
  void note(JsonNode host) {
    saved = host == null ? 0 : host.path("stored_bytes").asLong();
    if (host != null && !mayShareDisks) {
      mayShareDisks = host.path("free_bytes").asLong() <= free();
    }
  }

  boolean holdsFlows() {
    return saved > 0;
  }

  /** Whether there is room for what this executor has {@code asked} of a coflow, in all. */
  boolean admits(long asked) {
    long coming = Math.max(0, asked - saved);
    return !mayShareDisks || free() - coming >= FREE_PER_SAVED * (saved + coming);
  }

  /** Whether the saved flows should go now, while what is free lasts. */
  boolean isCrowded() {
    return mayShareDisks && free() < saved;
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
