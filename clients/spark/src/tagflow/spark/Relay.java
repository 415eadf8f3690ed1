package tagflow.spark;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import tagflow.spark.Messages.Piece;
import tagflow.spark.Messages.Relayed;

/** Reads kept maps from this host's daemon, for tasks whose own daemons cannot give them. */
final class Relay {
  private static final int PIECE_BYTES = 1 << 20;

  /** A task that comes back later starts another read, from the byte that it had reached. */
  private static final Duration IDLE_MAX = Duration.ofSeconds(30);

  private record Paused(Http.Response response, long sinceNanos) {}

  interface Way {
    Piece next(Relayed read) throws Unserved;
  }

  private final Map<UUID, Paused> paused = new ConcurrentHashMap<>();
  private final String helper;
  private final Daemon daemon;

  Relay(String helper, Daemon daemon) {
    this.helper = helper;
    this.daemon = daemon;
  }

  /** In the task: the body of the daemon's answer. */
  static InputStream open(Relayed read, Way way) throws Unserved {
    Piece first = way.next(read);
    return new BulkInputStream() {
      private Piece piece = first;
      private InputStream bytes = new ByteArrayInputStream(first.bytes());

      @Override
      int readSome(byte[] into, int offset, int length) throws IOException {
        if (bytes.available() == 0 && !piece.isLast()) {
          try {
            piece = way.next(read.from(piece.helper()));
          } catch (Unserved e) {
            throw new IOException(e.getMessage());
          }
          bytes = new ByteArrayInputStream(piece.bytes());
        }
        return bytes.read(into, offset, length);
      }
    };
  }

  Piece next(Relayed read, Duration limit) throws Unserved {
    daemon.requirePresent();
    UnixSocket.Watch watch = Daemon.deadline(System.nanoTime(), limit);
    Http.Response response = null;
    try {
      response = read.helper() == null ? start(read, watch) : resume(read, watch);
      byte[] bytes = response.body.readNBytes(PIECE_BYTES);
      if (bytes.length < PIECE_BYTES) {
        response.finish();
        return new Piece(helper, bytes, true);
      }
      paused.put(read.id(), new Paused(response, System.nanoTime()));
      response = null;
      return new Piece(helper, bytes, false);
    } catch (IOException e) {
      throw new Unserved("a read by way of " + helper + " failed (" + e.getMessage() + ")");
    } finally {
      if (response != null) {
        response.close();
      }
    }
  }

  private Http.Response start(Relayed read, UnixSocket.Watch watch) throws IOException, Unserved {
    String method = read.flows() == null ? "GET" : "POST";
    var request = daemon.send(method, read.coflow(), read.suffix(), read.flows(), watch);
    return daemon.receive(request, watch);
  }

  private Http.Response resume(Relayed read, UnixSocket.Watch watch) throws IOException {
    Paused found = paused.remove(read.id());
    if (found == null) {
      throw new IOException("it was idle for too long");
    }
    found.response.watchWith(watch);
    return found.response;
  }

  void closeIdle() {
    paused.forEach(
        (id, read) -> {
          if (Daemon.passed(read.sinceNanos, IDLE_MAX) && paused.remove(id, read)) {
            read.response.close();
          }
        });
  }
}
