package tagflow.spark;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.spark.SparkConf;

/**
 * The {@code spark.tagflow.*} properties.
 *
 * @param token empty if the daemon knows the tenant by its user
 * @param mounts directories as this process sees them, and as the daemon does
 * @param lostAfter zero if Spark alone is to decide that a host is lost
 * @param depositLease longer by default where executors leave on the strength of their deposits
 * @param manifestBytes a coflow with this much JSON in its batches is full
 * @param lastCopyWait how long a read waits for a block that has no other copy
 */
record Settings(
    Path socket,
    String token,
    Map<Path, Path> mounts,
    Duration patience,
    Duration lostAfter,
    Duration lease,
    Duration depositLease,
    long manifestBytes,
    Keep keep,
    Duration lastCopyWait) {

  /** Which map outputs are copied to other hosts. */
  enum Keep {
    ALWAYS,
    AUTO,
    NEVER
  }

  /** A job's local property of this name goes before the application's. */
  static final String PRIORITY = "spark.tagflow.priority";

  /**
   * At 8s, a job gets past a lost host in about 11 s, where Spark takes a minute or two. It is off
   * because a host that only froze is given up too, and tasks that run again can fail a job or
   * change its rows. Turn it on only where every task may run again, and gives the same if it does.
   * See journal/bugs/spark-rows-change-after-host-freezes.md.
   */
  private static final String LOST_AFTER = "spark.tagflow.lostAfter";

  static Settings of(SparkConf conf) {
    return new Settings(
        Path.of(local(conf, "spark.tagflow.socket", "TAGFLOW_SOCKET", "/run/tagflow/api.sock")),
        local(conf, "spark.tagflow.token", "TAGFLOW_TOKEN", ""),
        mounts(local(conf, "spark.tagflow.mounts", "TAGFLOW_MOUNTS", "")),
        duration(conf, "spark.tagflow.patience", "5s"),
        conf.getTimeAsSeconds(LOST_AFTER, "0") == 0
            ? Duration.ZERO
            : duration(conf, LOST_AFTER, "0"),
        duration(conf, "spark.tagflow.lease", "120s"),
        duration(conf, "spark.tagflow.lease", Setup.givesBackFiles(conf) ? "1h" : "120s"),
        conf.getSizeAsBytes("spark.tagflow.manifestBytes", "32m"),
        keep(conf.get("spark.tagflow.keep", "auto")),
        Duration.ofSeconds(conf.getTimeAsSeconds("spark.network.timeout", "120s")));
  }

  private static Keep keep(String text) {
    try {
      return Keep.valueOf(text.strip().toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "spark.tagflow.keep must be always, auto or never, not " + text);
    }
  }

  /** The daemon's name for a path. The innermost mount decides. */
  Path forDaemon(Path path) {
    for (Path mount = path; mount != null; mount = mount.getParent()) {
      if (mounts.containsKey(mount)) {
        return mounts.get(mount).resolve(mount.relativize(path));
      }
    }
    return path;
  }

  /** The environment wins, because only it can differ from host to host. */
  private static String local(SparkConf conf, String key, String variable, String standard) {
    return System.getenv().getOrDefault(variable, conf.get(key, standard)).strip();
  }

  private static Map<Path, Path> mounts(String text) {
    Map<Path, Path> mounts = new HashMap<>();
    for (String mount : text.split(",")) {
      String[] sides = mount.strip().split("\\s*=\\s*", 2);
      if (sides.length == 2 && sides[0].startsWith("/") && sides[1].startsWith("/")) {
        mounts.put(Path.of(sides[0]).normalize(), Path.of(sides[1]).normalize());
      } else if (!mount.isBlank()) {
        throw new IllegalArgumentException(
            "spark.tagflow.mounts must list /executor/path=/daemon/path, not " + mount);
      }
    }
    return mounts;
  }

  private static Duration duration(SparkConf conf, String key, String standard) {
    long seconds = conf.getTimeAsSeconds(key, standard);
    if (seconds < 3) {
      throw new IllegalArgumentException(key + " must be at least 3s, not " + conf.get(key));
    }
    return Duration.ofSeconds(seconds);
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "Settings[" + socket + "]";
  }
}
