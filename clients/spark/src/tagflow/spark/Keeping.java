package tagflow.spark;

import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Admit;
import tagflow.spark.Messages.Deposited;
import tagflow.spark.Messages.Page;
import tagflow.spark.Messages.Pulse;
import tagflow.spark.Messages.ReadLedger;
import tagflow.spark.Messages.Relayed;
import tagflow.spark.Messages.Site;
import tagflow.spark.Messages.Stalled;
import tagflow.spark.Messages.Unreadable;
import tagflow.spark.Settings.Keep;

/** On the driver: joins the parts that keep map outputs on other hosts, and runs their threads. */
final class Keeping {
  private static final Logger LOG = LoggerFactory.getLogger(Keeping.class);
  private static final Duration REVIEW_INTERVAL = Duration.ofMillis(250);
  private static final Duration MEND_INTERVAL = Duration.ofSeconds(1);
  private static final int RENEWALS_PER_LEASE = 4;
  private static final int HOLDS_REMEMBERED = 1000;

  final Shuffles shuffles;
  private final ScheduledExecutorService orderer = Threads.named("keep");
  private final ScheduledExecutorService watcher = Threads.named("watch");
  private final Scheduler scheduler;
  private final Executors executors;
  private final Settings settings;
  private final Upkeep upkeep;
  private final Sentry sentry;
  private final Depositor depositor;
  private final Keeper keeper;
  private final Relay relay;
  private final Helpers helpers;
  private final Inquest inquest;
  private final AtomicBoolean isTickQueued = new AtomicBoolean();
  private final Map<Admit, Boolean> held = new Newest<>(HOLDS_REMEMBERED);
  private volatile boolean isOn;

  Keeping(Scheduler scheduler, Executors executors, Daemon daemon, Settings settings) {
    this.scheduler = scheduler;
    this.executors = executors;
    this.settings = settings;
    upkeep = new Upkeep(daemon);
    shuffles = new Shuffles(executors, upkeep::release);
    sentry = new Sentry(daemon, settings.patience());
    depositor = new Depositor(daemon, settings, this::onDepositNews);
    keeper = new Keeper(scheduler, executors, shuffles, sentry, daemon, settings, depositor);
    relay = new Relay(Executors.DRIVER, daemon);
    helpers = new Helpers(executors, relay);
    inquest = new Inquest(shuffles, upkeep, sentry, executors);
  }

  /** Returns whether maps may be kept. */
  boolean install() {
    boolean isWanted = settings.keep() != Keep.NEVER && !scheduler.spark().isLocal();
    isOn = shuffles.install(isWanted) && isWanted;
    if (isOn) {
      Desk.open(this::answer);
    }
    return isOn;
  }

  private Serializable answer(Object question, Duration left) throws Unserved {
    if (question instanceof Unreadable report) {
      inquest.hold(report);
      return true;
    }
    return helpers.next((Relayed) question, left);
  }

  /** Spark's schedulers must exist by now. */
  void start() {
    if (!isOn) {
      return;
    }
    Threads.every(orderer, Keeper.INTERVAL, keeper::tick);
    Threads.every(watcher, REVIEW_INTERVAL, this::watch);
    Threads.every(watcher, MEND_INTERVAL, this::mend);
    Threads.every(watcher, MEND_INTERVAL, upkeep::repeatReleases);
    Threads.every(watcher, MEND_INTERVAL, relay::closeIdle);
    Duration renewal = settings.lease().dividedBy(RENEWALS_PER_LEASE);
    Threads.every(watcher, renewal, () -> shuffles.all().forEach(upkeep::renew));
    if (Allocation.tracksShuffles(scheduler)) {
      var allocation = new Allocation(scheduler, shuffles);
      scheduler.spark().listenerBus().addToManagementQueue(allocation);
      Threads.every(watcher, REVIEW_INTERVAL, allocation::review);
    }
  }

