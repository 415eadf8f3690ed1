package tagflow.spark;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The bytes of a batch's flows, in the order that this host's daemon saves them. If the daemon
 * restarts, reading goes on from the same byte.
 */
final class SavedFlows implements AutoCloseable {
  private final Daemon daemon;
  private final Batch batch;
  private final BitSet unstarted = new BitSet();

  private Http.Response response;

  /** Whether more flows follow the current one in {@link #response}. */
  private boolean framed;

  private int flow;
  private long length;
  private long position;

  SavedFlows(Daemon daemon, Batch batch) {
    this.daemon = daemon;
    this.batch = batch;
    unstarted.set(0, batch.flows().size());
  }

  /** Waits until another flow is saved, and gives its index. */
  int next() throws Unserved {
    if (position != length) {
      throw new Unserved("flow " + flow + " is longer than its index entries say");
    }
    return daemon.persist(closingOnError(this::readHeader));
  }

  private int readHeader() throws IOException, Unserved {
    if (response == null) {
      List<Object> wanted = new ArrayList<>();
      unstarted.stream().forEach(i -> wanted.add(Map.of("batch", batch.number(), "index", i)));
      var request = Map.of("flows", wanted, "any_order", true);
      response = daemon.send("POST", batch.coflow(), "/read", request);
      framed = true;
    }
    var header = new DataInputStream(response.body);
    int number = header.readInt();
    int index = header.readInt();
    long size = header.readLong();
    if (size == -1) {
      throw Daemon.refusal(response.body.readAllBytes());
    }
    if (number != batch.number() || index < 0 || !unstarted.get(index)) {
      throw new Unserved("the daemon sent flow " + number + "/" + index + " unasked");
    }
    unstarted.clear(index);
    flow = index;
    length = size;
    position = 0;
    return index;
  }

  /** Reads from one byte up to {@code count} of the current flow. */
  int read(byte[] into, int offset, int count) throws Unserved {
    if (count > length - position) {
      throw new Unserved("flow " + flow + " is shorter than its index entries say");
    }
    int read = daemon.persist(closingOnError(() -> readBody(into, offset, count)));
    position += read;
    if (position == length && (!framed || unstarted.isEmpty())) {
      try (var finished = response) {
        response = null;
        finished.finish();
      } catch (IOException e) {
        // Every byte has come; only the connection is lost.
      }
    }
    return read;
  }

  private int readBody(byte[] into, int offset, int count) throws IOException, Unserved {
    if (response == null) {
      String rest = "/flows/" + batch.number() + "/" + flow + "?offset=" + position;
      response = daemon.send("GET", batch.coflow(), rest, null);
      framed = false;
    }
    int read = response.body.read(into, offset, count);
    if (read < 0) {
      throw new EOFException("the daemon's answer was cut short");
    }
    return read;
  }

  private <T> Daemon.Attempt<T> closingOnError(Daemon.Attempt<T> attempt) {
    return () -> {
      try {
        return attempt.run();
      } catch (IOException e) {
        close();
        throw e;
      }
    };
  }

  @Override
  public void close() {
    if (response != null) {
      response.close();
      response = null;
    }
  }
}
