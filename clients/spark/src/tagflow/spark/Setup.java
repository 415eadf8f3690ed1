package tagflow.spark;

import java.util.Arrays;
import java.util.Locale;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.slf4j.LoggerFactory;

/** What an application's configuration allows. */
final class Setup {
  private Setup() {}

  /** Why Tagflow can carry none of the application's stages, or null. */
  static String obstacle(SparkConf conf) {
    String manager = TagflowShuffleManager.class.getName();
    if (!conf.get("spark.shuffle.manager", "").equals(manager)) {
      return "spark.shuffle.manager is not " + manager;
    } else if (!hasPlugin(conf)) {
      return "spark.plugins lacks " + TagflowPlugin.class.getName();
    } else if (conf.getBoolean("spark.shuffle.useOldFetchProtocol", false)) {
      // Attempts of a map then share one file name, so a resumed read could mix their bytes.
      return "spark.shuffle.useOldFetchProtocol is set";
    }
    return null;
  }

  static boolean hasPlugin(SparkConf conf) {
    String all = conf.get("spark.plugins", "") + "," + conf.get("spark.plugins.defaultList", "");
    return Arrays.asList(all.strip().split("\\s*,\\s*")).contains(TagflowPlugin.class.getName());
  }

  static boolean hasService(SparkConf conf) {
    return conf.getBoolean("spark.shuffle.service.enabled", false);
  }

  /** Dynamic allocation with no shuffle service gives back an executor's files with it. */
  static boolean givesBackFiles(SparkConf conf) {
    return conf.getBoolean("spark.dynamicAllocation.enabled", false) && !hasService(conf);
  }

  /** Not through the log, where PySpark and the shells show only warnings. */
  static void announce(Settings settings, boolean keeps) {
    String keep = (keeps ? settings.keep() : Settings.Keep.NEVER).name().toLowerCase(Locale.ROOT);
    System.err.printf(
        "Tagflow's plugin is on, with keep=%s and socket %s%n", keep, settings.socket());
  }

  static void warnUnused(String reason) {
    LoggerFactory.getLogger(Setup.class)
        .warn("Tagflow is not in use, and stock shuffle carries every stage: {}", reason);
  }

  /**
   * Spark 3 makes an executor's shuffle manager before it fetches the application's jars, so every
   * executor would die. On YARN they are there from the start.
   */
  static void requireLoadable(SparkContext spark) {
    SparkConf conf = spark.getConf();
    if (spark.version().startsWith("3.")
        && !spark.isLocal()
        && !spark.master().equals("yarn")
        && conf.get("spark.shuffle.manager", "").equals(TagflowShuffleManager.class.getName())
        && Setup.class.getClassLoader() != SparkContext.class.getClassLoader()
        && conf.get("spark.executor.extraClassPath", "").isBlank()) {
      throw new IllegalArgumentException(
          "Executors of Spark 3 cannot load a shuffle manager from --jars. Put Tagflow's jar on"
              + " every host, and name it in spark.executor.extraClassPath.");
    }
  }
}
