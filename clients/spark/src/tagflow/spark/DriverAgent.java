package tagflow.spark;

import com.codahale.metrics.Counter;
import java.io.Serializable;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.rpc.RpcEndpointRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Admit;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Crowded;
import tagflow.spark.Messages.Declined;
import tagflow.spark.Messages.Deposited;
import tagflow.spark.Messages.Failure;
import tagflow.spark.Messages.FellBack;
import tagflow.spark.Messages.FindPacks;
import tagflow.spark.Messages.Join;
import tagflow.spark.Messages.Joined;
import tagflow.spark.Messages.PackReport;
import tagflow.spark.Messages.Packed;
import tagflow.spark.Messages.Pulse;
import tagflow.spark.Messages.ReadLedger;
import tagflow.spark.Messages.Site;
import tagflow.spark.Messages.StageAttempt;
import tagflow.spark.Messages.Stalled;
import tagflow.spark.Messages.Tallied;
import tagflow.spark.Messages.Testimony;

/** Opens a coflow for each stage attempt that reads across hosts, and keeps it until the end. */
final class DriverAgent implements DriverPlugin {
  private static final Logger LOG = LoggerFactory.getLogger(DriverAgent.class);

  /** After this many coflows have failed, the rest of a stage attempt uses stock shuffle. */
  private static final int FAILURES_PER_STAGE_MAX = 8;

