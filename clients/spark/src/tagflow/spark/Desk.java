package tagflow.spark;

import java.io.Serializable;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SparkEnv;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.rpc.RpcTimeout;
import org.apache.spark.util.RpcUtils;
import org.apache.spark.util.ThreadUtils;
import scala.PartialFunction;
import scala.concurrent.Await;
import scala.concurrent.duration.FiniteDuration;
import scala.reflect.ClassTag$;
import scala.runtime.BoxedUnit;

/**
 * Answers questions that can take long, on threads of its own. Spark gives a plugin just one, and
 * only on the driver.
 */
record Desk(RpcEnv rpcEnv, ExecutorService threads, Clerk clerk) implements RpcEndpoint {
  private static final String NAME = "tagflow-desk";
  private static final int THREADS = 64;
  private static final FiniteDuration KILL_CHECK = new FiniteDuration(100, TimeUnit.MILLISECONDS);

  interface Clerk {
    /** It has so much time {@code left}. */
    Serializable answer(Object question, Duration left) throws Unserved;
  }

  private record Question(Serializable text, Duration limit) implements Serializable {}

  static RpcEndpointRef open(Clerk clerk) {
    RpcEnv rpc = SparkEnv.get().rpcEnv();
    var threads = ThreadUtils.newDaemonCachedThreadPool(NAME, THREADS, 60);
    return rpc.setupEndpoint(NAME, new Desk(rpc, threads, clerk));
  }

  static RpcEndpointRef ofDriver() {
    return RpcUtils.makeDriverRef(NAME, SparkEnv.get().conf(), SparkEnv.get().rpcEnv());
  }

  static Object ask(RpcEndpointRef desk, Serializable question, Duration limit) throws Unserved {
    // The clerk's reason for running out of time says more than a timeout.
    var timeout = new FiniteDuration(limit.plusSeconds(1).toMillis(), TimeUnit.MILLISECONDS);
    byte[] bytes = Wire.encode(new Question(question, limit));
    var reply = desk.ask(bytes, new RpcTimeout(timeout, NAME), ClassTag$.MODULE$.Any());
    while (!reply.isCompleted()) {
      try {
        Await.ready(reply, KILL_CHECK);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (TimeoutException e) {
        // Only the call's own timeout ends it.
      }
      Daemon.stopIfKilled();
    }
    var outcome = reply.value().get();
    if (outcome.isFailure()) {
      throw new Unserved("no answer came over Spark's RPC (" + outcome.failed().get() + ")");
    }
    Object answer = Wire.decode(outcome.get());
    if (answer instanceof Unserved refusal) {
      throw refusal;
    }
    return answer;
  }

  @Override
  public PartialFunction<Object, BoxedUnit> receiveAndReply(RpcCallContext call) {
    long start = System.nanoTime();
    return Mailbox.reading(each -> threads.execute(() -> answer((Question) each, start, call)));
  }

  private void answer(Question question, long askedAtNanos, RpcCallContext call) {
    try {
      Duration left = question.limit.minusNanos(System.nanoTime() - askedAtNanos);
      if (left.isNegative()) {
        throw new Unserved("too many tasks are asking for help");
      }
      call.reply(Wire.encode(clerk.answer(question.text, left)));
    } catch (Unserved e) {
      call.reply(Wire.encode(e));
    } catch (RuntimeException e) {
      call.sendFailure(e);
    }
  }

  @Override
  public void onStop() {
    threads.shutdownNow();
  }
}
