package tagflow.spark;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.util.TaskCompletionListener;
import tagflow.spark.Read.Block;

/**
 * Cuts a batch's flows into decoded blocks. If Tagflow stops serving them, even inside a block,
 * stock shuffle fetches exactly the bytes that are left.
 */
final class BatchBlocks implements Iterator<InputStream> {
  private static final int BUFFER_BYTES = 64 << 10;

  private record Part(Block block, long length) {}

  private final Batch batch;
  private final Read read;
  private final ExecutorAgent agent;
  private final SavedFlows saved;
  private final boolean joinsBlocks;

  /** Every block not yet handed out is in one of these three. */
  private final List<Batch.Flow> flows;

  private final Deque<List<Block>> maps = new ArrayDeque<>();
  private final Deque<Part> parts = new ArrayDeque<>();

  private int flowsStarted;
  private Batch.Flow flow;
  private Stored current;
  private long waitedNanos;

  /** Null until Tagflow has stopped serving this read. */
  private Iterator<InputStream> stock;

  BatchBlocks(Batch batch, Read read, ExecutorAgent agent) {
    this.batch = batch;
    this.read = read;
    this.agent = agent;
    saved = new SavedFlows(agent.daemon(), batch);
    joinsBlocks = read.joinsBlocks();
    flows = new ArrayList<>(batch.flows());
    read.task().addTaskCompletionListener((TaskCompletionListener) task -> saved.close());
  }

  @Override
  public boolean hasNext() {
    if (stock == null) {
      try {
        return advance();
      } catch (Unserved e) {
        fallBack(e);
      }
    }
    return stock.hasNext();
  }

  @Override
  public InputStream next() {
    hasNext();
    if (stock != null) {
      return stock.next();
    }
    Deque<Part> taken = new ArrayDeque<>();
    do {
      taken.add(parts.remove());
    } while (joinsBlocks && !parts.isEmpty());
    read.metrics().incRemoteBlocksFetched(taken.size());
    current = new Stored(taken);
    return new Decoded(taken.element().block(), current);
  }

  /** Moves to the start of the next block, if there is one. */
  private boolean advance() throws Unserved {
    if (current != null) {
      // A decoder need not read its trailer.
      current.skipRest();
      current = null;
    }
    if (parts.isEmpty() && maps.isEmpty()) {
      if (flowsStarted == flows.size()) {
        return false;
      }
      long start = System.nanoTime();
      flow = flows.set(saved.next(), null);
      flowsStarted++;
      countWait(start);
      maps.addAll(flow.byMap());
    }
    if (parts.isEmpty()) {
      parts.addAll(measure(maps.element()));
      maps.remove();
    }
    return true;
  }

  /** Reads the index entries that come before a map's blocks. */
  private List<Part> measure(List<Block> blocks) throws Unserved {
    byte[] entries = new byte[Long.BYTES * (flow.end() - flow.first() + 1)];
    for (int filled = 0; filled < entries.length; ) {
      filled += saved.read(entries, filled, entries.length - filled);
    }
    LongBuffer offsets = ByteBuffer.wrap(entries).asLongBuffer();
    List<Part> measured = new ArrayList<>();
    long unclaimed = offsets.get(offsets.limit() - 1) - offsets.get(0);
    for (Block block : blocks) {
      int entry = block.id().reduceId() - flow.first();
      measured.add(new Part(block, offsets.get(entry + 1) - offsets.get(entry)));
      unclaimed -= offsets.get(entry + 1) - offsets.get(entry);
    }
    if (unclaimed != 0 || measured.stream().anyMatch(part -> part.length <= 0)) {
      throw new Unserved("the index of " + blocks.get(0).id() + " disagrees with its map status");
    }
    return measured;
  }

  private void countWait(long sinceNanos) {
    waitedNanos += System.nanoTime() - sinceNanos;
    long millis = TimeUnit.NANOSECONDS.toMillis(waitedNanos);
    if (millis > 0) {
      read.metrics().incFetchWaitTime(millis);
      read.metrics().incRemoteReqsDuration(millis);
      waitedNanos -= TimeUnit.MILLISECONDS.toNanos(millis);
    }
  }

  private void fallBack(Unserved cause) {
    saved.close();
    agent.noteFailure(read.task(), batch.coflow(), cause);
    agent.reportFallback(read.task(), cause.getMessage());
    List<Block> left = new ArrayList<>();
    parts.forEach(part -> left.add(part.block()));
    maps.forEach(left::addAll);
    for (Batch.Flow unstarted : flows) {
      if (unstarted != null) {
        unstarted.byMap().forEach(left::addAll);
      }
    }
    stock = read.fetch(left);
  }

  /**
   * Adjacent blocks as they are stored. It never ends early or throws an {@code IOException}: a
   * deserializer would take the first for the end of the records.
   */
  private final class Stored extends BulkInputStream {
    private final Deque<Part> unread;
    private long position;
    private InputStream fetched;

    Stored(Deque<Part> unread) {
      this.unread = unread;
    }

    @Override
    int readSome(byte[] into, int offset, int length) {
      if (unread.isEmpty()) {
        return -1;
      }
      if (stock == null) {
        try {
          return readSaved(into, offset, length);
        } catch (Unserved e) {
          fallBack(e);
        }
      }
      try {
        return readFetched(into, offset, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private int readSaved(byte[] into, int offset, int length) throws Unserved {
      long start = System.nanoTime();
      int count = saved.read(into, offset, limit(length));
      countWait(start);
      read.metrics().incRemoteBytesRead(count);
      read.metrics().incRemoteBytesReadToDisk(count);
      return consume(count);
    }

    private int readFetched(byte[] into, int offset, int length) throws IOException {
      if (fetched == null) {
        fetched = read.fetchStored(unread.element().block());
        fetched.skipNBytes(position);
      }
      int count = fetched.read(into, offset, limit(length));
      if (count < 0) {
        throw new IOException(unread.element().block().id() + " is shorter than its index says");
      }
      if (position + count == unread.element().length()) {
        fetched.close();
        fetched = null;
      }
      return consume(count);
    }

    private int limit(int length) {
      return (int) Math.min(length, unread.element().length() - position);
    }

    private int consume(int count) {
      position += count;
      if (position == unread.element().length()) {
        unread.remove();
        position = 0;
      }
      return count;
    }

    void skipRest() throws Unserved {
      while (!unread.isEmpty()) {
        byte[] scrap = new byte[limit(BUFFER_BYTES)];
        readSaved(scrap, 0, scrap.length);
      }
    }
  }

  /**
   * Tagflow checks bytes from the sender's file to here, so a block that cannot be decoded is
   * corrupt at its source. As under stock shuffle, that is a fetch failure, and the map runs again.
   */
  private final class Decoded extends BulkInputStream {
    private final Block block;
    private final InputStream stored;
    private InputStream decoder;

    Decoded(Block block, InputStream stored) {
      this.block = block;
      this.stored = stored;
    }

    @Override
    int readSome(byte[] into, int offset, int length) {
      try {
        if (decoder == null) {
          decoder = read.decode(block.id(), stored);
        }
        return decoder.read(into, offset, length);
      } catch (IOException e) {
        var id = block.id();
        Platform.throwException(
            new FetchFailedException(
                block.address(), id.shuffleId(), id.mapId(), block.mapIndex(), id.reduceId(), e));
        throw new AssertionError(e);
      }
    }

    @Override
    public void close() throws IOException {
      if (decoder != null) {
        decoder.close();
      }
    }
  }
}
