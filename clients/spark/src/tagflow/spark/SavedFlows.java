package tagflow.spark;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Failure;

/**
 * Adds a read's batches, and gives their flows' bytes in the order that this host's daemon saves
 * them. If it restarts, reading goes on from the same byte, if the flow's digest is the same.
 */
final class SavedFlows implements Flows {
  private record Id(int batch, int index) {
    @Override
    public String toString() {
      return batch + "/" + index;
    }
  }

  final List<Batch.Flow> flows = new ArrayList<>();

  private final Daemon daemon;
  private final Router router;
  private final Coflow coflow;
  private final int receiver;

  /** Each with its place in {@link #flows}. */
  private final Map<Id, Integer> unstarted = new LinkedHashMap<>();

  /** Their answers wait, so that the task can first start other reads and use its local blocks. */
  private final List<Daemon.Call> adds = new ArrayList<>();

  private Http.Response response;

  /** Whether more flows follow the current one in {@link #response}. */
  private boolean framed;

  private Id flow;
  private long length;
  private byte[] digest;
  private long position;

  /** How long the daemon has given nothing. Checks are counted, so a pause costs just one. */
  private long idleMs;

  SavedFlows(Router router, List<Batch> batches) {
    daemon = router.agent.daemon();
    this.router = router;
    coflow = batches.get(0).coflow();
    receiver = batches.get(0).receiver();
    for (Batch batch : batches) {
      adds.add(daemon.begin("PUT", coflow, "/batches/" + batch.number(), batch.manifest()));
      for (int i = 0; i < batch.flows().size(); i++) {
        unstarted.put(new Id(batch.number(), i), flows.size());
        flows.add(batch.flows().get(i));
      }
    }
  }

  @Override
  public int next() throws Unserved {
    if (position != length) {
      throw new Unserved("flow " + flow + " is longer than its index entries say");
    }
    if (!adds.isEmpty()) {
      String stalled = router.agent.whyStalled(coflow);
      if (stalled != null) {
        throw new Unserved(stalled);
      }
      awaitAdds();
    }
    idleMs = 0;
    return persist(this::readHeader);
  }

  private void awaitAdds() throws Unserved {
    long start = System.nanoTime();
    long json = 0;
    long flowsInAll = 0;
    try {
      for (Daemon.Call add : adds) {
        json += add.json.length;
        flowsInAll = Math.max(flowsInAll, add.answer().path("flows").asLong());
      }
    } catch (Unserved e) {
      if (e.code.isEmpty()) {
        // A daemon that is cut off answers probes, and no coflow hears of it to call it silent.
        router.agent.links().noteCut(receiver, e.getMessage());
      }
      throw e;
    } finally {
      router.countWait(start);
    }
    adds.clear();
    // The coflow's other flows are taken to be like these.
    if (flowsInAll * json / flows.size() > router.agent.settings().manifestBytes()) {
      router.agent.noteFailure(router.read.task(), Failure.full(coflow));
    }
  }

  /** Why no other flow can be expected, or null while one of their senders is in use. */
  private String hopeless() {
    String reason = router.agent.whyStalled(coflow);
    if (reason != null) {
      // The status does not say whose flows are at fault. A trial soon clears the others.
      for (int i : unstarted.values()) {
        router.agent.links().noteCut(flows.get(i).sender().host(), reason);
      }
      return reason;
    } else if (router.agent.isSettled(coflow) && overdue() != null) {
      return overdue();
    }
    Whereabouts whereabouts = router.agent.whereabouts(router.read.dependency().shuffleId());
    var runs = unstarted.values().stream().flatMap(i -> flows.get(i).runs().stream());
    if (runs.anyMatch(run -> whereabouts.isDropped(run.get(0)))) {
      return Read.DROPPED;
    }
    for (int i : unstarted.values()) {
      reason = router.agent.whyShunned(flows.get(i).sender().host());
      if (reason == null) {
        return router.agent.whyShunned(receiver);
      }
    }
    return reason;
  }

  /** For a flow that is saved, and so waits behind no other stage. Null while it may yet come. */
  private String overdue() {
    var patience = router.agent.settings().patience();
    return idleMs < patience.toMillis()
        ? null
        : "the daemon gave nothing of a saved flow for " + patience.toSeconds() + " s";
  }

  private void stopIfHopeless() throws IOException {
    idleMs += UnixSocket.CHECK_INTERVAL_MS;
    String reason = position == length ? hopeless() : overdue();
    if (reason != null) {
      throw new IOException(reason);
    }
  }

  private int readHeader() throws IOException, Unserved {
    if (response == null) {
      String reason = hopeless();
      if (reason != null) {
        throw new Unserved(reason);
      }
      List<Object> wanted = new ArrayList<>();
      unstarted.keySet().forEach(id -> wanted.add(Map.of("batch", id.batch, "index", id.index)));
      var request = Map.of("flows", wanted, "any_order", true, "digests", true);
      response = daemon.send("POST", coflow, "/read", request, this::stopIfHopeless);
      framed = true;
    }
    var header = new DataInputStream(response.body);
    var id = new Id(header.readInt(), header.readInt());
    long size = header.readLong();
    byte[] identity = new byte[16];
    header.readFully(identity);
    if (size == -1) {
      throw Daemon.refusal(response.body.readAllBytes());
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
      throw new Unserved("flow " + flow + " is shorter than its index entries say");
    }
    idleMs = 0;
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
      String reason = overdue();
      if (reason != null) {
        throw new Unserved(reason);
      }
      String version = HexFormat.of().formatHex(digest);
      String rest = "/flows/" + flow + "?offset=" + position + "&digest=" + version;
      response = daemon.send("GET", coflow, rest, null, this::stopIfHopeless);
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

  /** Gives up its connections. A later call goes on from the same byte. */
  @Override
  public void close() {
    adds.forEach(Daemon.Call::close);
    if (response != null) {
      response.close();
      response = null;
    }
  }
}
