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
import org.apache.spark.util.TaskCompletionListener;
import tagflow.spark.Read.Block;

/**
 * Reads blocks from deposits, wherever those are held. It gives what a pull of just those blocks
 * would: a flow for each band, without the maps and partitions that are not wanted.
 */
final class Copies implements Flows {
  /** Deposits that are asked for before their turn, so that remote ones arrive meanwhile. */
  private static final int READ_AHEAD = 8;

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
          var bands = new Bands(deposit, all.get(0));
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
  public int next() throws Unserved {
    if (source != null) {
      source.skip(source.bytesLeft());
    }
    if (source == null || source.unstarted().isEmpty()) {
      waiting.stream().limit(READ_AHEAD).forEach(Bands::askEarly);
      source = waiting.remove();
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
        router.agent.reportUnreadable(router.read.task(), deposit, block.id() + " is corrupt");
      }
    }
  }

  @Override
  public void close() {
    deposits.values().forEach(Bands::close);
  }

  /**
   * One deposit's flows. While its sources are in reach, trouble sends the read to them. An orphan
   * is the last copy, so it is waited for as long as stock shuffle waits for a host.
   */
  private final class Bands extends SavedFlows {
    final Deposit deposit;
    private final Block blamed;

    Bands(Deposit deposit, Block blamed) {
      super(Copies.this.router, deposit.coflow(), true);
      this.deposit = deposit;
      this.blamed = blamed;
    }

    @Override
    Unserved hopeless() {
      return overdue();
    }

    @Override
    Duration patience() {
      return isLastCopy() ? router.agent.settings().lastCopyWait() : super.patience();
    }

    @Override
    void onUnserved(Unserved cause, long sinceNanos) throws Unserved {
      if (!isLastCopy()) {
        throw cause;
      } else if (cause.isLoss()
          || !router.agent.daemon().hasEverAnswered()
          || Daemon.passed(sinceNanos, patience())) {
        router.agent.reportUnreadable(router.read.task(), deposit, cause.getMessage());
        throw blamed.fail("no copy of a kept map can be read: " + cause.getMessage(), null);
      }
    }

    private boolean isLastCopy() {
      return router.whereabouts().isOrphan(deposit);
    }
  }
}
