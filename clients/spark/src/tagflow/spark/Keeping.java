package tagflow.spark;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tagflow.spark.Messages.Deposited;
import tagflow.spark.Messages.Page;
import tagflow.spark.Messages.Pulse;
import tagflow.spark.Messages.ReadLedger;
import tagflow.spark.Messages.Site;
import tagflow.spark.Messages.Unreadable;
import tagflow.spark.Settings.Keep;

/** On the driver: joins the parts that keep map outputs on other hosts, and runs their threads. */
final class Keeping {
  private static final Duration REVIEW_INTERVAL = Duration.ofMillis(250);
  private static final Duration MEND_INTERVAL = Duration.ofSeconds(1);
  private static final int RENEWALS_PER_LEASE = 4;

  private final ScheduledExecutorService orderer = Threads.named("keep");
  private final ScheduledExecutorService watcher = Threads.named("watch");
  private final Scheduler scheduler;
  private final Executors executors;
  private final Settings settings;
  private final Upkeep upkeep;
  private final Shuffles shuffles;
  private final Sentry sentry;
  private final Keeper keeper;
  private boolean isOn;

  Keeping(Scheduler scheduler, Executors executors, Daemon daemon, Settings settings) {
    this.scheduler = scheduler;
    this.executors = executors;
    this.settings = settings;
    upkeep = new Upkeep(daemon);
    shuffles = new Shuffles(executors, upkeep::release);
    sentry = new Sentry(daemon, settings.patience());
    keeper = new Keeper(scheduler, executors, shuffles, sentry, daemon, settings.keep());
  }

  void install() {
    boolean isWanted = settings.keep() != Keep.NEVER && !scheduler.spark().isLocal();
    isOn = shuffles.install(isWanted) && isWanted;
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

  void onDeposited(Deposited report) {
    tellKeeper(() -> keeper.onDeposited(report));
  }

  void makeRoom(int host) {
    tellKeeper(() -> keeper.evict(host));
  }

  void makeRoomEverywhere() {
    keeper.plan().hosts().forEach(this::makeRoom);
  }

  private synchronized void tellKeeper(Runnable news) {
    if (!orderer.isShutdown()) {
      orderer.execute(() -> Threads.guard(orderer, news));
    }
  }

  /**
   * Deposits share their holders, so one that cannot be read speaks for the shuffle's other
   * orphans. A stage has few attempts, so in a later one it speaks for every shuffle's. Spark then
   * lists just what it would without keeping.
   */
  void onUnreadable(Unreadable report) {
    Deposit deposit = report.deposit();
    if (shuffles.get(deposit.shuffle()) instanceof Outputs own
        && own.deposits().contains(deposit)) {
      upkeep.lose(own, deposit, report.reason());
      for (Outputs shuffle : report.stage().attempt() == 0 ? List.of(own) : shuffles.all()) {
        shuffle.orphans().forEach(orphan -> shuffle.abandon(orphan, true));
      }
    }
  }

  Set<Integer> silentHosts() {
    return sentry.silent();
  }

  /**
   * Whether giving up a silent host's executors could change no row, even if it has only frozen:
   * nothing that a task may have read would be computed again.
   */
  boolean canSpare(int host, Set<Integer> silent) {
    if (!isOn) {
      return false;
    }
    var going = executors.sitesOn(host).stream().map(Site::executor).collect(Collectors.toSet());
    Predicate<Integer> isDoubted = other -> other != host && silent.contains(other);
    var read = shuffles.all().stream().filter(shuffle -> shuffle.ledger.hasHadReader());
    return going.stream().anyMatch(executors::isRunning)
        && read.allMatch(shuffle -> Collections.disjoint(shuffle.executorsNeeded(isDoubted), going))
        && shuffles.all().stream().flatMap(shuffle -> single(shuffle.orphansOn(host))).count() == 0
        && !scheduler.caches(going);
  }

  private void watch() {
    if (scheduler.hasShuffleInUse()) {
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
        // If its executor lives, the daemon may only be restarting, and readers wait for it.
        if (!executors.isRunning(sentry.pulse(host).executor())) {
          single(shuffle.orphansOn(host)).forEach(each -> upkeep.loseWith(shuffle, each, host));
        }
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
    shuffles.all().forEach(Outputs::close);
    upkeep.stop();
  }
}
