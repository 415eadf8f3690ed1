package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.spark.MapOutputTrackerWorker;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.TaskKilledException;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.shuffle.MetadataFetchFailedException;
import org.apache.spark.unsafe.Platform;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Admit;
import tagflow.spark.Messages.Admitted;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Crowded;
import tagflow.spark.Messages.Declined;
import tagflow.spark.Messages.DepositOrder;
import tagflow.spark.Messages.Discard;
import tagflow.spark.Messages.Failure;
import tagflow.spark.Messages.FellBack;
import tagflow.spark.Messages.FindPacks;
import tagflow.spark.Messages.Finding;
import tagflow.spark.Messages.Join;
import tagflow.spark.Messages.Joined;
import tagflow.spark.Messages.Knock;
import tagflow.spark.Messages.LedgerChanged;
import tagflow.spark.Messages.MayExit;
import tagflow.spark.Messages.Missing;
import tagflow.spark.Messages.PackOrder;
import tagflow.spark.Messages.PackReport;
import tagflow.spark.Messages.PackState;
import tagflow.spark.Messages.Packed;
import tagflow.spark.Messages.Page;
import tagflow.spark.Messages.Piece;
import tagflow.spark.Messages.Pulse;
import tagflow.spark.Messages.ReadLedger;
import tagflow.spark.Messages.Relayed;
import tagflow.spark.Messages.Shunned;
import tagflow.spark.Messages.Site;
import tagflow.spark.Messages.StageAttempt;
import tagflow.spark.Messages.Unreadable;
import tagflow.spark.Read.Block;

