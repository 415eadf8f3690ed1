package tagflow.spark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.DepositOrder;
import tagflow.spark.Messages.Deposited;
import tagflow.spark.Messages.Failure;
import tagflow.spark.Messages.MayExit;
import tagflow.spark.Messages.Pulse;
import tagflow.spark.Messages.Site;
import tagflow.spark.Settings.Keep;

/**
 * On the driver: decides which map outputs are kept, and where, and orders their deposits.
 *
 * <p>Every map that is not {@link Origin repeatable} is kept, and its readers wait for that. Losing
 * another costs only its time, so it is kept if that is far more than keeping it would take.
 */
final class Keeper {
  static final Duration INTERVAL = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);

  /** The lowest, so that whatever a task waits for goes first. */
  private static final int BACKGROUND = -3;

  /**
   * Of one executor. The second fills the link while the first awaits its verdict. Those that
   * readers wait for are counted apart, as the others may get no turn.
   */
  private static final int DEPOSITS_AT_ONCE = 2;

  /** A piece is one map's part of a flow, and names two files in the manifest. */
  private static final int PIECES_MAX = 20_000;

  /** What a second of a map's own time pays for. See journal/spark-overhead.md. */
  private static final long CHEAP_BYTES_PER_TASK_SECOND = 8 << 20;

  /** A coflow's fixed cost, as the bytes that cost as much. */
  private static final long BYTES_PER_DEPOSIT = 4 << 20;

  /** A host gets deposits while it has this many times its share of them free. */
  private static final int FREE_PER_SHARE = 4;

  /** Deposits are not blamed for a full disk on a host that has this many times their size free. */
  private static final int AMPLE_FREE_PER_SHARE = 100;

  /** Time for a map that has just ended to be listed. */
  private static final Duration LISTING = Duration.ofSeconds(1);

  /** How long a host that has failed a deposit gets no other, and the longest pause of a sender. */
  private static final Duration AVOIDANCE = Duration.ofSeconds(30);

  private static final class Sender {
    int idlePulses;
    long heardAtNanos = System.nanoTime();
    int underWay;
    int awaitedUnderWay;
    int failures;

    /** A deposit has failed or stalled, and none has completed since. */
    boolean isInTrouble;

    long pausedUntilNanos = System.nanoTime();

    /** Of one that is decommissioned: when it last had a task or a deposit, and last kept one. */
    Long busyAtNanos;

    long progressAtNanos;
    boolean mayExit;
  }

  /** The {@code executor} has the maps, and the {@code agent} submits them. */
  private record Order(String executor, String agent, Outputs shuffle, Deposit deposit) {}

  private final Map<String, Sender> senders = new HashMap<>();
  private final Map<Coflow, Order> orders = new HashMap<>();
  private final Map<Integer, Long> avoidedSinceNanos = new HashMap<>();
  private final Map<Outputs, Plan> steered = new WeakHashMap<>();
  private final Scheduler scheduler;
  private final Executors executors;
  private final Shuffles shuffles;
  private final Sentry sentry;
  private final Daemon daemon;
  private final Settings settings;
  private final Depositor depositor;
  private volatile Plan plan = Plan.NONE;
  private volatile boolean hasDaemon = true;

  /** The most hosts that deposits have been spread over. Their executors may have left since. */
  private long hostsMax = 1;

  private int turn;
  private boolean hasWarned;

  /** All but {@link #plan} and {@link #hasDaemon} is for one thread. */
  Keeper(
      Scheduler scheduler,
      Executors executors,
      Shuffles shuffles,
      Sentry sentry,
      Daemon daemon,
      Settings settings,
      Depositor depositor) {
    this.scheduler = scheduler;
    this.executors = executors;
    this.shuffles = shuffles;
    this.sentry = sentry;
    this.daemon = daemon;
    this.settings = settings;
    this.depositor = depositor;
  }

  Plan plan() {
    return plan;
  }

  /** Whether the driver's own daemon answered when it was last needed. */
  boolean hasDaemon() {
    return hasDaemon;
  }

  void onPulse(Pulse pulse) {
    Sender sender = senders.computeIfAbsent(pulse.executor(), executor -> new Sender());
    sender.heardAtNanos = System.nanoTime();
    sender.idlePulses = pulse.tasks() == 0 ? sender.idlePulses + 1 : 0;
  }

  void onStalled(Coflow deposit) {
    Order order = orders.get(deposit);
    if (order != null) {
      senders.get(order.executor).isInTrouble = true;
    }
  }

  void onDeposited(Deposited report) {
    Order order = orders.remove(report.coflow());
    if (order == null) {
      return;
    }
    Sender sender = count(order, -1);
    Deposit deposit = order.deposit;
    Failure failure = report.failure();
    sender.isInTrouble = failure != null;
    String what =
        "%d maps of shuffle %d from executor %s"
            .formatted(deposit.maps().length, deposit.shuffle(), order.executor);
    if (failure == null) {
      sender.failures = 0;
      sender.progressAtNanos = System.nanoTime();
      order.shuffle.complete(deposit);
      LOG.info("Kept {} in {}", what, deposit.coflow());
      reviewHold(order.shuffle, true);
      return;
    }
    boolean isOfFiles = failure.code().startsWith("source_");
    // The driver's user may not be the one that owns the files, and an executor may come yet.
    if (isOfFiles && !failure.code().equals("source_forbidden")) {
      order.shuffle.noteRefused(deposit);
    }
    if (!order.shuffle.abandon(deposit)) {
      return;
    }
    // Spark deletes a shuffle's files before it forgets the shuffle.
    if (hasWarned || !scheduler.isInUse(deposit.shuffle())) {
      LOG.info("Could not keep {}: {}", what, failure.reason());
    } else {
      LOG.warn("Could not keep {}: {}", what, failure.reason());
      hasWarned = true;
    }
    long seconds = Math.min(++sender.failures, AVOIDANCE.toSeconds());
    sender.pausedUntilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    if (failure.host() != null && !isOfFiles) {
      avoidedSinceNanos.put(failure.host(), System.nanoTime());
    }
  }

  /** Releases the deposits on a host whose sources stay. They are made again where there is room. */
  void evict(int host) {
    avoidedSinceNanos.put(host, System.nanoTime());
    cancel(order -> order.deposit.receivers().contains(host));
    for (Outputs shuffle : shuffles.all()) {
      for (Deposit deposit : shuffle.spareOn(host)) {
        LOG.info("Giving up deposit {}: host {} is short of room", deposit.coflow(), host);
        shuffle.noteUnwanted(deposit);
      }
      if (!Allocation.tracksShuffles(scheduler)) {
        shuffle.shed(shuffle.unwanted(), scheduler::isLosingFiles);
      }
    }
  }

  /** A task has found some disk full, and its next attempt may be on any host. */
  void evictWhereItCounts() {
    long share = shuffles.all().stream().mapToLong(Outputs::bytesDeposited).sum() / hostsMax;
    var hosts = executors.running().stream().map(Site::host).filter(Objects::nonNull).distinct();
    hosts
        .map(sentry::pulse)
        .filter(pulse -> pulse != null && pulse.freeBytes() / AMPLE_FREE_PER_SHARE <= share)
        .forEach(pulse -> evict(pulse.host()));
  }

  private void cancel(Predicate<Order> test) {
    for (Order order : orders.values().stream().filter(test).toList()) {
      orders.remove(order.deposit.coflow());
      count(order, -1);
      order.shuffle.abandon(order.deposit);
    }
  }

  private Sender count(Order order, int change) {
    Sender sender = senders.get(order.executor);
    sender.underWay += change;
    sender.awaitedUnderWay += order.shuffle.origin.isRepeatable() ? 0 : change;
    return sender;
  }

  private void reviewHold(Outputs shuffle, boolean hasRoom) {
    Set<String> unkept = shuffle.reviewHold(executor -> hasRoom && canDeposit(executor));
    if (!unkept.isEmpty()) {
      int id = shuffle.ledger.shuffle;
      LOG.info("Readers of shuffle {} will not wait for the maps of executors {}", id, unkept);
    }
  }

  /**
   * Trouble with Tagflow holds readers up for about one patience. That also gives Spark time to
   * drop the maps of an executor that has just died, before anything reads them.
   */
  private boolean canDeposit(String executor) {
    Sender sender = senders.get(executor);
    if (sender == null || sender.isInTrouble || plan.owners().isEmpty()) {
      return false;
    }
    boolean isLeftToService = scheduler.hasService() && !executors.isRunning(executor);
    return executors.hostOf(executor) != null && (isLeftToService || !isQuiet(sender));
  }

  private boolean isQuiet(Sender sender) {
    return Daemon.passed(sender.heardAtNanos, settings.patience());
  }

  void tick() {
    cancel(order -> !executors.isRunning(order.agent) && !order.agent.equals(Executors.DRIVER));
    if (!scheduler.hasService()) {
      Predicate<Sender> isIdle = sender -> sender.underWay == 0 && isQuiet(sender);
      senders.keySet().removeIf(id -> !executors.isRunning(id) && isIdle.test(senders.get(id)));
    }
    Set<String> leaving = scheduler.decommissioned().keySet();
    List<Outputs> all = shuffles.all();
    long deposited = all.stream().mapToLong(Outputs::bytesDeposited).sum();
    replan(leaving, deposited);
    long leastFree = plan.hosts().map(sentry::pulse).mapToLong(Pulse::freeBytes).min().orElse(0);
    long room = leastFree / FREE_PER_SHARE * plan.hosts().count() - deposited;
    // The newest first: they are the likeliest to be read.
    for (Outputs shuffle : all) {
      boolean pays = pays(shuffle);
      long before = shuffle.bytesDeposited();
      int copies = scheduler.givesBackFiles() ? 2 : 1;
      boolean fits = shuffle.bytesExpected() * copies - before <= room;
      if (fits) {
        for (var waiting : shuffle.bytesWaiting().entrySet()) {
          String executor = waiting.getKey();
          consider(shuffle, executor, waiting.getValue(), pays, leaving.contains(executor));
        }
        room -= shuffle.bytesDeposited() - before;
      }
      reviewHold(shuffle, fits);
      Plan wanted = pays && shuffle.isMostlyWith(plan.owners()) ? plan : Plan.NONE;
      if (!wanted.equals(steered.getOrDefault(shuffle, Plan.NONE))) {
        steered.put(shuffle, wanted);
        wanted.steer(shuffle);
      }
    }
    leaving.forEach(executor -> seeOff(executor, all));
  }

  /** Lets a decommissioned executor exit once its maps are kept, or are getting no nearer to it. */
  private void seeOff(String executor, List<Outputs> all) {
    Sender sender = senders.computeIfAbsent(executor, e -> new Sender());
    if (sender.busyAtNanos == null) {
      // A pause for earlier failures could outlast it.
      sender.failures = 0;
      sender.pausedUntilNanos = System.nanoTime();
    }
    if (sender.busyAtNanos == null || scheduler.isBusy(executor)) {
      sender.busyAtNanos = sender.progressAtNanos = System.nanoTime();
    } else if (sender.underWay > 0) {
      sender.busyAtNanos = System.nanoTime();
    }
    boolean hasMaps = all.stream().anyMatch(each -> each.bytesWaiting().containsKey(executor));
    boolean isDone =
        Daemon.passed(sender.busyAtNanos, hasMaps ? settings.patience() : LISTING)
            || Daemon.passed(sender.progressAtNanos, settings.lastCopyWait());
    if (isDone && !sender.mayExit) {
      sender.mayExit = executors.tell(executor, new MayExit());
    }
  }

  private void consider(
      Outputs shuffle, String executor, long bytes, boolean pays, boolean isUrgent) {
    Sender sender = senders.get(executor);
    if (sender == null || !executors.isRunning(executor) && !scheduler.hasService()) {
      return;
    }
    boolean mayLeave = scheduler.givesBackFiles() && sender.idlePulses > 1;
    boolean isWanted = settings.keep() == Keep.ALWAYS || !shuffle.origin.isRepeatable();
    boolean isCheap =
        bytes + BYTES_PER_DEPOSIT <= shuffle.secondsToMake(bytes) * CHEAP_BYTES_PER_TASK_SECOND;
    if (isWanted || pays || isUrgent || mayLeave || isCheap && scheduler.hasShuffleInUse()) {
      order(shuffle, executor, isUrgent);
    }
  }

  private void replan(Set<String> leaving, long deposited) {
    List<Site> sites = executors.running();
    hostsMax = Math.max(hostsMax, plan.hosts().count());
    long share = deposited / hostsMax;
    avoidedSinceNanos.values().removeIf(since -> Daemon.passed(since, AVOIDANCE));
    Set<Integer> silent = sentry.silent();
    List<Site> fit = new ArrayList<>();
    for (Site site : sites) {
      Pulse pulse = site.host() == null ? null : sentry.pulse(site.host());
      if (pulse == null || avoidedSinceNanos.containsKey(site.host())) {
        continue;
      }
      if (pulse.freeBytes() < share) {
        evict(site.host());
      } else if (pulse.freeBytes() >= FREE_PER_SHARE * share
          && !silent.contains(site.host())
          && !leaving.contains(site.executor())) {
        fit.add(site);
      }
    }
    // Deposits share one list of owners for as long as it holds.
    Plan next = Plan.of(fit.stream());
    plan = next.equals(plan) ? plan : next;
  }

  /**
   * Whether a running job's shuffle takes each link for over a second. Moving it early then saves
   * time, and is worth a reducer's wait for its host.
   */
  private boolean pays(Outputs shuffle) {
    List<Integer> owners = plan.owners();
    if (owners.isEmpty() || !scheduler.isInUse(shuffle.ledger.shuffle)) {
      return false;
    }
    var links = plan.hosts().map(sentry::pulse).mapToLong(Pulse::linkBytesPerSecond);
    return shuffle.partitions() >= owners.size() && shuffle.bytesExpected() > links.sum();
  }

  /** Orders a deposit, unless the executor can send none now. */
  private void order(Outputs shuffle, String executor, boolean isUrgent) {
    Sender sender = senders.get(executor);
    Site site = executors.site(executor);
    Pulse pulse = site.host() == null ? null : sentry.pulse(site.host());
    boolean isAwaited = !shuffle.origin.isRepeatable();
    if (pulse == null
        || plan.owners().isEmpty()
        || (isAwaited ? sender.awaitedUnderWay : sender.underWay) >= DEPOSITS_AT_ONCE && !isUrgent
        || System.nanoTime() - sender.pausedUntilNanos < 0) {
      return;
    }
    Coflow coflow;
    try {
      coflow = daemon.newCoflow();
      hasDaemon = true;
    } catch (Unserved e) {
      // The driver could not renew its lease, and has warned that it has no daemon.
      hasDaemon = false;
      return;
    }
    // If the sources are to go, or there is no other owner, the daemons find the second host.
    Integer other = scheduler.givesBackFiles() ? null : plan.otherThan(site.host(), turn++);
    int id = shuffle.ledger.shuffle;
    Outputs.Maker maker =
        (maps, bytes) ->
            new Deposit(
                coflow,
                id,
                maps,
                shuffle.partitions(),
                site.host(),
                plan.owners(),
                other == null ? site.host() : other,
                other == null ? 2 : 1,
                bytes);
    int mapsMax = Math.max(1, PIECES_MAX / shuffle.partitions());
    Deposit deposit = shuffle.begin(executor, mapsMax, pulse.linkBytesPerSecond() / 2, maker);
    if (deposit != null) {
      String agent = agentFor(executor);
      orders.put(coflow, new Order(executor, agent, shuffle, deposit));
      count(orders.get(coflow), 1);
      String label = scheduler.label("kept maps of shuffle " + id);
      Integer priority = isAwaited ? shuffle.origin.priority() : (Integer) BACKGROUND;
      var order = new DepositOrder(deposit, site, label, isUrgent ? null : priority);
      if (agent.equals(Executors.DRIVER)) {
        depositor.start(order);
      } else {
        executors.tell(agent, order);
      }
    }
  }

  /** A shuffle service has the files of one that has left, and any host can name them. */
  private String agentFor(String executor) {
    if (!scheduler.hasService() || executors.isRunning(executor)) {
      return executor;
    }
    var others = executors.running().stream().filter(site -> site.host() != null).toList();
    return others.isEmpty()
        ? Executors.DRIVER
        : others.get(Math.floorMod(turn, others.size())).executor();
  }
}