  Page read(ReadLedger request) {
    return shuffles.read(request);
  }

  void onPulse(Pulse pulse) {
    sentry.onPulse(pulse);
    tellKeeper(() -> keeper.onPulse(pulse));
  }

  /** A {@link Deposited} or a {@link Stalled}. */
  void onDepositNews(Object news) {
    if (news instanceof Stalled stalled) {
      tellKeeper(() -> keeper.onStalled(stalled.coflow()));
    } else {
      tellKeeper(() -> keeper.onDeposited((Deposited) news));
    }
  }

  /** A shuffle is read only once its maps are repeatable, are kept, or cannot be for now. */
  Serializable admit(Admit request, Stage stage) {
    if (stage == null || !shuffles.holdsReaders(request.shuffle()) || !keeper.hasDaemon()) {
      return shuffles.admit(request, stage);
    }
    if (held.put(request, true) == null) {
      LOG.info("Readers of shuffle {} wait for its maps to be kept", request.shuffle());
    }
    hurry();
    return null;
  }

  /** Orders deposits now. Those of a stage's last maps then move while Spark plans the next. */
  void hurry() {
    if (isOn && !isTickQueued.getAndSet(true)) {
      tellKeeper(
          () -> {
            isTickQueued.set(false);
            keeper.tick();
          });
    }
  }

  void makeRoom(int host) {
    tellKeeper(() -> keeper.evict(host));
  }

  void makeRoomEverywhere() {
    tellKeeper(keeper::evictWhereItCounts);
  }

  private synchronized void tellKeeper(Runnable news) {
    if (!orderer.isShutdown()) {
      orderer.execute(() -> Threads.guard(orderer, news));
    }
  }

  Set<Integer> silentHosts() {
    return sentry.silent();
  }

  private void watch() {
    // Only the driver replaces a single copy.
    var singles = shuffles.all().stream().flatMap(shuffle -> single(shuffle.deposits()));
    if (scheduler.hasShuffleInUse() || singles.findAny().isPresent()) {
      sentry.tryTheQuiet(executors::isRunning);
    }
    if (scheduler.givesBackFiles()) {
      // An executor deletes its files as it exits, which can be 5 s before Spark drops its outputs.
      var running = executors.running().stream().map(Site::executor);
      for (String executor : running.filter(scheduler::isEnding).toList()) {
        shuffles.all().forEach(each -> each.orphanFrom(at -> at.executorId().equals(executor)));
      }
    }
  }

  private void mend() {
    Set<Integer> down = sentry.down();
    Set<Integer> leaving = sentry.draining();
    var decommissioned = scheduler.decommissioned().entrySet().stream().filter(Map.Entry::getValue);
    decommissioned.map(each -> executors.hostOf(each.getKey())).forEach(leaving::add);
    leaving.removeIf(host -> host == null || down.contains(host));
    Plan plan = keeper.plan();
    for (Outputs shuffle : shuffles.all()) {
      shuffle.backHome().forEach(deposit -> upkeep.move(shuffle, deposit, deposit.sender(), plan));
      for (int host : leaving) {
        shuffle.orphansOn(host).forEach(deposit -> upkeep.move(shuffle, deposit, host, plan));
        shuffle.spareOn(host).forEach(deposit -> upkeep.move(shuffle, deposit, host, plan));
      }
      // The daemons mend a deposit that has two copies by themselves.
      for (int host : down) {
        single(shuffle.spareOn(host)).forEach(each -> upkeep.move(shuffle, each, host, plan));
      }
    }
  }

  private static Stream<Deposit> single(List<Deposit> deposits) {
    return deposits.stream().filter(deposit -> deposit.copies() == 1);
  }

  synchronized void stop() {
    orderer.shutdownNow();
    watcher.shutdownNow();
    sentry.stop();
    depositor.stop();
    shuffles.all().forEach(Outputs::close);
    upkeep.stop();
  }
}
