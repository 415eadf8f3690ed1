package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkEnv;
import tagflow.spark.Messages.Server;
import tagflow.spark.Messages.Site;

/** Finds out whether this host's daemon can send this executor's map outputs. */
final class Surveyor {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  private final String executor;
  private final Daemon daemon;
  private final Settings settings;

  /** Null until the daemon has shown that it can read them. */
  private String[] dirs;

  private Unserved refusal;
  private long refusedAtNanos;

  Surveyor(String executor, Daemon daemon, Settings settings) {
    this.executor = executor;
    this.daemon = daemon;
    this.settings = settings;
  }

  /** This executor's site, from a fresh probe. Null while it starts, or its daemon may restart. */
  Site survey(JsonNode host) {
    var blocks = SparkEnv.get().blockManager();
    if (blocks.blockManagerId() == null) {
      // In local mode the executor starts first.
      return null;
    }
    Server server = Server.of(blocks.blockManagerId());
    Server service = Server.of(blocks.shuffleServerId());
    try {
      daemon.requirePresent();
      if (host == null) {
        return null;
      }
      int number = host.path("host").asInt();
      if (host.path("draining").asBoolean()) {
        throw new Unserved("host " + number + " is draining");
      }
      int subDirs = blocks.diskBlockManager().subDirsPerLocalDir();
      return new Site(executor, number, null, readableDirs(number), subDirs, server, service);
    } catch (Unserved e) {
      return new Site(executor, null, e.getMessage(), null, 0, server, service);
    }
  }

  private String[] readableDirs(int host) throws Unserved {
    if (refusal != null && System.nanoTime() - refusedAtNanos < RETRY_INTERVAL.toNanos()) {
      throw refusal;
    }
    try {
      if (dirs == null) {
        dirs = tryDirs(host);
      }
      return dirs;
    } catch (IOException | Unserved e) {
      refusal = new Unserved("its daemon cannot send its files (" + e.getMessage() + ")");
      refusedAtNanos = System.nanoTime();
      throw refusal;
    }
  }

  /** Has the daemon send an empty file from each. Only that tests roots, mounts and owners. */
  private String[] tryDirs(int host) throws IOException, Unserved {
    List<String> found = new ArrayList<>();
    List<Object> flows = new ArrayList<>();
    for (File local : SparkEnv.get().blockManager().diskBlockManager().localDirs()) {
      Path dir = local.toPath().toRealPath();
      Path sample = Files.write(dir.resolve("tagflow_sample"), new byte[0]);
      found.add(settings.forDaemon(dir).toString());
      flows.add(Daemon.flow(host, host, "path", settings.forDaemon(sample).toString()));
    }
    try {
      daemon.trial(flows);
    } catch (Unserved e) {
      // Any other trouble says nothing of the files, and a stage deals with it if it lasts.
      if (e.code.startsWith("source_")) {
        throw e;
      }
    }
    return found.toArray(String[]::new);
  }
}
