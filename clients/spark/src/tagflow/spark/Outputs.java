package tagflow.spark;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.SparkEnv;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.storage.BlockManagerId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Function1;

/**
 * On the driver: Spark's list of a shuffle's map outputs, and the deposits that they are in.
 *
 * <p>It differs from Spark's own in two ways. Where Spark would drop an output because its files are
 * out of reach, a kept one is spared, and stays listed until its deposit is lost. A rollback still
 * drops them all. And there is one way onto the list, which is {@link #enter}.
 */
final class Outputs extends StatusBase {
  private static final Logger LOG = LoggerFactory.getLogger(Outputs.class);

  /** How often a daemon may fail to send an output's files. The last time, it goes alone. */
  private static final int REFUSALS_MAX = 4;

  /** One attempt of a map, which Spark lists or has listed. */
  private static final class Output {
    final int index;
    final MapStatus status;
    final long bytes;

    /** Where its files have been. Running tasks still look there after they have migrated. */
    final List<BlockManagerId> places = new ArrayList<>(1);

    Holding holding;
    boolean isSpared;
    int refusals;

    Output(int index, MapStatus status, int partitions) {
      this.index = index;
      this.status = status;
      places.add(status.location());
      bytes = IntStream.range(0, partitions).mapToLong(status::getSizeForBlock).sum();
    }

    String executor() {
      return places.get(places.size() - 1).executorId();
    }

    /** An empty output has no block to lose. */
    boolean isKept() {
      return bytes == 0 || holding != null && holding.state != State.UNDER_WAY;
    }
  }

  /** An orphan's sources are out of reach. */
  private enum State {
    UNDER_WAY,
    COMPLETE,
    ORPHAN
  }

  private static final class Holding {
    final Deposit deposit;
    final List<Output> outputs;

    /** The hosts that have its flows, as last seen. The daemons can move them too. */
    Set<Integer> receivers;

    State state = State.UNDER_WAY;

    /** The executors that readers have been told to go without. */
    final Set<String> lostSources = new HashSet<>();

    /** Whether the daemons' answer to the latest question was that every copy is whole. */
    boolean isSound = true;

    /** It is to make room, as soon as its sources are sure to stay. */
    boolean isUnwanted;

    Holding(Deposit deposit, List<Output> outputs) {
      this.deposit = deposit;
      this.outputs = outputs;
      receivers = deposit.receivers();
    }
  }

  interface Maker {
    Deposit make(long[] maps, long bytes);
  }

  final Ledger ledger;
  final Origin origin;
  final History history;

  /** The history's {@code outdatedBefore} when the listed outputs were last checked. */
  private long checkedBefore;

  private final Consumer<Deposit> release;
  private final Map<Long, Output> byMap = new HashMap<>();
  private final Map<Deposit, Holding> holdings = new HashMap<>();
  private final Set<Holding> underWay = new HashSet<>();

  /** By executor, the outputs that wait for a deposit. */
  private final Map<String, Deque<Output>> backlogs = new HashMap<>();

  private final Map<String, Long> backlogBytes = new HashMap<>();
  private final LongSummaryStatistics mapMillis = new LongSummaryStatistics();
  private long bytesMade;
  private long bytesDeposited;
  private boolean hasChanged;
  private volatile boolean holdsReaders;

  Outputs(ShuffleStatus like, Ledger ledger, History history, Consumer<Deposit> release) {
    super(like);
    this.ledger = ledger;
    this.history = history;
    origin = history.origin;
    this.release = release;
  }

  /** Zero if keeping is off: the tracker then gives a status no place for each partition. */
  int partitions() {
    return mergeStatuses().length;
  }

