package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Serializable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.apache.spark.util.ThreadUtils;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.DepositOrder;
import tagflow.spark.Messages.Deposited;
import tagflow.spark.Messages.Failure;
import tagflow.spark.Messages.Stalled;

/** Submits the deposits that the driver orders, and reports their verdicts. */
final class Depositor {
  private final ExecutorService threads = ThreadUtils.newDaemonCachedThreadPool("tagflow-keep");
  private final Daemon daemon;
  private final Duration patience;
  private final Duration lease;
  private final Consumer<Serializable> driver;

  Depositor(Daemon daemon, Settings settings, Consumer<Serializable> driver) {
    this.daemon = daemon;
    patience = settings.patience();
    lease = settings.depositLease();
    this.driver = driver;
  }

  void start(DepositOrder order) {
    threads.execute(() -> Threads.guard(threads, () -> driver.accept(carryOut(order))));
  }

  private Deposited carryOut(DepositOrder order) {
    Deposit deposit = order.deposit();
    Coflow coflow = deposit.coflow();
    var estimate = new Estimate(deposit.bytes(), deposit.bytes());
    Map<String, Object> fields = new HashMap<>();
    fields.put("copies", deposit.copies());
    fields.put("priority", order.priority());
    fields.put("lease_ms", lease.toMillis());
    fields.put("estimate", estimate.fields());
    try {
      fields.put("flows", deposit.flows(order.site()));
      submit(coflow, order.label(), fields);
      return new Deposited(coflow, awaitVerdict(coflow));
    } catch (Unserved e) {
      return new Deposited(coflow, new Failure(coflow, e.code, e.host, e.getMessage()));
    } catch (RuntimeException e) {
      // Readers may be waiting for the answer.
      return new Deposited(coflow, new Failure(coflow, "", null, e.toString()));
    }
  }

  /** The operator may not allow so long a lease, or so high a priority. The usual ones then do. */
  private void submit(Coflow coflow, String label, Map<String, Object> fields) throws Unserved {
    try {
      daemon.submit(coflow, label, fields);
    } catch (Unserved e) {
      boolean asksLess =
          e.code.equals("bad_manifest") && fields.remove("lease_ms") != null
              || e.code.matches("forbidden|bad_manifest") && fields.remove("priority") != null;
      if (!asksLess) {
        throw e;
      }
      submit(coflow, label, fields);
    }
  }

  /** Null if it completes. The daemon would wait far longer than the patience for a silent host. */
  private Failure awaitVerdict(Coflow coflow) throws Unserved {
    var stillness = new Stillness();
    for (long allHeardAt = System.nanoTime(); ; ) {
      JsonNode status = daemon.awaitVerdict(coflow);
      stillness.note(status);
      if (stillness.exceeds(patience)) {
        driver.accept(new Stalled(coflow));
      }
      Set<Integer> silent = Lookout.silentHosts(status);
      if (status.path("state").asText().equals("complete")) {
        return null;
      } else if (status.path("state").asText().equals("failed")) {
        throw new Unserved(status.path("failure"));
      } else if (silent.isEmpty()) {
        allHeardAt = System.nanoTime();
      } else if (Daemon.passed(allHeardAt, patience)) {
        int host = silent.iterator().next();
        return new Failure(coflow, "host_lost", host, "host " + host + " is silent");
      }
    }
  }

  void stop() {
    threads.shutdownNow();
  }
}
