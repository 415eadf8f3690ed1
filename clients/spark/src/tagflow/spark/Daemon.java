package tagflow.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Coflow;

/**
 * This host's daemon. Calls outlast a restart, and give up once it has been silent too long.
 *
 * <p>A read may rightly wait for minutes behind other stages, so reads have no timeout of their
 * own. The owner calls {@link #probe} regularly, and that tells queued from dead.
 */
final class Daemon implements AutoCloseable {
  static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  static final String TRIAL_LABEL = "a trial by Spark's plugin";

  private static final int LABEL_BYTES_MAX = 200;
  private static final Logger LOG = LoggerFactory.getLogger(Daemon.class);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final long RETRY_INTERVAL_MS = 50;
  private static final long VERDICT_WAIT_MS = 1000;

  /** An attempt that lasted this long before it broke had reached a working daemon. */
  private static final Duration WORKING_ATTEMPT = Duration.ofSeconds(1);

  private final Path socket;
  private final Duration patience;
  private final Duration lease;
  private final Http http;
  private volatile long goneAtNanos = System.nanoTime();
  private volatile boolean hasEverAnswered;

  /** Null if the last probe was answered. */
  private volatile String lastTrouble = "it has not been asked";

  Daemon(Settings settings) {
    socket = settings.socket();
    patience = settings.patience();
    lease = settings.lease();
    http = new Http(socket, settings.token());
  }

  /** What the daemon says about itself, or null if it does not answer. */
  JsonNode probe() {
    long start = System.nanoTime();
    UnixSocket.Watch timeout =
        () -> {
          if (Thread.currentThread().isInterrupted() || passed(start, PROBE_TIMEOUT)) {
            throw new SocketTimeoutException("silent");
          }
        };
    try (var response = http.send("GET", "/v1/host", null, new byte[0], timeout)) {
      JsonNode host = JSON.readTree(succeed(response.await(timeout)).finish());
      goneAtNanos = System.nanoTime() + patience.toNanos();
      lastTrouble = null;
      hasEverAnswered = true;
      return host;
    } catch (IOException e) {
      lastTrouble = noAnswer(e.getMessage());
    } catch (Unserved e) {
      lastTrouble = "the daemon at " + socket + " refuses this caller (" + e.getMessage() + ")";
    }
    return null;
  }

  boolean hasEverAnswered() {
    return hasEverAnswered;
  }

  private String noAnswer(String cause) {
    return "no daemon answers at " + socket + " (" + cause + ")";
  }

  /** Throws if the daemon has never answered a probe, or has not for longer than the patience. */
  void requirePresent() throws Unserved {
    String reason = whyGone();
    if (reason != null) {
      throw new Unserved(reason);
    }
  }

  /** It takes a failed probe too, or a long pause of this JVM would be blamed on the daemon. */
  private String whyGone() {
    return System.nanoTime() - goneAtNanos >= 0 ? lastTrouble : null;
  }

  Coflow newCoflow() throws Unserved {
    return Coflow.withNewKey(call("POST", null, "/v1/ids", null).path("id").asText());
  }

  /** With a null {@code priority}, it has the tenant's usual one. */
  void open(Coflow coflow, String label, Estimate estimate, Integer priority) throws Unserved {
    var fields = new HashMap<String, Object>(Map.of("open", true, "estimate", estimate.fields()));
    fields.put("priority", priority);
    submit(coflow, label, fields);
  }

  /** Without a lease of its own, a complete coflow would outlive a dead driver for ever. */
  JsonNode submit(Coflow coflow, String label, Map<String, Object> fields) throws Unserved {
    var body = new HashMap<>(fields);
    body.putIfAbsent("lease_ms", lease.toMillis());
    body.put("label", legal(label));
    return call("PUT", coflow, "", body);
  }