  /** A task has ended, perhaps a straggler of an earlier attempt of the stage. */
  @Override
  synchronized void offer(int index, MapStatus status, Runnable list) {
    if (Scheduler.isAwaitedByPlan(ledger.shuffle)) {
      history.attempts.notePlan();
    }
    if (enter(index, status, list) && partitions() > 0) {
      var output = new Output(index, status, partitions());
      byMap.put(status.mapId(), output);
      bytesMade += output.bytes;
      enqueue(output);
    }
    // Also if it was refused: the map must not run again when that executor goes.
    hasChanged = true;
    neverRerunKept(IntStream.of(index));
  }

  /**
   * <b>An output is listed only in an empty place, and only if it is not outdated</b>, by a
   * rollback or by a change of its input.
   *
   * <p>So none replaces another. Executors keep their copy of the list until Spark's epoch passes,
   * which it does for each output that is dropped. Spark finds a place that stays empty at the end
   * of the stage, and runs its map again.
   */
  private boolean enter(int index, MapStatus status, Runnable list) {
    dropOutdated();
    boolean isOutdated = status.mapId() < checkedBefore;
    if (isOutdated || listed(index) != null) {
      String reason = isOutdated ? "it is outdated" : "another attempt's is";
      LOG.info("Output {} of shuffle {} is not listed: {}", status.mapId(), ledger.shuffle, reason);
      return false;
    }
    // First, so that no reader of the output is admitted by an older judgement.
    boolean isLast = numAvailableMapOutputs() + 1 == mapStatuses().length;
    history.attempts.noteListed(index, status.mapId(), Scheduler.nextTask(), isLast);
    list.run();
    return true;
  }

  /** No output is listed beside one that was made from another version of its input. */
  private void dropOutdated() {
    long outdatedBefore = history.outdatedBefore();
    if (outdatedBefore > checkedBefore) {
      checkedBefore = outdatedBefore;
      MapStatus[] maps = withMapStatuses(MapStatus[]::clone);
      for (int index = 0; index < maps.length; index++) {
        if (maps[index] != null && maps[index].mapId() < outdatedBefore) {
          drop(index, maps[index]);
          passEpoch();
        }
      }
    }
  }

