package tagflow.spark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
import tagflow.spark.Messages.Pulse;
import tagflow.spark.Messages.Site;
import tagflow.spark.Settings.Keep;

/** On the driver: decides which map outputs are kept, and where, and orders their deposits. */
final class Keeper {
  static final Duration INTERVAL = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);

  /** The lowest, so that every read which a task waits for goes first. */
  private static final int BACKGROUND = -3;

  /** Of one executor. The second fills the link while the first awaits its verdict. */
  private static final int DEPOSITS_AT_ONCE = 2;

  /** A piece is one map's part of a flow, and names two files in the manifest. */
  private static final int PIECES_MAX = 20_000;

  /** What a second of a task's time pays for. See journal/spark-keeping.md. */
  private static final long CHEAP_BYTES_PER_TASK_SECOND = 8 << 20;

  /** A coflow's fixed cost, as the bytes that cost as much. */
  private static final long BYTES_PER_DEPOSIT = 4 << 20;

  /** A host gets deposits while it has this many times its share of them free. */
  private static final int FREE_PER_SHARE = 4;

  /** How long a host that has failed a deposit gets no other, and the longest pause of a sender. */
  private static final Duration AVOIDANCE = Duration.ofSeconds(30);

  private static final class Sender {
    long credit;
    int idlePulses;
    int underWay;
    int failures;
    long pausedUntilNanos = System.nanoTime();
  }

  private record Order(String executor, Outputs shuffle, Deposit deposit) {}

  private final Map<String, Sender> senders = new HashMap<>();
  private final Map<Coflow, Order> orders = new HashMap<>();
  private final Map<Integer, Long> avoidedSinceNanos = new HashMap<>();
  private final Map<Outputs, Plan> steered = new WeakHashMap<>();
  private final Scheduler scheduler;
  private final Executors executors;
  private final Shuffles shuffles;
  private final Sentry sentry;
  private final Daemon daemon;
  private final Keep keep;
  private volatile Plan plan = Plan.NONE;

  /** The most hosts that deposits have been spread over. Their executors may have left since. */
  private long hostsMax = 1;

  private int turn;
  private boolean hasWarned;

  /** All but {@link #plan} is for one thread. */
  Keeper(
      Scheduler scheduler,
      Executors executors,
      Shuffles shuffles,
      Sentry sentry,
      Daemon daemon,
      Keep keep) {
    this.scheduler = scheduler;
    this.executors = executors;
    this.shuffles = shuffles;
    this.sentry = sentry;
    this.daemon = daemon;
    this.keep = keep;
  }

  Plan plan() {
    return plan;
  }

  void onPulse(Pulse pulse) {
    Sender sender = senders.computeIfAbsent(pulse.executor(), executor -> new Sender());
    sender.credit += pulse.tasks() * CHEAP_BYTES_PER_TASK_SECOND;
    sender.idlePulses = pulse.tasks() == 0 ? sender.idlePulses + 1 : 0;
  }

  void onDeposited(Deposited report) {
    Order order = orders.remove(report.coflow());
    if (order == null) {
      return;
    }
    Sender sender = senders.get(order.executor);
    sender.underWay--;
    Deposit deposit = order.deposit;
    Failure failure = report.failure();
    String what =
        "%d maps of shuffle %d from executor %s"
            .formatted(deposit.maps().length, deposit.shuffle(), order.executor);
    if (failure == null) {
      sender.failures = 0;
      order.shuffle.complete(deposit);
      scheduler.neverResubmit(deposit.maps());
      LOG.info("Kept {} in {}", what, deposit.coflow());
      return;
    }
    boolean isOfFiles = failure.code().startsWith("source_");
    if (!order.shuffle.abandon(deposit, !isOfFiles)) {
      return;
    }
    // Spark deletes a shuffle's files before it forgets the shuffle.
    if (hasWarned || !scheduler.isInUse(deposit.shuffle())) {
      LOG.info("Could not keep {}: {}", what, failure.reason());
    } else {
      LOG.warn("Could not keep {}: {}", what, failure.reason());
      hasWarned = true;
    }
    if (!isOfFiles) {
      long seconds = Math.min(++sender.failures, AVOIDANCE.toSeconds());
      sender.pausedUntilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
      if (failure.host() != null) {
        avoidedSinceNanos.put(failure.host(), System.nanoTime());
      }
    }
  }

  /** Releases the deposits on a host whose sources are in reach. They are not made again. */
  void evict(int host) {
    avoidedSinceNanos.put(host, System.nanoTime());
    cancel(order -> order.deposit.receivers().contains(host));
    for (Outputs shuffle : shuffles.all()) {
      for (Deposit deposit : shuffle.spareOn(host)) {
        LOG.info("Giving up deposit {}: host {} is short of room", deposit.coflow(), host);
        shuffle.abandon(deposit, false);
      }
    }
  }

  private void cancel(Predicate<Order> test) {
    for (Order order : orders.values().stream().filter(test).toList()) {
      orders.remove(order.deposit.coflow());
      senders.get(order.executor).underWay--;
      order.shuffle.abandon(order.deposit, false);
    }
  }

  void tick() {
    cancel(order -> !executors.isRunning(order.executor));
    senders.keySet().removeIf(executor -> !executors.isRunning(executor));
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
      if (shuffle.bytesExpected() * (scheduler.givesBackFiles() ? 2 : 1) - before <= room) {
        for (var waiting : shuffle.bytesWaiting().entrySet()) {
          String executor = waiting.getKey();
          consider(shuffle, executor, waiting.getValue(), pays, leaving.contains(executor));
        }
        room -= shuffle.bytesDeposited() - before;
      }
      Plan wanted = pays && shuffle.isMostlyWith(plan.owners()) ? plan : Plan.NONE;
      if (!wanted.equals(steered.getOrDefault(shuffle, Plan.NONE))) {
        steered.put(shuffle, wanted);
        wanted.steer(shuffle);
      }
    }
  }

  private void consider(
      Outputs shuffle, String executor, long bytes, boolean pays, boolean isUrgent) {
    Sender sender = senders.get(executor);
    if (sender == null) {
      return;
    }
    boolean mayLeave = scheduler.givesBackFiles() && sender.idlePulses > 1;
    if (keep == Keep.ALWAYS || pays || isUrgent || mayLeave) {
      order(shuffle, executor, isUrgent);
    } else if (bytes + BYTES_PER_DEPOSIT <= sender.credit && scheduler.hasShuffleInUse()) {
      Deposit deposit = order(shuffle, executor, false);
      sender.credit -= deposit == null ? 0 : deposit.bytes() + BYTES_PER_DEPOSIT;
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

  /** Null if the executor can send none now. */
  private Deposit order(Outputs shuffle, String executor, boolean isUrgent) {
    Sender sender = senders.get(executor);
    Site site = executors.site(executor);
    Pulse pulse = site.host() == null ? null : sentry.pulse(site.host());
    if (pulse == null
        || plan.owners().isEmpty()
        || sender.underWay >= DEPOSITS_AT_ONCE && !isUrgent
        || System.nanoTime() - sender.pausedUntilNanos < 0) {
      return null;
    }
    Coflow coflow;
    try {
      coflow = daemon.newCoflow();
    } catch (Unserved e) {
      // The driver could not renew its lease, and has warned that it has no daemon.
      return null;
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
      sender.underWay++;
      orders.put(coflow, new Order(executor, shuffle, deposit));
      String label = scheduler.label("kept maps of shuffle " + id);
      Integer priority = isUrgent ? null : BACKGROUND;
      executors.tell(executor, new DepositOrder(deposit, site, label, priority));
    }
    return deposit;
  }
}
