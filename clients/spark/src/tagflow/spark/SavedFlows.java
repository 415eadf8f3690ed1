package tagflow.spark;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import tagflow.spark.Messages.Failure;

/**
 * Adds a batch, and gives its flows' bytes in the order that this host's daemon saves them. If the
 * daemon restarts, reading goes on from the same byte, if the flow still has the same checksum.
 */
final class SavedFlows implements Flows {
  private final Daemon daemon;
  private final Router router;
  private final Batch batch;
  private final BitSet unstarted = new BitSet();

  /** Null once it is answered. Until then the task can start other reads, or its local blocks. */
  private Daemon.Call adding;

  private Http.Response response;

  /** Whether more flows follow the current one in {@link #response}. */
  private boolean framed;

  private int flow;
  private long length;
  private long crc32c;
  private long position;

  SavedFlows(Router router, Batch batch) throws Unserved {
    daemon = router.agent.daemon();
    this.router = router;
    this.batch = batch;
    unstarted.set(0, batch.flows().size());
    adding = daemon.begin("PUT", batch.coflow(), "/batches/" + batch.number(), batch.manifest());
  }

  @Override
  public int next() throws Unserved {
    if (position != length) {
      throw new Unserved("flow " + flow + " is longer than its index entries say");
    }
    if (adding != null) {
      awaitAdded();
    }
    return persist(this::readHeader);
  }

  private void awaitAdded() throws Unserved {
    long start = System.nanoTime();
    try (var call = adding) {
      adding = null;
      // About what the coflow's batches come to, if the others are like this one.
      long json = call.answer().path("flows").asLong() * call.json.length / batch.flows().size();
      if (json > router.agent.settings().manifestBytes()) {
        router.agent.noteFailure(router.read.task(), Failure.full(batch.coflow()));
      }
    } finally {
      router.countWait(start);
    }
  }

  /** Why no other flow can be expected, or null while one of their senders is in use. */
  private String hopeless() {
    String reason = null;
    for (int i = unstarted.nextSetBit(0); i >= 0; i = unstarted.nextSetBit(i + 1)) {
      reason = router.agent.whyShunned(batch.flows().get(i).sender().host());
      if (reason == null) {
        return router.agent.whyShunned(batch.receiver());
      }
    }
    return reason;
  }

  private void stopIfHopeless() throws IOException {
    if (position == length && hopeless() != null) {
      throw new IOException(hopeless());
    }
  }

  private int readHeader() throws IOException, Unserved {
    if (response == null) {
      String reason = hopeless();
      if (reason != null) {
        throw new Unserved(reason);
      }
      List<Object> wanted = new ArrayList<>();
      unstarted.stream().forEach(i -> wanted.add(Map.of("batch", batch.number(), "index", i)));
      var request = Map.of("flows", wanted, "any_order", true, "checksums", true);
      response = daemon.send("POST", batch.coflow(), "/read", request, this::stopIfHopeless);
      framed = true;
    }
    var header = new DataInputStream(response.body);
    int number = header.readInt();
    int index = header.readInt();
    long size = header.readLong();
    int identity = header.readInt();
    if (size == -1) {
      throw Daemon.refusal(response.body.readAllBytes());
    }
    if (number != batch.number() || index < 0 || !unstarted.get(index)) {
      throw new Unserved("the daemon sent flow " + number + "/" + index + " unasked");
    }
    unstarted.clear(index);
    flow = index;
    length = size;
    crc32c = Integer.toUnsignedLong(identity);
    position = 0;
    return index;
  }

  @Override
  public int read(byte[] into, int offset, int count) throws Unserved {
    if (count > length - position) {
      throw new Unserved("flow " + flow + " is shorter than its index entries say");
    }
    int read = persist(() -> readBody(into, offset, count));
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
      String rest =
          "/flows/" + batch.number() + "/" + flow + "?offset=" + position + "&crc32c=" + crc32c;
      response = daemon.send("GET", batch.coflow(), rest, null, () -> {});
      framed = false;
    }
    int read = response.body.read(into, offset, count);
    if (read < 0) {
      throw new EOFException("the daemon's answer was cut short");
    }
    return read;
  }

  private <T> T persist(Daemon.Attempt<T> attempt) throws Unserved {
    long start = System.nanoTime();
    try {
      return daemon.persist(
          () -> {
            try {
              return attempt.run();
            } catch (IOException e) {
              close();
              throw e;
            }
          });
    } finally {
      router.countWait(start);
    }
  }

  @Override
  public void close() {
    if (adding != null) {
      adding.close();
    }
    if (response != null) {
      response.close();
      response = null;
    }
  }
}