  private static void passEpoch() {
    ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker()).incrementEpoch();
  }

  /** The same test spares an output, and lets its executor go. */
  private void neverRerunKept(IntStream indexes) {
    int[] kept = indexes.filter(index -> isKept(listed(index))).toArray();
    if (kept.length > 0) {
      Scheduler.neverResubmit(ledger.shuffle, kept);
    }
  }

  private boolean isKept(MapStatus status) {
    Output output = status == null ? null : byMap.get(status.mapId());
    return output != null && output.isKept();
  }

  private MapStatus listed(int index) {
    return withMapStatuses(maps -> maps[index]);
  }

  private void enqueue(Output output) {
    boolean isWanted = output.bytes > 0 && output.refusals < REFUSALS_MAX;
    if (isWanted && output.holding == null && isListed(output)) {
      backlogs.computeIfAbsent(output.executor(), e -> new ArrayDeque<>()).add(output);
      backlogBytes.merge(output.executor(), output.bytes, Long::sum);
      holdsReaders = !origin.isRepeatable();
    }
  }

  /** Whether a map that could give other rows next time is not kept yet, and soon can be. */
  boolean holdsReaders() {
    return holdsReaders;
  }

  /** Returns the executors whose unkept maps the readers have just stopped waiting for. */
  synchronized Set<String> reviewHold(Predicate<String> canDeposit) {
    if (origin.isRepeatable()) {
      return Set.of();
    }
    Set<String> unkept = new HashSet<>(backlogBytes.keySet());
    for (Holding holding : underWay) {
      holding.outputs.stream().filter(this::isListed).forEach(it -> unkept.add(it.executor()));
    }
    boolean held = holdsReaders;
    holdsReaders = unkept.stream().anyMatch(canDeposit);
    return held && !holdsReaders ? unkept : Set.of();
  }

  boolean lacksMapThatMayChange() {
    boolean lacksMap = numAvailableMapOutputs() < mapStatuses().length;
    return lacksMap && partitions() > 0 && !origin.isRepeatable();
  }

  /** Decommissioning has moved an output's files. Spark would list it again if it was dropped. */
  @Override
  public synchronized void updateMapOutput(long map, BlockManagerId address) {
    Runnable move = () -> super.updateMapOutput(map, address);
    int dropped = indexOfDropped(map);
    if (dropped < 0) {
      move.run();
    } else if (!enter(dropped, mapStatusesDeleted()[dropped], move)) {
      return;
    }
    Output output = byMap.get(map);
    if (output != null && output.status.location().equals(address)) {
      output.places.add(address);
      output.isSpared = false;
      hasChanged = true;
      enqueue(output);
    }
  }

  /** Negative unless Spark remembers it as the last to be dropped from some place. */
  private int indexOfDropped(long map) {
    MapStatus[] dropped = mapStatusesDeleted();
    for (int index = 0; index < dropped.length; index++) {
      if (dropped[index] != null && dropped[index].mapId() == map) {
        return index;
      }
    }
    return -1;
  }

  /** A rollback, as of a barrier stage. No straggler or migration may undo a part of it. */
  @Override
  public synchronized void removeOutputsByFilter(Function1<BlockManagerId, Object> isRemoved) {
    history.outdateBefore(Scheduler.nextTask());
    super.removeOutputsByFilter(isRemoved);
  }

  private boolean isListed(Output output) {
    return listed(output.index) == output.status;
  }

  /** Spark calls this only for a fetch failure. */
  @Override
  public synchronized void removeMapOutput(int index, BlockManagerId address) {
    MapStatus status = listed(index);
    if (status != null && status.location().equals(address)) {
      Output output = byMap.get(status.mapId());
      if (output != null && output.holding != null && output.holding.state == State.COMPLETE) {
        Scheduler.forgiveReaders(ledger.shuffle);
      }
      lose(index, status);
    }
  }

  @Override
  public void removeOutputsOnHost(String host) {
    lose(address -> address.host().equals(host));
  }

  @Override
  public void removeOutputsOnExecutor(String executor) {
    lose(address -> address.executorId().equals(executor));
  }

  private synchronized void lose(Predicate<BlockManagerId> isLost) {
    MapStatus[] maps = withMapStatuses(MapStatus[]::clone);
    for (int index = 0; index < maps.length; index++) {
      if (maps[index] != null && isLost.test(maps[index].location())) {
        lose(index, maps[index]);
      }
    }
    orphanFrom(isLost);
  }

  /** Sends readers to the complete deposits of these executors. It drops no output. */
  synchronized void orphanFrom(Predicate<BlockManagerId> isLost) {
    for (Holding holding : holdings.values()) {
      var places = holding.outputs.stream().flatMap(output -> output.places.stream());
      places.filter(isLost).forEach(place -> orphan(holding, place));
    }
  }

  private void lose(int index, MapStatus status) {
    Output output = byMap.get(status.mapId());
    if (output == null || !output.isKept()) {
      drop(index, status);
    } else if (output.holding != null) {
      output.isSpared = true;
      orphan(output.holding, status.location());
    }
  }

  private void orphan(Holding holding, BlockManagerId source) {
    if (holding.state != State.UNDER_WAY && holding.lostSources.add(source.executorId())) {
      holding.state = State.ORPHAN;
      ledger.add(new Ledger.Orphaned(holding.deposit.coflow(), source.executorId()));
    }
  }

  private void drop(int index, MapStatus status) {
    super.removeMapOutput(index, status.location());
    ledger.add(new Ledger.Dropped(status.mapId(), status.location().executorId()));
    hasChanged = true;
  }

  /** By executor. */
  synchronized Map<String, Long> bytesWaiting() {
    return Map.copyOf(backlogBytes);
  }

  /** Puts an executor's oldest waiting outputs in a deposit. Null if none is still listed. */
  synchronized Deposit begin(String executor, int mapsMax, long bytesWanted, Maker maker) {
    Deque<Output> backlog = backlogs.getOrDefault(executor, new ArrayDeque<>());
    Set<Output> taken = new LinkedHashSet<>();
    long bytes = 0;
    while (!backlog.isEmpty() && taken.size() < mapsMax && bytes < bytesWanted) {
      if (backlog.element().refusals == REFUSALS_MAX - 1) {
        if (!taken.isEmpty()) {
          break;
        }
        mapsMax = 1;
      }
      Output output = backlog.remove();
      backlogBytes.merge(executor, -output.bytes, Long::sum);
      // One that has migrated is in more than one backlog.
      boolean waitsHere = output.holding == null && output.executor().equals(executor);
      if (waitsHere && isListed(output) && taken.add(output)) {
        bytes += output.bytes;
      }
    }
    backlogBytes.remove(executor, 0L);
    if (taken.isEmpty()) {
      return null;
    }
    long[] maps = taken.stream().mapToLong(output -> output.status.mapId()).sorted().toArray();
    var holding = new Holding(maker.make(maps, bytes), List.copyOf(taken));
    taken.forEach(output -> output.holding = holding);
    holdings.put(holding.deposit, holding);
    underWay.add(holding);
    bytesDeposited += bytes * holding.deposit.copies();
    return holding.deposit;
  }

  synchronized void complete(Deposit deposit) {
    Holding holding = holdings.get(deposit);
    if (holding != null) {
      holding.state = State.COMPLETE;
      underWay.remove(holding);
      neverRerunKept(holding.outputs.stream().mapToInt(output -> output.index));
      ledger.add(new Ledger.Kept(deposit));
      hasChanged = true;
    }
  }

  /**
   * Releases a deposit, and drops the outputs that it had spared. The others wait for another.
   *
   * @return false if it had gone already
   */
  synchronized boolean abandon(Deposit deposit) {
    Holding holding = holdings.remove(deposit);
    if (holding == null) {
      return false;
    }
    underWay.remove(holding);
    for (Output output : holding.outputs) {
      output.holding = null;
      if (output.isSpared && isListed(output)) {
        drop(output.index, output.status);
      } else {
        enqueue(output);
      }
    }
    if (holding.state == State.ORPHAN) {
      passEpoch();
    }
    ledger.add(new Ledger.Withdrawn(deposit.coflow()));
    bytesDeposited -= deposit.bytes() * deposit.copies();
    hasChanged = true;
    release.accept(deposit);
    return true;
  }

  synchronized void noteRefused(Deposit deposit) {
    Holding holding = holdings.get(deposit);
    if (holding != null) {
      holding.outputs.forEach(output -> output.refusals++);
    }
  }

  synchronized void noteSound(Deposit deposit, boolean isSound) {
    Holding holding = holdings.get(deposit);
    if (holding != null) {
      holding.isSound = isSound;
      hasChanged = true;
    }
  }

  synchronized void noteUnwanted(Deposit deposit) {
    Holding holding = holdings.get(deposit);
    if (holding != null) {
      holding.isUnwanted = true;
      hasChanged = true;
    }
  }

  /** The unwanted deposits, each with the executors that have its sources. */
  synchronized Map<Deposit, List<String>> unwanted() {
    Map<Deposit, List<String>> sources = new HashMap<>();
    for (Deposit deposit : select(holding -> holding.isUnwanted)) {
      var outputs = holdings.get(deposit).outputs.stream();
      sources.put(deposit, outputs.map(Output::executor).distinct().toList());
    }
    return sources;
  }

  /** Releases those of the {@link #unwanted} that are no last copies, nor about to be. */
  void shed(Map<Deposit, List<String>> unwanted, Predicate<String> isLosingFiles) {
    unwanted.forEach((each, sources) -> shed(each, sources.stream().noneMatch(isLosingFiles)));
  }

  private synchronized void shed(Deposit deposit, boolean sourcesStay) {
    Holding holding = holdings.get(deposit);
    if (holding != null && holding.state == State.COMPLETE && sourcesStay) {
      abandon(deposit);
    } else if (holding != null) {
      holding.isUnwanted = false;
      hasChanged = true;
    }
  }

  synchronized void noteHolders(Deposit deposit, Set<Integer> hosts) {
    Holding holding = holdings.get(deposit);
    if (holding != null) {
      holding.receivers = hosts;
    }
  }

  synchronized List<Deposit> deposits() {
    return select(holding -> holding.state != State.UNDER_WAY);
  }

  synchronized List<Deposit> orphans() {
    return select(holding -> holding.state == State.ORPHAN);
  }

  /** Those that have flows on a host, and whose sources are in reach. */
  synchronized List<Deposit> spareOn(int host) {
    return select(holding -> holding.state == State.COMPLETE && holding.receivers.contains(host));
  }

  synchronized List<Deposit> orphansOn(int host) {
    return select(holding -> holding.state == State.ORPHAN && holding.receivers.contains(host));
  }

  /** Those whose one copy of some flows has been moved to the host of their sources. */
  synchronized List<Deposit> backHome() {
    return select(
        holding ->
            holding.state == State.COMPLETE
                && holding.deposit.copies() == 1
                && holding.receivers.contains(holding.deposit.sender()));
  }

  /** Those whose maps have all been rolled back or run again. */
  synchronized List<Deposit> unlisted() {
    return select(holding -> holding.outputs.stream().noneMatch(this::isListed));
  }

  private List<Deposit> select(Predicate<Holding> test) {
    return holdings.values().stream().filter(test).map(holding -> holding.deposit).toList();
  }

  /** The executors with a listed output that is not kept, or whose deposit is in doubt. */
  synchronized Set<String> executorsNeeded() {
    var unsafe = new HashSet<>(backHome());
    unsafe.addAll(select(holding -> !holding.isSound || holding.isUnwanted));
    Set<String> needed = new HashSet<>();
    for (MapStatus status : withMapStatuses(MapStatus[]::clone)) {
      Output output = status == null ? null : byMap.get(status.mapId());
      boolean isSafe =
          output != null
              && output.isKept()
              && (output.holding == null || !unsafe.contains(output.holding.deposit));
      if (status != null && !isSafe) {
        needed.add(status.location().executorId());
      }
    }
    return needed;
  }

  /** Whether outputs have come, gone or been kept since the last call. */
  synchronized boolean takeChange() {
    boolean had = hasChanged;
    hasChanged = false;
    return had;
  }

  /** Of the whole shuffle, if the maps to come are like those so far. */
  synchronized long bytesExpected() {
    return bytesMade / Math.max(1, byMap.size()) * mapStatuses().length;
  }

  synchronized void noteTime(long millis) {
    mapMillis.accept(millis);
  }

  /** How long its maps take to make so many bytes. */
  synchronized double secondsToMake(long bytes) {
    return mapMillis.getAverage() / 1000 * byMap.size() * bytes / Math.max(1, bytesMade);
  }

  /** With every copy. */
  synchronized long bytesDeposited() {
    return bytesDeposited;
  }

  /** Whether at least half of the deposited bytes went to these owners. */
  synchronized boolean isMostlyWith(List<Integer> owners) {
    var signed =
        holdings.keySet().stream()
            .mapToLong(each -> each.owners().equals(owners) ? each.bytes() : -each.bytes());
    return !holdings.isEmpty() && signed.sum() >= 0;
  }

  synchronized void close() {
    holdings.keySet().forEach(release);
    holdings.clear();
    underWay.clear();
    backlogs.clear();
    backlogBytes.clear();
    ledger.alertReaders();
  }
}
