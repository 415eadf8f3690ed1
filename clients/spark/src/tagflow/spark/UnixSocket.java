package tagflow.spark;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;

/** A Unix socket in the shape that Spark's bundled HTTP library wants. */
final class UnixSocket extends Socket {
  static final long CHECK_INTERVAL_MS = 100;

  /** Runs now and then while the socket is blocked, and ends the wait by throwing. */
  interface Watch {
    void check() throws IOException;
  }

  private final SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX);
  private final Selector selector = Selector.open();
  private final SelectionKey key;
  private Watch watch;

  UnixSocket(Path path) throws IOException {
    try {
      // A paused daemon with a full backlog then gives an error, not an endless wait.
      channel.configureBlocking(false);
      channel.connect(UnixDomainSocketAddress.of(path));
      key = channel.register(selector, 0);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  void watchWith(Watch watch) {
    this.watch = watch;
  }

  private void await(int operation) throws IOException {
    key.interestOps(operation);
    while (selector.select(ready -> {}, CHECK_INTERVAL_MS) == 0) {
      watch.check();
    }
  }

  @Override
  public InputStream getInputStream() {
    return new BulkInputStream() {
      @Override
      int readSome(byte[] into, int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(into, offset, length);
        int count;
        while ((count = channel.read(buffer)) == 0) {
          await(SelectionKey.OP_READ);
        }
        return count;
      }
    };
  }

  @Override
  public OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] from, int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(from, offset, length);
        while (buffer.hasRemaining()) {
          if (channel.write(buffer) == 0) {
            await(SelectionKey.OP_WRITE);
          }
        }
      }
    };
  }

  @Override
  public void close() {
    try (channel;
        selector) {
      // Both are closed on leaving.
    } catch (IOException e) {
      // Nothing that was written is still wanted.
    }
  }
}