/** An executor's dealings with the driver: its own site, the others', and its stages' coflows. */
final class ExecutorAgent implements ExecutorPlugin {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorAgent.class);
  private static final int STAGES_REMEMBERED = 1024;
  private static final long POLL_MS_MAX = 500;
  private static final long DOUBT_POLL_MS = 50;
  private static final long ROOM_POLL_MS = 100;
  private static final Pattern DISK_FULL = Pattern.compile("No space left|Disk quota exceeded");

  private static volatile ExecutorAgent current;

  /** This executor's share of a stage's coflow, fetched once for all its tasks. */
  private static final class Membership {
    Object answer;
    int reads;
    long bytes;
    Failure failure;
    final Map<Pack, Set<String>> packed = new HashMap<>();

    /** The executor's list of the shuffle's outputs when each request was last granted. */
    final Map<Admit, WeakReference<Object>> admitted = new HashMap<>();
  }

  /** Where one read's batches go, and the hosts that it must leave out. */
  record Slot(Coflow coflow, int firstBatch, Map<Integer, String> avoided) {}

  private final Map<StageAttempt, Membership> stages =
      Collections.synchronizedMap(new Newest<>(STAGES_REMEMBERED));
  private final Map<Integer, Whereabouts> shuffles = new ConcurrentHashMap<>();
  private final Map<String, Site> sites = new ConcurrentHashMap<>();
  private final ScheduledExecutorService prober = Threads.named("probe");
  private final ScheduledExecutorService reassurer = Threads.named("progress");
  private final ScheduledExecutorService joiner = Threads.named("join");
  private final ScheduledExecutorService trier = Threads.named("trial");
  private final ScheduledExecutorService measurer = Threads.named("room");
  private final Packer packer = new Packer(this::reportPack);
  private final Room room = new Room();
  private final Witness witness = new Witness(this::tell);
  private volatile long sitesSeen;
  private volatile Site own;
  private volatile Shunned shunned = Shunned.NONE;
  private PluginContext context;
  private Settings settings;
  private Daemon daemon;
  private Links links;
  private Depositor depositor;
  private Surveyor surveyor;
  private RpcEndpointRef mailbox;
  private RpcEndpointRef desk;
  private RpcEndpointRef driversDesk;
  private Anchor anchor;

  /** Null if the application does not use Tagflow. */
  static ExecutorAgent current() {
    return current;
  }

  @Override
  public void init(PluginContext context, Map<String, String> fromDriver) {
    this.context = context;
    settings = Settings.of(context.conf());
    daemon = new Daemon(settings);
    links = new Links(daemon);
    depositor = new Depositor(daemon, settings, this::tell);
    boolean keeps = Boolean.parseBoolean(fromDriver.get(Messages.KEEPS));
    anchor = new Anchor(keeps && context.conf().getBoolean("spark.decommission.enabled", false));
    if (Setup.obstacle(context.conf()) != null) {
      return;
    }
    surveyor = new Surveyor(context.executorID(), daemon, settings);
    RpcEnv rpc = SparkEnv.get().rpcEnv();
    mailbox = rpc.setupEndpoint("tagflow", new Mailbox(rpc, this::hear));
    var relay = new Relay(context.executorID(), daemon);
    if (keeps) {
      desk = Desk.open((read, left) -> relay.next((Relayed) read, left));
      driversDesk = Desk.ofDriver();
    }
    // No task runs before this returns, so the driver knows the site of every map output.
    announce();
    Threads.every(prober, Daemon.PROBE_INTERVAL, this::announce);
    Threads.every(reassurer, Daemon.PROBE_INTERVAL, packer::reassure);
    Threads.every(reassurer, Daemon.PROBE_INTERVAL, relay::closeIdle);
    Threads.every(trier, Health.TRIAL_INTERVAL, this::tryLinks);
    Threads.every(measurer, Room.INTERVAL, this::measureRoom);
    current = this;
  }

  private void tryLinks() {
    Site site = own;
    if (site != null && site.host() != null) {
      links.tryAgain(site.host());
    }
  }

  private void measureRoom() {
    if (room.isCrowded()) {
      makeRoom(false);
      Daemon.pause(Daemon.PROBE_INTERVAL.toMillis());
    }
  }

  private void announce() {
    try {
      JsonNode host = daemon.probe();
      room.note(host);
      Site site = surveyor.survey(host);
      if (site != null && (own == null || !Objects.equals(own.host(), site.host()))) {
        context.ask(new Object[] {Wire.encode(site), mailbox, desk});
        own = site;
      }
      if (host != null && own != null && settings.keep() != Settings.Keep.NEVER) {
        tell(pulse(host));
      }
    } catch (Exception e) {
      LOG.warn("Could not tell the driver about this host's Tagflow daemon", e);
    }
  }

  private Pulse pulse(JsonNode host) {
    return new Pulse(
        context.executorID(),
        host.path("host").asInt(),
        room.tasks(),
        host.path("free_bytes").asLong(),
        host.path("link_bytes_per_s").asLong(),
        host.path("draining").asBoolean());
  }

  /** Stock shuffle would have neither this host's saved flows nor this executor's packs. */
  private void makeRoom(boolean lostTask) {
    Site site = own;
    if (site != null && site.host() != null) {
      tell(new Crowded(site.host(), lostTask));
    }
    packer.discardAll();
  }

  /** Spark hears of the failure once this returns, so the task's next attempt finds the room. */
  @Override
  public void onTaskFailed(TaskFailedReason reason) {
    if (current != this || !DISK_FULL.matcher(reason.toErrorString()).find()) {
      return;
    }
    makeRoom(true);
    long end = System.nanoTime() + settings.patience().toNanos();
    do {
      Daemon.pause(ROOM_POLL_MS);
      room.note(daemon.probe());
    } while (room.holdsFlows() && System.nanoTime() - end < 0);
  }

  private synchronized void hear(Object message) {
    if (message instanceof Shunned news && news.version() > shunned.version()) {
      shunned = news;
    } else if (message instanceof Site site) {
      sites.put(site.executor(), site);
    } else if (message instanceof LedgerChanged changed) {
      shuffles.getOrDefault(changed.shuffle(), new Whereabouts()).noteChange();
    } else if (message instanceof DepositOrder order) {
      depositor.start(order);
    } else if (message instanceof MayExit) {
      anchor.weigh();
    } else if (message instanceof Knock knock) {
      witness.start(knock);
    } else if (message instanceof PackOrder order) {
      packer.start(order);
    } else if (message instanceof Discard discard) {
      packer.discard(discard.pack());
    }
  }

  /** Asks the driver only if it has said that there is news. */
  Whereabouts whereabouts(int shuffle) {
    Whereabouts known = shuffles.computeIfAbsent(shuffle, s -> new Whereabouts());
    known.refresh(
        (edition, seen) ->
            (Page) ask(new ReadLedger(context.executorID(), shuffle, edition, seen)));
    return known;
  }

  /** Once this returns, the shuffle's whereabouts have what the driver made of it. */
  void reportUnreadable(TaskContext task, Deposit deposit, Finding finding, String reason) {
    var report = new Unreadable(StageAttempt.of(task), deposit, finding, reason);
    try {
      Desk.ask(driversDesk, report, settings.lastCopyWait());
    } catch (Unserved e) {
      throw new IllegalStateException("Tagflow cannot give a kept map: " + reason, e);
    }
    hear(new LedgerChanged(deposit.shuffle()));
  }

  Piece askForHelp(Relayed read, Duration limit) throws Unserved {
    return (Piece) Desk.ask(driversDesk, read, limit);
  }

  /** This executor's, or null while it has no daemon in use. */
  Integer host() {
    Site site = own;
    return site == null ? null : site.host();
  }

  void forget(int shuffle) {
    shuffles.remove(shuffle);
  }

  private void reportPack(Pack pack, PackState state) {
    tell(new PackReport(pack, context.executorID(), state));
  }

  /**
   * Gives a read's blocks, once it is admitted with the very list of outputs that they are from.
   *
   * <p>Spark can store a list after it has heard of a later epoch. Such a list is fetched again.
   */
  List<List<Block>> locateAdmitted(Read read) {
    int shuffle = read.dependency().shuffleId();
    if (!(SparkEnv.get().mapOutputTracker() instanceof MapOutputTrackerWorker tracker)) {
      var blocks = read.locate();
      awaitAdmission(read, null);
      return blocks;
    }
    var lists = tracker.mapStatuses();
    while (true) {
      MapStatus[] list = lists.get(shuffle).getOrElse(() -> null);
      var blocks = read.locate();
      if (list != null && lists.get(shuffle).contains(list)) {
        if (awaitAdmission(read, list)) {
          return blocks;
        }
        lists.remove(shuffle);
      }
    }
  }

  /**
   * One task asks for all, and again only once the executor has fetched the list of outputs anew.
   *
   * @return false if the list is outdated
   */
  private boolean awaitAdmission(Read read, MapStatus[] list) {
    TaskContext task = read.task();
    var request = new Admit(StageAttempt.of(task), read.dependency().shuffleId());
    var admitted = stages.computeIfAbsent(request.stage(), a -> new Membership()).admitted;
    long start = System.nanoTime();
    long waited = 0;
    while (true) {
      synchronized (admitted) {
        var known = admitted.get(request);
        Object answer;
        try {
          answer = list != null && known != null && known.get() == list ? true : ask(request);
        } catch (Unserved e) {
          throw new IllegalStateException(e.getMessage());
        }
        if (answer instanceof Declined declined) {
          throw new TaskKilledException(declined.reason());
        } else if (answer instanceof Missing) {
          Platform.throwException(
              new MetadataFetchFailedException(request.shuffle(), task.partitionId(), Read.DROPPED));
        } else if (answer != null) {
          read.metrics().incFetchWaitTime(waited);
          if (list != null && answer instanceof Admitted terms && hasAny(list, terms.superseded())) {
            return false;
          }
          admitted.put(request, new WeakReference<>(list));
          return true;
        }
        // With the lock, so that the driver is asked as often by many tasks as by one.
        Daemon.pause(Math.min(5 + waited / 10, POLL_MS_MAX));
        waited = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
      }
    }
  }

  private static boolean hasAny(MapStatus[] list, Set<Long> outputs) {
    return Arrays.stream(list).anyMatch(it -> it != null && outputs.contains(it.mapId()));
  }

  /** The executors that have this pack, once they have all had their chance. */
  Set<String> findPacks(Pack pack, TaskContext task) throws Unserved {
    var known = stages.computeIfAbsent(pack.stage(), a -> new Membership()).packed;
    // One task asks for all.
    synchronized (known) {
      for (long pause = 5; !known.containsKey(pack); pause = Math.min(pause + 5, POLL_MS_MAX)) {
        if (ask(new FindPacks(pack, task.numPartitions())) instanceof Packed packed) {
          known.put(pack, packed.executors());
        } else {
          Daemon.pause(pause);
        }
      }
      return known.get(pack);
    }
  }

  /** This executor's host, if it can receive. */
  int receiver(Slot slot) throws Unserved {
    return usable(own, context.executorID(), slot.avoided).host();
  }

  /** An executor's site, if its map outputs can be sent. */
  Site sender(String executor, Slot slot) throws Unserved {
    return usable(sites.get(executor), executor, slot.avoided);
  }

  private Site usable(Site site, String executor, Map<Integer, String> avoided) throws Unserved {
    String trouble;
    if (site == null) {
      trouble = "it has not reported a daemon";
    } else if (site.host() == null) {
      trouble = site.trouble();
    } else {
      trouble = avoided.getOrDefault(site.host(), whyShunned(site.host()));
      trouble = trouble != null ? trouble : links.whyCut(site.host());
    }
    if (trouble != null) {
      throw new Unserved("executor " + executor + ": " + trouble);
    }
    return site;
  }

  /** Null if the host is not shunned. */
  String whyShunned(int host) {
    return shunned.hosts().get(host);
  }

  /** Null unless the driver has found that the coflow is getting nowhere. */
  String whyStalled(Coflow coflow) {
    return shunned.stalled().get(coflow.id());
  }

  boolean isSettled(Coflow coflow) {
    return shunned.settled().contains(coflow.id());
  }

  /** Why an executor's outputs are lost, or null. It waits while that is in doubt. */
  String whyLost(String executor) {
    while (shunned.doubted().contains(executor) && !shunned.lost().containsKey(executor)) {
      Daemon.pause(DOUBT_POLL_MS);
    }
    return shunned.lost().get(executor);
  }

  Slot slot(Read read, long bytes) throws Unserved {
    // A read that could not use a coflow need not wait for one.
    usable(own, context.executorID(), Map.of());
    StageAttempt attempt = StageAttempt.of(read.task());
    Membership stage = stages.computeIfAbsent(attempt, a -> new Membership());
    synchronized (stage) {
      if (stage.failure == null
          && stage.answer instanceof Joined joined
          && Lookout.FAILED.equals(whyStalled(joined.coflow()))) {
        // No read was there to be refused. This one is not sent, so it must ask for the successor.
        stage.failure = new Failure(joined.coflow(), "", null, Lookout.FAILED);
      }
      if (stage.answer == null || stage.failure != null || stage.reads == Batch.READS_PER_JOINER) {
        join(stage, read.task(), read.dependency().shuffleId());
      }
      if (stage.answer instanceof Joined joined) {
        String stalled = whyStalled(joined.coflow());
        if (stalled != null) {
          throw new Unserved(stalled);
        } else if (!room.admits(stage.bytes + bytes)) {
          throw new Unserved("executor " + context.executorID() + ": it is short of disk space");
        }
        stage.bytes += bytes;
        int batch = Batch.firstNumber(joined.joiner(), stage.reads++);
        return new Slot(joined.coflow(), batch, joined.avoided());
      }
      throw new Unserved(((Declined) stage.answer).reason());
    }
  }

  /** A task takes about as long to load as its stage's coflow takes to open, so the two overlap. */
  @Override
  public void onTaskStart() {
    TaskContext task = TaskContext.get();
    room.noteStart(task);
    anchor.drop(task);
    var stage = new Membership();
    Site site = own;
    if (site != null
        && site.host() != null
        && stages.putIfAbsent(StageAttempt.of(task), stage) == null) {
      joiner.execute(() -> joinEarly(stage, task));
    }
  }

  private void joinEarly(Membership stage, TaskContext task) {
    synchronized (stage) {
      try {
        if (stage.answer == null) {
          join(stage, task, null);
        }
      } catch (Unserved e) {
        LOG.debug("The stage's first read will ask again: {}", e.getMessage());
      }
    }
  }

  private void join(Membership stage, TaskContext task, Integer shuffle) throws Unserved {
    var attempt = StageAttempt.of(task);
    stage.answer = ask(new Join(attempt, task.numPartitions(), shuffle, stage.failure, sitesSeen));
    stage.failure = null;
    stage.reads = 0;
    stage.bytes = 0;
    if (stage.answer instanceof Joined joined) {
      learn(joined);
    }
  }

  private synchronized void learn(Joined joined) {
    hear(joined.shunned());
    if (joined.sitesVersion() > sitesSeen) {
      joined.changedSites().forEach(site -> sites.put(site.executor(), site));
      sitesSeen = joined.sitesVersion();
    }
  }

  private Object ask(Serializable message) throws Unserved {
    try {
      return Wire.decode(context.ask(Wire.encode(message)));
    } catch (InterruptedException e) {
      Platform.throwException(e);
      throw new AssertionError(e);
    } catch (Exception e) {
      throw new Unserved("the driver's plugin did not answer (" + e + ")");
    }
  }

  /** The stage's next {@link #slot} is in another coflow, if it gets one at all. */
  void noteFailure(TaskContext task, Failure failure) {
    Membership stage = stages.computeIfAbsent(StageAttempt.of(task), a -> new Membership());
    synchronized (stage) {
      if (stage.answer == null
          || stage.answer instanceof Joined joined && joined.coflow().equals(failure.coflow())) {
        stage.failure = failure;
      }
    }
  }

  void reportFallback(TaskContext task, String reason) {
    LOG.info("Task {} is using stock shuffle: {}", task.taskAttemptId(), reason);
    tell(new FellBack(StageAttempt.of(task), context.executorID(), reason));
  }

  void tell(Serializable message) {
    try {
      context.send(Wire.encode(message));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Settings settings() {
    return settings;
  }

  Links links() {
    return links;
  }

  Daemon daemon() {
    return daemon;
  }

  @Override
  public void shutdown() {
    current = null;
    prober.shutdownNow();
    reassurer.shutdownNow();
    joiner.shutdownNow();
    trier.shutdownNow();
    measurer.shutdownNow();
    packer.stop();
    witness.stop();
    depositor.stop();
    daemon.close();
  }
}
