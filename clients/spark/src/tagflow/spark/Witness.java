package tagflow.spark;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.apache.spark.util.ThreadUtils;
import tagflow.spark.Messages.Knock;
import tagflow.spark.Messages.Server;
import tagflow.spark.Messages.Testimony;

/** On an executor: finds out whether stock shuffle could still fetch from a host. */
final class Witness {
  private static final int ATTEMPT_MS = (int) Duration.ofSeconds(1).toMillis();

  private final ExecutorService threads = ThreadUtils.newDaemonCachedThreadPool("tagflow-witness");
  private final Consumer<Testimony> driver;

  Witness(Consumer<Testimony> driver) {
    this.driver = driver;
  }

  void start(Knock order) {
    List<Callable<Server>> knocks =
        order.servers().stream()
            .map(server -> (Callable<Server>) () -> knock(server, order.seconds()))
            .toList();
    threads.submit(
        () -> {
          try {
            threads.invokeAny(knocks);
            driver.accept(new Testimony(order.inquiry(), true));
          } catch (ExecutionException e) {
            driver.accept(new Testimony(order.inquiry(), false));
          }
          return null;
        });
  }

  /**
   * Connects, and ends its own side. The kernel alone can accept a connection, but only a running
   * server closes it. Attempts are counted and not timed, so a pause of this JVM costs just one.
   */
  private static Server knock(Server server, long attempts)
      throws IOException, InterruptedException {
    for (long made = 0; made < attempts && !Thread.interrupted(); made++) {
      try (var socket = new Socket()) {
        socket.connect(new InetSocketAddress(server.host(), server.port()), ATTEMPT_MS);
        socket.setSoTimeout(ATTEMPT_MS);
        socket.shutdownOutput();
        for (; made < attempts; made++) {
          if (isAnswered(socket)) {
            return server;
          }
        }
      } catch (SocketTimeoutException e) {
        // That has taken its second.
      } catch (IOException e) {
        Thread.sleep(ATTEMPT_MS);
      }
    }
    throw new IOException(server + " does not answer");
  }

  private static boolean isAnswered(Socket socket) throws IOException {
    try {
      socket.getInputStream().read();
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    }
  }

  void stop() {
    threads.shutdownNow();
  }
}
