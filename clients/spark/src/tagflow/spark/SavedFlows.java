package tagflow.spark;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tagflow.spark.Messages.Coflow;

/**
 * Gives some of a coflow's flows, in the order that this host's daemon has them. If it restarts,
 * reading goes on from the same byte, if the flow's digest is the same.
 */
abstract class SavedFlows implements Flows {
  private static final int SKIP_BYTES_MAX = 32 << 10;

  /** Makes a read by way of another host's daemon, and gives the body of the answer. */
  interface Detour {
    InputStream open(String suffix, Object flows) throws Unserved;
  }

  private record Id(int batch, int index) {
    @Override
    public String toString() {
      return batch + "/" + index;
    }
  }

  final Daemon daemon;
  final Router router;
  final Coflow coflow;

  /** Whether other hosts may hold the flows. */
  private final boolean anywhere;

  /** Each with the index that {@link #next} gives for it. */
  private final Map<Id, Integer> unstarted = new LinkedHashMap<>();

  /** A request whose answer has not been looked at. */
  private Http.Response asked;

  /** Whether the latest request came from {@link #askEarly}. */
  private boolean isEarly;

  private Http.Response response;

  /** That of {@link #response}, or of a relayed answer. */
  private InputStream body;

  /** Whether more flows follow the current one in {@link #body}. */
  private boolean framed;

  private Id flow;
  private long length;
  private byte[] digest;
  private long position;

  /** How long the daemon has given nothing. Checks are counted, so a pause costs just one. */
  private long idleMs;

  SavedFlows(Router router, Coflow coflow, boolean anywhere) {
    daemon = router.agent.daemon();
    this.router = router;
    this.coflow = coflow;
    this.anywhere = anywhere;
  }

  final void expect(int batch, int index, int place) {
    unstarted.put(new Id(batch, index), place);
  }

  Collection<Integer> unstarted() {
    return unstarted.values();
  }

  @Override
  public void askEarly() {
    try {
      daemon.requirePresent();
      ask();
      isEarly = true;
    } catch (IOException | Unserved e) {
      // The first flow's turn brings another attempt.
    }
  }

  private void ask() throws IOException {
    if (asked == null) {
      asked = daemon.send("POST", coflow, "/read", wanted(), this::stopIfHopeless);
    }
  }

  private Object wanted() {
    List<Object> wanted = new ArrayList<>();
    unstarted.keySet().forEach(id -> wanted.add(Map.of("batch", id.batch, "index", id.index)));
    return Map.of("flows", wanted, "any_order", true, "digests", true, "anywhere", anywhere);
  }

  @Override
  public int next() throws Unserved {
    if (position != length) {
      throw Unserved.damaged("flow " + flow + " is longer than its index entries say");
    }
    idleMs = 0;
    return persist(this::readHeaderOrAskAgain);
  }

  /** An early request can overtake the batches that it names, so its refusal proves nothing. */
  private int readHeaderOrAskAgain() throws IOException, Unserved {
    try {
      return readHeader();
    } catch (Unserved e) {
      if (!isEarly) {
        throw e;
      }
      close();
      return readHeader();
    }
  }

  /** Why no other flow can be expected, or null. */
  abstract Unserved hopeless();

  Duration patience() {
    return router.agent.settings().patience();
  }

  /** Null while this host's daemon is the one to ask. */
  Detour detour() {
    return null;
  }

  /** Returns only if the call that began then is to be tried again. */
  void onUnserved(Unserved cause, long sinceNanos) throws Unserved {
    throw cause;
  }

  /** For a flow that is saved, and so waits behind no other stage. Null while it may yet come. */
  Unserved overdue() {
    Duration patience = patience();
    return idleMs < patience.toMillis()
        ? null
        : new Unserved("the daemon gave nothing of a saved flow for " + patience.toSeconds() + " s");
  }

  private void stopIfHopeless() throws IOException {
    idleMs += UnixSocket.CHECK_INTERVAL_MS;
    Unserved reason = position == length ? hopeless() : overdue();
    if (reason != null) {
      throw new IOException(reason.getMessage());
    }
  }

  private int readHeader() throws IOException, Unserved {
    if (body == null && detour() != null) {
      body = detour().open("/read", wanted());
    } else if (body == null) {
      Unserved reason = hopeless();
      if (reason != null) {
        throw reason;
      }
      ask();
      response = daemon.receive(asked, this::stopIfHopeless);
      body = response.body;
      asked = null;
    }
    framed = true;
    var header = new DataInputStream(body);
    var id = new Id(header.readInt(), header.readInt());
    long size = header.readLong();
    byte[] identity = new byte[16];
    header.readFully(identity);
    if (size == -1) {
      throw Daemon.refusal(body.readAllBytes());
    }
    Integer place = unstarted.remove(id);
    if (place == null) {
      throw new Unserved("the daemon sent flow " + id + " unasked");
    }
    flow = id;
    length = size;
    digest = identity;
    position = 0;
    return place;
  }

  @Override
  public int read(byte[] into, int offset, int count) throws Unserved {
    if (count > length - position) {
      throw Unserved.damaged("flow " + flow + " is shorter than its index entries say");
    }
    idleMs = 0;
    int read = persist(() -> readBody(into, offset, count));
    position += read;
    if (position == length && (!framed || unstarted.isEmpty())) {
      try (var finished = response) {
        response = null;
        body = null;
        if (finished != null) {
          finished.finish();
        }
      } catch (IOException e) {
        // Every byte has come; only the connection is lost.
      }
    }
    return read;
  }

  /** Of the current flow. */
  long bytesLeft() {
    return length - position;
  }

  void skip(long count) throws Unserved {
    if (count < 0) {
      throw Unserved.damaged("the index entries of flow " + flow + " are out of order");
    }
    for (long left = count; left > 0; ) {
      left -= read((int) Math.min(left, SKIP_BYTES_MAX)).length;
    }
  }

  private int readBody(byte[] into, int offset, int count) throws IOException, Unserved {
    if (body == null && detour() != null) {
      body = detour().open(rest(), null);
      framed = false;
    } else if (body == null) {
      Unserved reason = overdue();
      if (reason != null) {
        throw reason;
      }
      var request = daemon.send("GET", coflow, rest(), null, this::stopIfHopeless);
      response = daemon.receive(request, this::stopIfHopeless);
      body = response.body;
      framed = false;
    }
    int read = body.read(into, offset, count);
    if (read < 0) {
      throw new EOFException("the daemon's answer was cut short");
    }
    return read;
  }

  private String rest() {
    String query = "?offset=" + position + "&digest=" + HexFormat.of().formatHex(digest);
    return "/flows/" + flow + query + "&anywhere=" + anywhere;
  }

  private <T> T persist(Daemon.Attempt<T> attempt) throws Unserved {
    long start = System.nanoTime();
    Daemon.Attempt<T> closing =
        () -> {
          try {
            return attempt.run();
          } catch (IOException | Unserved e) {
            close();
            throw e;
          }
        };
    try {
      while (true) {
        try {
          return detour() == null ? daemon.persist(closing) : closing.run();
        } catch (IOException e) {
          onUnserved(new Unserved(e.toString()), start);
        } catch (Unserved e) {
          onUnserved(e, start);
        }
        idleMs = 0;
      }
    } finally {
      router.countWait(start);
    }
  }

  /** Gives up its connections. A later call goes on from the same byte. */
  @Override
  public void close() {
    isEarly = false;
    body = null;
    if (asked != null) {
      asked.close();
      asked = null;
    }
    if (response != null) {
      response.close();
      response = null;
    }
  }
}
