package tagflow.spark;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.commons.lang3.ObjectUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.util.TaskCompletionListener;
import tagflow.spark.Messages.Finding;
import tagflow.spark.Messages.Relayed;
import tagflow.spark.Read.Block;

/**
 * Reads blocks from deposits, wherever those are held. It gives what a pull of just those blocks
 * would: a flow for each band, without the maps and partitions that are not wanted.
 */
final class Copies implements Flows {
  /** Deposits that are asked for before their turn, so that remote ones arrive meanwhile. */
  private static final int READ_AHEAD = 8;

  private static final long RETRY_INTERVAL_MS = 500;

  final List<Batch.Flow> flows = new ArrayList<>();

  private final Router router;
  private final Map<Deposit, Bands> deposits = new LinkedHashMap<>();
  private final Deque<Bands> waiting;
  private Bands source;
  private Batch.Flow flow;
  private int band;
  private int mapsPassed;
  private Iterator<List<Block>> runs;

  /** Of the current map: its stored index entries, those to give, and the offset reached. */
  private LongBuffer offsets;

  private ByteBuffer entries;
  private long offset;

  private Iterator<Block> blocks;
  private long blockEnd;

  Copies(Router router, Map<Deposit, List<Block>> wanted) {
    this.router = router;
    wanted.forEach(
        (deposit, all) -> {
          var bands = new Bands(deposit, all);
          deposits.put(deposit, bands);
          Map<Integer, List<Block>> byBand = new TreeMap<>();
          Comparator<Block> byMap = Comparator.comparingLong(block -> block.id().mapId());
          for (Block block : all.stream().sorted(byMap.thenComparing(Block::partition)).toList()) {
            int number = deposit.bandOf(block.partition());
            byBand.computeIfAbsent(number, n -> new ArrayList<>()).add(block);
          }
          byBand.forEach(
              (number, some) -> {
                bands.expect(0, number, flows.size());
                flows.add(Batch.Flow.of(null, null, some));
              });
        });
    waiting = new ArrayDeque<>(deposits.values());
  }

  /** One block of an orphan, as it is stored. */
  static InputStream stored(Router router, Deposit orphan, Block block) {
    var copies = new Copies(router, Map.of(orphan, List.of(block)));
    router.read.task().addTaskCompletionListener((TaskCompletionListener) task -> copies.close());
    return new BulkInputStream() {
      @Override
      int readSome(byte[] into, int at, int count) throws IOException {
        try {
          if (copies.flow == null) {
            copies.read(copies.flows.get(copies.next()).indexBytes());
          }
          return copies.isBetweenMaps() ? -1 : copies.read(into, at, count);
        } catch (Unserved e) {
          copies.noteFailure(e);
          throw block.fail(e.getMessage(), e);
        }
      }

      @Override
      public void close() {
        copies.close();
      }
    };
  }

  private boolean isBetweenMaps() {
    return offset == blockEnd && !blocks.hasNext();
  }

  @Override
  public void askEarly() {
    waiting.stream().limit(READ_AHEAD).forEach(Bands::askEarly);
  }

  @Override
  public int next() throws Unserved {
    if (source != null) {
      source.skip(source.bytesLeft());
    }
    if (source == null || source.unstarted().isEmpty()) {
      askEarly();
      source = waiting.remove();
      source.begin();
    }
    int place = source.next();
    flow = flows.get(place);
    band = source.deposit.bandOf(flow.first());
    runs = flow.runs().iterator();
    mapsPassed = 0;
    offsets = LongBuffer.allocate(1);
    entries = ByteBuffer.allocate(0);
    blocks = Collections.emptyIterator();
    offset = blockEnd = 0;
    return place;
  }

  @Override
  public int read(byte[] into, int at, int count) throws Unserved {
    if (isBetweenMaps()) {
      startMap(runs.next());
    }
    if (entries.hasRemaining()) {
      int taken = Math.min(count, entries.remaining());
      entries.get(into, at, taken);
      return taken;
    }
    if (offset == blockEnd) {
      int partition = blocks.next().partition();
      source.skip(start(partition) - offset);
      offset = start(partition);
      blockEnd = start(partition + 1);
    }
    int read = source.read(into, at, (int) Math.min(count, blockEnd - offset));
    offset += read;
    if (Objects.equals(router.agent.host(), source.deposit.receiver(band))) {
      router.read.metrics().incLocalMergedBytesRead(read);
    } else {
      router.read.metrics().incRemoteMergedBytesRead(read);
    }
    return read;
  }