  /** The API refuses a label that is too long or has control characters. */
  private static String legal(String label) {
    var bytes = ByteBuffer.allocate(LABEL_BYTES_MAX);
    var text = CharBuffer.wrap(label.replaceAll("[\\p{Cc}\\p{Cs}]", " "));
    // It stops before a character that does not fit.
    UTF_8.newEncoder().encode(text, bytes, true);
    return UTF_8.decode(bytes.flip()).toString();
  }

  /** Waits briefly for a sealed coflow's verdict, and gives its status. */
  JsonNode awaitVerdict(Coflow coflow) throws Unserved {
    return call("GET", coflow, "?wait_ms=" + VERDICT_WAIT_MS, null);
  }

  /** Runs a few empty flows as a coflow of their own, and gives the state that it soon reaches. */
  String trial(List<Object> flows) throws Unserved {
    Coflow coflow = newCoflow();
    submitTrial(coflow, flows);
    try {
      return awaitVerdict(coflow).path("state").asText();
    } finally {
      call("DELETE", coflow, "", null);
    }
  }

  /** A trial is released only once, often amid faults, so its lease just outlasts its calls. */
  private JsonNode submitTrial(Coflow coflow, List<Object> flows) throws Unserved {
    long leaseMs = Math.min(lease.toMillis(), 2 * (patience.toMillis() + VERDICT_WAIT_MS));
    return submit(coflow, TRIAL_LABEL, Map.of("flows", flows, "lease_ms", leaseMs));
  }

  /** An empty flow from a host to itself. */
  static List<Object> nothingFrom(int host) {
    return List.of(flow(host, host, "extents", List.of()));
  }

  /**
   * A flow of a manifest, whose source is the value of that field. Every source is final, so no
   * call waits for its senders: each attempt at a map or a pack has names of its own, and its files
   * are synced or check themselves.
   */
  static Map<String, Object> flow(int from, int to, String field, Object source) {
    return Map.of("from", from, "to", to, field, source, "final", true);
  }

  /** The answer to a submission names the hosts that did not take their part. */
  boolean findsSilent(int host) throws Unserved {
    Coflow coflow = newCoflow();
    JsonNode status = submitTrial(coflow, nothingFrom(host));
    call("DELETE", coflow, "", null);
    return Lookout.silentHosts(status).contains(host);
  }

  /** Makes a call that should be quick, as often as the patience allows. It may have no body. */
  JsonNode call(String method, Coflow coflow, String suffix, Object body) throws Unserved {
    return new Call(method, coflow, suffix, body).answer();
  }

  /** Sends such a call now, so that the caller can work while the daemon does. */
  Call begin(String method, Coflow coflow, String suffix, Object body) {
    var call = new Call(method, coflow, suffix, body);
    try {
      requirePresent();
      call.sent = request(method, coflow, suffix, call.json, deadline(System.nanoTime()));
    } catch (IOException | Unserved e) {
      LOG.debug("A call to Tagflow will be repeated when its answer is needed", e);
    }
    return call;
  }

  final class Call implements AutoCloseable {
    final byte[] json;
    private final String method;
    private final Coflow coflow;
    private final String suffix;
    private Http.Response sent;

    private Call(String method, Coflow coflow, String suffix, Object body) {
      this.method = method;
      this.coflow = coflow;
      this.suffix = suffix;
      json = encode(body);
    }

    JsonNode answer() throws Unserved {
      long start = System.nanoTime();
      return persist(() -> attempt(start));
    }

    private JsonNode attempt(long start) throws IOException, Unserved {
      if (passed(start, patience)) {
        throw new Unserved("Tagflow left a call unanswered for " + patience.toSeconds() + " s");
      }
      UnixSocket.Watch watch = deadline(start);
      try (var response = sent != null ? sent : request(method, coflow, suffix, json, watch)) {
        sent = null;
        return JSON.readTree(succeed(response.await(guarded(watch))).finish());
      }
    }

    @Override
    public void close() {
      if (sent != null) {
        sent.close();
        sent = null;
      }
    }
  }

