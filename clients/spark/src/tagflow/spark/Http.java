package tagflow.spark;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import org.apache.http.HttpException;
import org.apache.http.HttpResponse;
import org.apache.http.entity.ByteArrayEntity;
import org.apache.http.impl.DefaultBHttpClientConnection;
import org.apache.http.message.BasicHttpEntityEnclosingRequest;

/** HTTP calls over a pool of connections to one Unix socket. */
final class Http implements AutoCloseable {
  private static final int IDLE_CONNECTIONS_MAX = 64;
  private static final int BUFFER_BYTES = 64 << 10;

  private record Connection(UnixSocket socket, DefaultBHttpClientConnection http) {}

  private interface Step {
    void take(DefaultBHttpClientConnection http) throws IOException, HttpException;
  }

  private final Path path;
  private final String token;
  private final BlockingDeque<Connection> idle = new LinkedBlockingDeque<>(IDLE_CONNECTIONS_MAX);

  Http(Path path, String token) {
    this.path = path;
    this.token = token;
  }

  /** Sends a request. Its answer is not waited for until it is needed. */
  Response send(String method, String target, String key, byte[] json, UnixSocket.Watch watch)
      throws IOException {
    var request = new BasicHttpEntityEnclosingRequest(method, target);
    request.setHeader("Host", "tagflow");
    request.setHeader("Content-Type", "application/json");
    request.setHeader("Content-Length", Integer.toString(json.length));
    if (!token.isEmpty()) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    if (key != null) {
      request.setHeader("Tagflow-Key", key);
    }
    request.setEntity(new ByteArrayEntity(json));

    var response = new Response(take());
    response.connection.socket.watchWith(watch);
    response.step(
        http -> {
          http.sendRequestHeader(request);
          http.sendRequestEntity(request);
          http.flush();
        });
    return response;
  }

  private Connection take() throws IOException {
    Connection connection = idle.pollFirst();
    if (connection == null) {
      connection =
          new Connection(new UnixSocket(path), new DefaultBHttpClientConnection(BUFFER_BYTES));
      connection.http.bind(connection.socket);
    }
    return connection;
  }

  /** Closes the idle connections. */
  @Override
  public void close() {
    for (Connection connection; (connection = idle.pollFirst()) != null; ) {
      connection.socket.close();
    }
  }

  final class Response implements AutoCloseable {
    /** Both are set by {@link #await}. */
    int status;

    InputStream body;
    private Connection connection;

    private Response(Connection connection) {
      this.connection = connection;
    }

    void watchWith(UnixSocket.Watch watch) {
      connection.socket.watchWith(watch);
    }

    /** Reads the answer up to its body. */
    Response await(UnixSocket.Watch watch) throws IOException {
      watchWith(watch);
      step(
          http -> {
            HttpResponse head = http.receiveResponseHeader();
            http.receiveResponseEntity(head);
            status = head.getStatusLine().getStatusCode();
            body = head.getEntity().getContent();
          });
      return this;
    }

    private void step(Step step) throws IOException {
      boolean done = false;
      try {
        step.take(connection.http);
        done = true;
      } catch (HttpException e) {
        throw new IOException(e);
      } finally {
        if (!done) {
          close();
          // After a restart of the daemon the idle ones are dead too.
          Http.this.close();
        }
      }
    }

    /** Reads the rest of the body, which frees the connection for another call. */
    byte[] finish() throws IOException {
      byte[] rest = body.readAllBytes();
      if (idle.offerFirst(connection)) {
        connection = null;
      }
      close();
      return rest;
    }

    @Override
    public void close() {
      if (connection != null) {
        connection.socket.close();
        connection = null;
      }
    }
  }
}