  private void startMap(List<Block> run) throws Unserved {
    Deposit deposit = source.deposit;
    int width = deposit.firstPartition(band + 1) - deposit.firstPartition(band);
    do {
      source.skip(offsets.get(offsets.limit() - 1) - offset);
      offsets = ByteBuffer.wrap(source.read(Long.BYTES * (width + 1))).asLongBuffer();
      offset = blockEnd = offsets.get(0);
    } while (deposit.maps()[mapsPassed++] != run.get(0).id().mapId());
    long[] given = new long[flow.end() - flow.first() + 1];
    for (Block block : run) {
      int partition = block.partition();
      given[partition - flow.first() + 1] = start(partition + 1) - start(partition);
    }
    for (int i = 1; i < given.length; i++) {
      given[i] += given[i - 1];
    }
    entries = ByteBuffer.allocate(flow.indexBytes());
    entries.asLongBuffer().put(given);
    blocks = run.iterator();
  }

  private long start(int partition) {
    return offsets.get(partition - source.deposit.firstPartition(band));
  }

  @Override
  public void noteUndecodable(Block block) {
    for (Deposit deposit : deposits.keySet()) {
      if (Arrays.binarySearch(deposit.maps(), block.id().mapId()) >= 0) {
        report(deposit, Finding.CORRUPT, block.id() + " is corrupt");
      }
    }
  }

  /** A deposit that is damaged would be so again, however often it was read. */
  void noteFailure(Unserved cause) {
    if (cause.code.equals(Unserved.DAMAGED)) {
      report(source.deposit, Finding.CORRUPT, cause.getMessage());
    }
  }

  private void report(Deposit deposit, Finding finding, String reason) {
    router.agent.reportUnreadable(router.read.task(), deposit, finding, reason);
  }

  @Override
  public void close() {
    deposits.values().forEach(Bands::close);
  }

  /**
   * One deposit's flows. While its sources are in reach, trouble sends the read to them. A last
   * copy is asked of this host's daemon and of others by turns, until the driver withdraws it. Only
   * then can there be a fetch failure.
   */
  private final class Bands extends SavedFlows {
    final Deposit deposit;
    private final List<Block> wanted;
    private Duration patience = super.patience();
    private boolean isRelayed;

    /** Why this host's daemon last failed, or null. */
    private String ownTrouble;

    Bands(Deposit deposit, List<Block> wanted) {
      super(Copies.this.router, deposit.coflow(), true);
      this.deposit = deposit;
      this.wanted = wanted;
    }

    /** Its turn has come. It need not find out what an earlier read has just found. */
    void begin() {
      isRelayed = router.agent.links().needsHelp() && isLastCopy();
      if (isRelayed) {
        close();
      }
    }

    @Override
    Unserved hopeless() {
      return overdue();
    }

    @Override
    Duration patience() {
      return patience;
    }

    @Override
    Detour detour() {
      return isRelayed ? this::relay : null;
    }

    private InputStream relay(String suffix, Object flows) throws Unserved {
      int holder = deposit.receiver(deposit.bandOf(wanted.get(0).partition()));
      String reader = SparkEnv.get().executorId();
      var read = new Relayed(UUID.randomUUID(), reader, null, coflow, suffix, flows, holder);
      InputStream body = Relay.open(read, each -> router.agent.askForHelp(each, patience));
      if (ownTrouble != null) {
        router.agent.links().noteHelped(ownTrouble);
      }
      return body;
    }

    @Override
    void onUnserved(Unserved cause, long sinceNanos) throws Unserved {
      Duration waited = Duration.ofNanos(System.nanoTime() - sinceNanos);
      Duration limit = router.agent.settings().lastCopyWait();
      boolean isOverdue = waited.compareTo(limit) > 0;
      if (isRelayed && cause.isLoss()) {
        report(deposit, Finding.LOST, cause.getMessage());
      } else if (isRelayed) {
        report(deposit, isOverdue ? Finding.OVERDUE : Finding.UNREACHED, cause.getMessage());
      }
      if (!isLastCopy()) {
        throw cause;
      } else if (!isRelayed) {
        ownTrouble = cause.getMessage();
      } else if (Daemon.passed(sinceNanos, limit.multipliedBy(2))) {
        throw new IllegalStateException(
            "Tagflow holds a kept map, but no daemon gives it: " + cause.getMessage());
      } else {
        Daemon.pause(RETRY_INTERVAL_MS);
      }
      isRelayed = !isRelayed;
      // A large flow, or one that waits for its turn, needs a longer attempt.
      patience = ObjectUtils.max(patience, waited.dividedBy(3));
    }

    private boolean isLastCopy() {
      Whereabouts whereabouts = router.whereabouts();
      return wanted.stream().anyMatch(block -> deposit.equals(router.lastCopy(block, whereabouts)));
    }
  }
}
