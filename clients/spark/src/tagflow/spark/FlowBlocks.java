package tagflow.spark;

import java.io.DataInputStream;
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
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;
import tagflow.spark.Read.Block;

/**
 * Cuts flows into decoded blocks. If their bytes stop coming, even inside a block, exactly those
 * that are left come another way.
 */
final class FlowBlocks implements Iterator<InputStream> {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Fetches, decoded, the blocks that were not reached. Each list is one executor's. */
  interface Rescue {
    Iterator<InputStream> fetch(Unserved cause, List<List<Block>> left);
  }

  private record Part(Block block, long length) {}

  /**
   * The task keeps its listeners to its end, and may make any number of reads. So this lets go of
   * the flows, which list every block, as soon as the read is done with them.
   */
  private static final class Closer implements TaskCompletionListener {
    private Flows open;

    Closer(Flows open) {
      this.open = open;
    }

    synchronized void close() {
      if (open != null) {
        open.close();
        open = null;
      }
    }

    @Override
    public void onTaskCompletion(TaskContext task) {
      close();
    }
  }

  private final Flows bytes;
  private final Closer closer;
  private final boolean remote;
  private final Router router;
  private final Read read;
  private final Rescue rescue;

  /** Every block not yet handed out is in one of these three. */
  private final List<Batch.Flow> flows;

  private final Deque<List<Block>> runs = new ArrayDeque<>();
  private final Deque<Part> parts = new ArrayDeque<>();

  private int flowsStarted;
  private Batch.Flow flow;
  private final boolean joinsMaps;
  private final boolean joinsPartitions;
  private Stored current;

  /** What has been handed out of a block that is partly read. */
  private final Prefix handedOut = new Prefix();

  /** Null until the flows have failed. */
  private Iterator<InputStream> rescued;

  FlowBlocks(List<Batch.Flow> flows, Flows bytes, boolean remote, Router router, Rescue rescue) {
    this.flows = new ArrayList<>(flows);
    this.bytes = bytes;
    this.remote = remote;
    this.router = router;
    read = router.read;
    this.rescue = rescue;
    joinsMaps = read.joinsMaps();
    joinsPartitions = joinsMaps && read.joinsPartitions();
    closer = new Closer(bytes);
    read.task().addTaskCompletionListener(closer);
  }

  @Override
  public boolean hasNext() {
    if (rescued == null) {
      try {
        return advance();
      } catch (Unserved e) {
        fallBack(e);
      }
    }
    return rescued.hasNext();
  }

  @Override
  public InputStream next() {
    hasNext();
    if (rescued != null) {
      return rescued.next();
    }
    boolean joins = flow.pack() == null ? joinsPartitions : joinsMaps;
    Deque<Part> taken = new ArrayDeque<>();
    do {
      taken.add(parts.remove());
    } while (joins && !parts.isEmpty());
    if (remote) {
      read.metrics().incRemoteBlocksFetched(taken.size());
    } else {
      read.metrics().incLocalBlocksFetched(taken.size());
    }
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
    if (parts.isEmpty() && runs.isEmpty()) {
      if (flowsStarted == flows.size()) {
        closer.close();
        return false;
      }
      flow = flows.set(bytes.next(), null);
      flowsStarted++;
      runs.addAll(flow.runs());
      if (flow.pack() != null) {
        // A pack's headers say all that its index does.
        bytes.read(flow.indexBytes());
      }
    }
    if (parts.isEmpty()) {
      List<Block> run = runs.element();
      long[] lengths = flow.pack() == null ? measureByIndex(run) : measureByHeader(run);
      if (lengths == null) {
        int shuffle = read.dependency().shuffleId();
        throw Unserved.damaged(
            "the files of shuffle " + shuffle + " disagree with its map statuses");
      }
      for (int i = 0; i < lengths.length; i++) {
        parts.add(new Part(run.get(i), lengths[i]));
      }
      runs.remove();
    }
    return true;
  }

  /** Reads the index entries before a map's blocks. Null unless they list just those blocks. */
  private long[] measureByIndex(List<Block> blocks) throws Unserved {
    LongBuffer offsets = ByteBuffer.wrap(bytes.read(flow.indexBytes())).asLongBuffer();
    long[] lengths = new long[blocks.size()];
    long unclaimed = offsets.get(offsets.limit() - 1) - offsets.get(0);
    for (int i = 0; i < lengths.length; i++) {
      int entry = blocks.get(i).id().reduceId() - flow.first();
      lengths[i] = offsets.get(entry + 1) - offsets.get(entry);
      unclaimed -= lengths[i];
      if (lengths[i] <= 0) {
        return null;
      }
    }
    return unclaimed == 0 ? lengths : null;
  }

  /** The same, from the header before a partition's blocks in a pack. */
  private long[] measureByHeader(List<Block> blocks) throws Unserved {
    int length = ByteBuffer.wrap(bytes.read(Integer.BYTES)).getInt();
    boolean possible = length > 0 && length <= Pack.Header.longest(blocks.size());
    return possible ? Pack.Header.lengths(bytes.read(length), blocks) : null;
  }

  private void fallBack(Unserved cause) {
    closer.close();
    List<Block> started = new ArrayList<>();
    parts.forEach(part -> started.add(part.block()));
    runs.forEach(started::addAll);
    List<List<Block>> left = new ArrayList<>(started.isEmpty() ? List.of() : List.of(started));
    for (Batch.Flow unstarted : flows) {
      if (unstarted != null) {
        left.add(Router.flatten(unstarted.runs()));
      }
    }
    rescued = rescue.fetch(cause, left);
  }

  /**
   * Adjacent blocks as they are stored. It never ends early or throws an {@code IOException}: a
   * deserializer would take the first for the end of the records.
   */
  private final class Stored extends BulkInputStream {
    private final Deque<Part> unread;
    private long position;
    private InputStream fetched;
    private Unserved cause;

    Stored(Deque<Part> unread) {
      this.unread = unread;
    }

    @Override
    int readSome(byte[] into, int offset, int length) {
      if (unread.isEmpty()) {
        return -1;
      }
      if (rescued == null) {
        try {
          return readSaved(into, offset, length);
        } catch (Unserved e) {
          cause = e;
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
      int count = bytes.read(into, offset, limit(length));
      if (remote) {
        read.metrics().incRemoteBytesRead(count);
        read.metrics().incRemoteBytesReadToDisk(count);
      } else {
        read.metrics().incLocalBytesRead(count);
      }
      if (position + count < unread.element().length()) {
        handedOut.write(into, offset, count);
      }
      return consume(count);
    }

    private int readFetched(byte[] into, int offset, int length) throws IOException {
      if (fetched == null) {
        fetched = router.fetchStored(unread.element().block(), cause);
        // Only the first block is reported.
        cause = null;
        var skipped = new Prefix();
        for (long left = position; left > 0; left -= BUFFER_BYTES) {
          byte[] bytes = new byte[(int) Math.min(left, BUFFER_BYTES)];
          new DataInputStream(fetched).readFully(bytes);
          skipped.write(bytes);
        }
        if (!skipped.digest().equals(handedOut.digest())) {
          throw new IOException(unread.element().block().id() + " changed while it was being read");
        }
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
        handedOut.reset();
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
   * corrupt at its source. As under stock shuffle, that is a fetch failure, and Spark runs all of
   * that executor's maps again, so any block of a joined stream can take the blame.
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
        bytes.noteUndecodable(block);
        throw block.fail(e.getMessage(), e);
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