  private UnixSocket.Watch deadline(long startNanos) {
    return deadline(startNanos, patience);
  }

  static UnixSocket.Watch deadline(long startNanos, Duration limit) {
    return () -> {
      if (passed(startNanos, limit)) {
        throw new SocketTimeoutException("late");
      }
    };
  }

  /** Makes a call once. Its answer is for {@link #receive}. */
  Http.Response send(
      String method, Coflow coflow, String suffix, Object body, UnixSocket.Watch watch)
      throws IOException {
    return request(method, coflow, suffix, encode(body), watch);
  }

  /** Leaves the body of a successful answer to the caller. */
  Http.Response receive(Http.Response sent, UnixSocket.Watch watch) throws IOException, Unserved {
    return succeed(sent.await(guarded(watch)));
  }

  /** With no coflow, the suffix is the whole path. */
  private Http.Response request(
      String method, Coflow coflow, String suffix, byte[] json, UnixSocket.Watch watch)
      throws IOException {
    if (coflow == null) {
      return http.send(method, suffix, null, json, guarded(watch));
    }
    String target = "/v1/coflows/" + coflow.id() + suffix;
    return http.send(method, target, coflow.key(), json, guarded(watch));
  }

  private static byte[] encode(Object body) {
    try {
      return body == null ? new byte[0] : JSON.writeValueAsBytes(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Http.Response succeed(Http.Response response) throws IOException, Unserved {
    if (response.status == 200) {
      return response;
    }
    try (response) {
      throw refusal(response.finish());
    }
  }

  /** Reads an error of the API, and throws it if the call should be repeated. */
  static Unserved refusal(byte[] json) throws IOException {
    JsonNode error = JSON.readTree(json);
    String code = error.path("code").asText();
    if (code.isEmpty()) {
      throw new IOException("the daemon's answer was cut short");
    }
    var refusal = new Unserved(error);
    if (code.equals("unavailable")) {
      throw new Unavailable(refusal.getMessage());
    }
    return refusal;
  }

  private static final class Unavailable extends IOException {
    private static final long serialVersionUID = 1;

    Unavailable(String message) {
      super(message);
    }
  }

  interface Attempt<T> {
    T run() throws IOException, Unserved;
  }

  /** Repeats an attempt until it works, is refused, or has failed for the whole patience. */
  <T> T persist(Attempt<T> attempt) throws Unserved {
    Long failingSince = null;
    while (true) {
      requirePresent();
      long start = System.nanoTime();
      try {
        return attempt.run();
      } catch (IOException e) {
        boolean wasWorking = passed(start, WORKING_ATTEMPT) && !(e instanceof Unavailable);
        if (failingSince == null || wasWorking) {
          LOG.info("Repeating an interrupted call to Tagflow: {}", e.toString());
          failingSince = System.nanoTime();
        } else if (passed(failingSince, patience)) {
          throw new Unserved("calls to " + socket + " keep failing (" + e.getMessage() + ")");
        }
      }
      pause(RETRY_INTERVAL_MS);
    }
  }

  /** Also ends a wait if the task is killed or the daemon has gone. */
  private UnixSocket.Watch guarded(UnixSocket.Watch callers) {
    return () -> {
      stopIfKilled();
      if (whyGone() != null) {
        throw new SocketTimeoutException("silent");
      }
      callers.check();
    };
  }

  /** Sleeps, unless the task is killed. */
  static void pause(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    stopIfKilled();
  }

  static void stopIfKilled() {
    TaskContext task = TaskContext.get();
    if (task != null) {
      task.killTaskIfInterrupted();
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new TaskKilledException("interrupted while waiting for Tagflow");
    }
  }

  static boolean passed(long sinceNanos, Duration span) {
    return System.nanoTime() - sinceNanos > span.toNanos();
  }

  @Override
  public void close() {
    goneAtNanos = System.nanoTime();
    lastTrouble = "the application is stopping";
    http.close();
  }
}
