package tagflow.spark;

import com.codahale.metrics.Counter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Declined;
import tagflow.spark.Messages.FellBack;
import tagflow.spark.Messages.Join;
import tagflow.spark.Messages.Joined;
import tagflow.spark.Messages.Site;
import tagflow.spark.Messages.StageAttempt;

/** Opens a coflow for each stage attempt that reads across hosts, and keeps it until the end. */
final class DriverAgent implements DriverPlugin {
  private static final Logger LOG = LoggerFactory.getLogger(DriverAgent.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** After this many have failed, the rest of a stage attempt uses stock shuffle. */
  private static final int COFLOWS_PER_STAGE_MAX = 3;

  /** How long a finished stage's coflow may wait for flows that no task read. */
  private static final long VERDICT_WAIT_MS = 1000;

  private static final Duration STOP_WAIT = Duration.ofSeconds(5);

  /** A running stage attempt. Only the thread that answers executors changes it. */
  private static final class Stage {
    final List<Coflow> coflows = new ArrayList<>();
    final Set<String> reasonsLogged = new HashSet<>();
    int seatsTaken;
    String declined;
  }

  private record VersionedSite(long version, Site site) {}

  private final String key = HexFormat.of().formatHex(randomBytes(32));
  private final Map<StageAttempt, Stage> stages = new HashMap<>();
  private final Set<Coflow> leased = ConcurrentHashMap.newKeySet();
  private final Map<String, VersionedSite> sites = new HashMap<>();
  private final Counter coflowsOpened = new Counter();
  private final Counter fallbacks = new Counter();
  private final StageListener listener = new StageListener(this::end);
  private final ScheduledExecutorService prober = thread("tagflow-probe");
  private final ScheduledExecutorService renewer = thread("tagflow-lease");
  private final ScheduledExecutorService closer = thread("tagflow-release");
  private long sitesVersion;
  private Settings settings;
  private Daemon daemon;

  @Override
  public Map<String, String> init(SparkContext spark, PluginContext context) {
    settings = Settings.of(context.conf());
    daemon = new Daemon(settings);
    String manager = TagflowShuffleManager.class.getName();
    if (!context.conf().get("spark.shuffle.manager", "").equals(manager)) {
      LOG.warn("Using stock shuffle: spark.shuffle.manager is not {}", manager);
    }
    daemon.probe();
    every(prober, Daemon.PROBE_INTERVAL, daemon::probe);
    every(renewer, settings.lease().dividedBy(4), this::renew);
    spark.addSparkListener(listener);
    context.metricRegistry().register("coflows", coflowsOpened);
    context.metricRegistry().register("fallbacks", fallbacks);
    return Map.of();
  }

  /** Spark calls this from one thread. */
  @Override
  public Object receive(Object message) {
    if (message instanceof Join join) {
      return join(join);
    } else if (message instanceof Site site) {
      sites.put(site.executor(), new VersionedSite(++sitesVersion, site));
      return true;
    }
    log((FellBack) message);
    return null;
  }

  private Object join(Join join) {
    Stage stage = running(join.stage());
    if (stage == null) {
      return new Declined(StageListener.ENDED);
    }
    if (stage.declined == null && (stage.coflows.isEmpty() || last(stage).equals(join.failed()))) {
      try {
        open(join, stage);
      } catch (Unserved e) {
        stage.declined = e.getMessage();
      }
    }
    if (stage.seatsTaken == Batch.SEATS) {
      stage.declined = "executors have joined this stage " + Batch.SEATS + " times";
    }
    if (stage.declined != null) {
      return new Declined(stage.declined);
    }
    List<Site> changed = new ArrayList<>();
    for (VersionedSite each : sites.values()) {
      if (each.version > join.sitesSeen()) {
        changed.add(each.site);
      }
    }
    return new Joined(last(stage), stage.seatsTaken++, changed, sitesVersion);
  }

  private synchronized Stage running(StageAttempt attempt) {
    return listener.ended(attempt) ? null : stages.computeIfAbsent(attempt, a -> new Stage());
  }

  private static Coflow last(Stage stage) {
    return stage.coflows.get(stage.coflows.size() - 1);
  }

  private void open(Join join, Stage stage) throws Unserved {
    if (stage.coflows.size() == COFLOWS_PER_STAGE_MAX) {
      throw new Unserved(COFLOWS_PER_STAGE_MAX + " coflows of this stage have failed");
    }
    Set<Integer> shuffles = new HashSet<>(listener.shufflesRead(join.stage()));
    shuffles.add(join.shuffle());
    long hosts = sites.values().stream().map(each -> each.site.host()).distinct().count();
    Estimate estimate = Estimate.of(shuffles, join.tasks(), (int) hosts);
    var coflow = new Coflow(newId(), key);
    daemon.open(coflow, estimate, settings.lease());
    coflowsOpened.inc();
    LOG.info("Stage {} is coflow {}, of about {} bytes", join.stage(), coflow, estimate.total());
    synchronized (this) {
      stage.coflows.add(coflow);
      leased.add(coflow);
      if (stages.get(join.stage()) != stage) {
        closer.execute(() -> close(join.stage(), coflow, false));
      }
    }
  }

  /** Spark is done with an attempt's input: a later attempt or stage fetches it afresh. */
  private synchronized void end(StageAttempt attempt, boolean succeeded) {
    Stage stage = stages.remove(attempt);
    if (stage != null) {
      stage.coflows.forEach(coflow -> closer.execute(() -> close(attempt, coflow, succeeded)));
    }
  }

  private void close(StageAttempt attempt, Coflow coflow, boolean seal) {
    try {
      if (seal) {
        daemon.call("POST", coflow, "/seal", null);
        daemon.call("GET", coflow, "?wait_ms=" + VERDICT_WAIT_MS, null);
      }
    } catch (Unserved e) {
      LOG.info("Could not seal coflow {}: {}", coflow, e.getMessage());
    }
    leased.remove(coflow);
    try {
      String state = daemon.call("DELETE", coflow, "", null).path("state").asText();
      LOG.info("Released coflow {} of stage {}: {}", coflow, attempt, state);
    } catch (Unserved e) {
      LOG.warn("Coflow {} is left until its lease ends: {}", coflow, e.getMessage());
    }
  }

  private void renew() {
    for (Coflow coflow : leased) {
      try {
        daemon.call("GET", coflow, "", null);
      } catch (Unserved e) {
        LOG.warn("Could not renew the lease of coflow {}: {}", coflow, e.getMessage());
      }
    }
  }

  private void log(FellBack report) {
    Stage stage = running(report.stage());
    if (stage == null && report.afterRelease()) {
      // A task that outlived its stage, such as the loser of a speculation.
      return;
    }
    fallbacks.inc();
    if (stage == null || stage.reasonsLogged.add(report.reason())) {
      LOG.warn(
          "Stage {} is using stock shuffle on executor {}: {}",
          report.stage(),
          report.executor(),
          report.reason());
    }
  }

  @Override
  public void shutdown() {
    renewer.shutdownNow();
    synchronized (this) {
      List.copyOf(stages.keySet()).forEach(attempt -> end(attempt, false));
    }
    closer.shutdown();
    try {
      closer.awaitTermination(STOP_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    prober.shutdownNow();
    daemon.close();
  }

  /** A version 7 UUID: a random one with the time in front. */
  private static String newId() {
    UUID random = UUID.randomUUID();
    long high = System.currentTimeMillis() << 16 | 0x7000 | random.getMostSignificantBits() & 0xfff;
    return new UUID(high, random.getLeastSignificantBits()).toString();
  }

  private static byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  static ScheduledExecutorService thread(String name) {
    return ThreadUtils.newDaemonSingleThreadScheduledExecutor(name);
  }

  static void every(ScheduledExecutorService thread, Duration interval, Runnable job) {
    long millis = interval.toMillis();
    thread.scheduleWithFixedDelay(job, millis, millis, TimeUnit.MILLISECONDS);
  }
}
