package tagflow.spark;

import java.nio.file.Path;
import java.time.Duration;
import org.apache.spark.SparkConf;

/** The {@code spark.tagflow.*} properties. */
record Settings(Path socket, Duration patience, Duration lease) {
  static Settings of(SparkConf conf) {
    // The environment wins, because only it can differ from host to host.
    String socket = conf.get("spark.tagflow.socket", "/run/tagflow/api.sock");
    return new Settings(
        Path.of(System.getenv().getOrDefault("TAGFLOW_SOCKET", socket)),
        duration(conf, "spark.tagflow.patience", "30s"),
        duration(conf, "spark.tagflow.lease", "120s"));
  }

  private static Duration duration(SparkConf conf, String key, String standard) {
    long seconds = conf.getTimeAsSeconds(key, standard);
    if (seconds < 3) {
      throw new IllegalArgumentException(key + " must be at least 3s, not " + conf.get(key));
    }
    return Duration.ofSeconds(seconds);
  }
}