  private static final int REASONS_REMEMBERED = 1000;
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);

  private final Map<StageAttempt, Stage> stages = new ConcurrentHashMap<>();
  private final Map<String, Boolean> reasonsWarned = new Newest<>(REASONS_REMEMBERED);
  private final Counter coflowsOpened = new Counter();
  private final Counter fallbacks = new Counter();
  private final Executors executors = new Executors();
  private final StageListener listener = new StageListener(this::onStageEnd, executors);
  private final ScheduledExecutorService prober = Threads.named("probe");
  private final ScheduledExecutorService trier = Threads.named("trial");
  private final ScheduledExecutorService sweeper = Threads.named("sweep");
  private SparkContext spark;
  private Duration patience;
  private Daemon daemon;
  private Health health;
  private Inquiries inquiries;
  private Leases leases;
  private Scheduler scheduler;
  private Keeping keeping;
  private String priority;

  @Override
  public Map<String, String> init(SparkContext spark, PluginContext context) {
    this.spark = spark;
    Setup.requireLoadable(spark);
    Settings settings = Settings.of(context.conf());
    daemon = new Daemon(settings);
    patience = settings.patience();
    health = new Health(daemon, executors, patience);
    scheduler = Scheduler.of(spark);
    keeping = new Keeping(scheduler, executors, daemon, settings);
    inquiries = new Inquiries(spark, executors, health, settings.lostAfter());
    leases = new Leases(daemon, new Lookout(daemon, patience, this::noteTrouble), settings);
    priority = context.conf().get(Settings.PRIORITY, "");
    context.metricRegistry().register("coflows", coflowsOpened);
    context.metricRegistry().register("fallbacks", fallbacks);
    String obstacle = Setup.obstacle(context.conf());
    if (obstacle != null) {
      Setup.warnUnused(obstacle);
      return Map.of();
    }
    boolean keeps = keeping.install();
    Setup.announce(settings, keeps);
    probe();
    Threads.every(prober, Daemon.PROBE_INTERVAL, this::probe);
    Threads.every(sweeper, SWEEP_INTERVAL, this::sweep);
    Threads.every(sweeper, SWEEP_INTERVAL, keeping.shuffles::forgetEndedReaders);
    Threads.every(trier, Health.TRIAL_INTERVAL, health::tryAgain);
    spark.addSparkListener(listener);
    return Map.of(Messages.KEEPS, Boolean.toString(keeps));
  }

  /** Spark calls this once its schedulers have started. */
  @Override
  public void registerMetrics(String application, PluginContext context) {
    keeping.start();
  }

  /** Executors hear of a doubt first, or they would turn to stock shuffle and hang there. */
  private void noteTrouble(Set<Integer> missed, Map<String, String> stalled, Set<String> settled) {
    Set<Integer> silent = keeping.silentHosts();
    silent.addAll(missed);
    inquiries.noteSilent(silent);
    health.noteSilent(silent);
    health.noteStill(stalled, settled);
  }

  private void probe() {
    daemon.probe();
    try {
      daemon.requirePresent();
    } catch (Unserved e) {
      health.noteOutage(e.getMessage());
    }
  }

  /** Spark calls this from one thread. */
  @Override
  public Object receive(Object bytes) {
    if (bytes instanceof Object[] hello) {
      var site = (Site) Wire.decode(hello[0]);
      executors.update(site, (RpcEndpointRef) hello[1], (RpcEndpointRef) hello[2]);
      return true;
    }
    Object message = Wire.decode(bytes);
    if (message instanceof Join join) {
      return Wire.encode(join(join));
    } else if (message instanceof ReadLedger request) {
      return Wire.encode(keeping.read(request));
    } else if (message instanceof Admit request) {
      return Wire.encode(keeping.admit(request, Stage.find(spark, request.stage())));
    } else if (message instanceof Tallied report) {
      keeping.shuffles.onTallied(report);
    } else if (message instanceof FindPacks find) {
      return Wire.encode(findPacks(find));
    } else if (message instanceof PackReport report) {
      Stage stage = stages.get(report.pack().stage());
      if (stage != null) {
        stage.packings.get(report.pack()).onReport(report);
      }
    } else if (message instanceof Pulse pulse) {
      keeping.onPulse(pulse);
    } else if (message instanceof Deposited || message instanceof Stalled) {
      keeping.onDepositNews(message);
    } else if (message instanceof Testimony testimony) {
      inquiries.onTestimony(testimony);
    } else if (message instanceof Crowded crowded) {
      vacate(crowded.host(), crowded.lostTask());
    } else {
      log((FellBack) message);
    }
    return null;
  }

  /**
   * Only a release frees a host's flows. Each stage goes on in a new coflow, without that host.
   * After a lost task it has none, since that task has few attempts, and may make them on any host.
   */
  private synchronized void vacate(int host, boolean lostTask) {
    String reason = "host " + host + " is short of disk space";
    if (lostTask) {
      keeping.makeRoomEverywhere();
    } else {
      keeping.makeRoom(host);
    }
    for (Stage stage : stages.values()) {
      if (lostTask) {
        stage.declined = reason;
      }
      if ((stage.avoided.putIfAbsent(host, reason) == null || lostTask) && stage.coflow != null) {
        LOG.info("Coflow {} takes no more flows: {}", stage.coflow, reason);
        stage.failures++;
        releaseAll(stage, false);
        stage.coflow = null;
      }
    }
  }

  private synchronized Packed findPacks(FindPacks find) {
    Stage stage = stages.get(find.pack().stage());
    if (stage == null) {
      return new Packed(Set.of());
    }
    return stage
        .packings
        .computeIfAbsent(
            find.pack(),
            pack -> new Packing(pack, stage.tasks(), find.partitions(), executors, patience))
        .outcome(inquiries::suspect);
  }

  private Serializable join(Join join) {
    if (join.shuffle() == null
        && (executors.hosts() < 2 || listener.shufflesRead(join.stage()).isEmpty())) {
      return null;
    }
    Stage stage = running(join.stage());
    if (stage == null) {
      return new Declined(Messages.ENDED);
    }
    if (stage.declined == null && (stage.coflow == null || blame(stage, join.failure()))) {
      try {
        open(join, stage);
      } catch (Unserved e) {
        stage.declined = e.getMessage();
      }
    }
    if (stage.joiners == Batch.JOINERS) {
      stage.declined = "executors have joined this stage " + Batch.JOINERS + " times";
    }
    if (stage.declined != null) {
      return new Declined(stage.declined);
    }
    return new Joined(
        stage.coflow,
        stage.joiners++,
        stage.avoided,
        health.shunned(),
        executors.changedSince(join.sitesSeen()),
        executors.version());
  }

  private Stage running(StageAttempt attempt) {
    return stages.computeIfAbsent(
        attempt,
        a -> {
          Stage stage = Stage.find(spark, a);
          return stage == null || stage.hasEnded() ? null : stage;
        });
  }

  /** Returns whether the stage needs a new coflow, which will leave out the host at fault. */
  private boolean blame(Stage stage, Failure failure) {
    if (failure == null || !failure.coflow().equals(stage.coflow)) {
      return false;
    }
    LOG.info("Coflow {} takes no more flows: {}", failure.coflow(), failure.reason());
    if (!failure.isFull()) {
      stage.failures++;
    }
    if (failure.host() != null) {
      // A trial shows the end of these. Others, such as a lack of space, last for the stage.
      if (failure.code().matches("host_lost|draining")) {
        health.shun(failure.host(), failure.reason());
      } else {
        stage.avoided.put(failure.host(), failure.reason());
      }
      if (failure.code().matches("no_space|over_quota")) {
        keeping.makeRoom(failure.host());
      }
    }
    return true;
  }

  private void open(Join join, Stage stage) throws Unserved {
    health.requireService();
    if (stage.failures >= FAILURES_PER_STAGE_MAX) {
      throw new Unserved(FAILURES_PER_STAGE_MAX + " coflows of this stage have failed");
    }
    Set<Integer> inputs = new HashSet<>(listener.shufflesRead(join.stage()));
    if (join.shuffle() != null) {
      inputs.add(join.shuffle());
    }
    var estimate = Estimate.of(inputs, stage.tasksLeft(), join.partitions(), executors.hosts());
    String label = scheduler.label("stage " + stage.attempt);
    Coflow coflow;
    try {
      coflow = daemon.newCoflow();
      openWithPriority(stage, coflow, label, estimate);
    } catch (Unserved e) {
      if (e.code.isEmpty()) {
        health.noteOutage(e.getMessage());
      }
      throw e;
    }
    coflowsOpened.inc();
    LOG.info("Stage {} is coflow {}, of about {} bytes", join.stage(), coflow, estimate.total());
    leases.hold(coflow);
    if (stage.coflow != null) {
      // Other executors learn of the successor when they are refused.
      leases.seal(stage.coflow);
    }
    succeed(stage, coflow);
  }

  /** A stage is better off at the usual priority than on stock shuffle. */
  private void openWithPriority(Stage stage, Coflow coflow, String label, Estimate estimate)
      throws Unserved {
    String asked = stage.property(Settings.PRIORITY, priority).strip();
    String trouble;
    try {
      daemon.open(coflow, label, estimate, asked.isEmpty() ? null : Integer.valueOf(asked));
      return;
    } catch (NumberFormatException e) {
      trouble = "it is not a whole number";
    } catch (Unserved e) {
      if (asked.isEmpty() || !e.code.matches("forbidden|bad_manifest")) {
        throw e;
      }
      trouble = e.getMessage();
    }
    String line = "Ignoring %s=%s: %s".formatted(Settings.PRIORITY, asked, trouble);
    if (reasonsWarned.put(line, true) == null) {
      LOG.warn(line);
    }
    daemon.open(coflow, label, estimate, null);
  }

  private synchronized void succeed(Stage stage, Coflow next) {
    if (stages.get(stage.attempt) != stage) {
      leases.release(stage.attempt, next, false);
    } else if (stage.coflow != null) {
      stage.retired.put(stage.coflow, stage.runningTasks().getMax());
    }
    stage.coflow = next;
    stage.joiners = 0;
  }

  private void onStageEnd() {
    keeping.hurry();
    sweep();
  }

  /** The scheduler says which stages have ended, since the events that tell of it can be lost. */
  private void sweep() {
    for (Stage stage : stages.values()) {
      if (stage.hasEnded()) {
        end(stage, stage.hasSucceeded());
      } else {
        health.noteWanted();
        releaseRetired(stage);
      }
    }
  }

  /** So a stage of any width holds only a few coflows' worth of the daemons' memory and disks. */
  private synchronized void releaseRetired(Stage stage) {
    long oldest = stage.retired.isEmpty() ? 0 : stage.runningTasks().getMin();
    for (Coflow coflow : List.copyOf(stage.retired.keySet())) {
      if (stage.retired.get(coflow) < oldest) {
        stage.retired.remove(coflow);
        leases.release(stage.attempt, coflow, true);
      }
    }
  }

  private synchronized void end(Stage stage, boolean succeeded) {
    if (stages.remove(stage.attempt, stage)) {
      releaseAll(stage, succeeded);
      stage.packings.values().forEach(packing -> leases.afterReleases(packing::discard));
    }
  }

  private void releaseAll(Stage stage, boolean seal) {
    stage.retired.keySet().forEach(coflow -> leases.release(stage.attempt, coflow, seal));
    stage.retired.clear();
    if (stage.coflow != null) {
      leases.release(stage.attempt, stage.coflow, seal);
    }
  }

  /** Warns once of each reason, and then only notes it, once for each stage. */
  private void log(FellBack report) {
    Stage stage = running(report.stage());
    if (report.afterRelease() && (stage == null || stage.hasEnded())) {
      // A task that outlived its stage, such as the loser of a speculation.
      return;
    }
    fallbacks.inc();
    if (stage == null || stage.reasonsLogged.add(report.reason())) {
      String line =
          "Stage %s is using stock shuffle on executor %s: %s"
              .formatted(report.stage(), report.executor(), report.reason());
      if (health.outage() == null && reasonsWarned.put(report.reason(), true) == null) {
        LOG.warn(line);
      } else {
        LOG.info(line);
      }
    }
  }

  @Override
  public void shutdown() {
    prober.shutdownNow();
    trier.shutdownNow();
    sweeper.shutdownNow();
    stages.values().forEach(stage -> end(stage, stage.hasSucceeded()));
    inquiries.stop();
    keeping.stop();
    leases.stop();
    daemon.close();
  }
}
