package tagflow.spark;

import java.io.OutputStream;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.Platform;

/** Hashes the bytes that are written to it. A row may fill most of the heap, so it gathers few. */
final class Digest extends OutputStream {
  private final byte[] buffer = new byte[4096];
  private int filled;
  private long earlier;

  static long of(byte[] bytes, int offset, int length, long seed) {
    return XXH64.hashUnsafeBytes(bytes, Platform.BYTE_ARRAY_OFFSET + (long) offset, length, seed);
  }

  /** The order of the two counts. */
  static long join(long first, long second) {
    return XXH64.hashLong(second, XXH64.hashLong(first, 0));
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    while (length > 0) {
      if (filled == buffer.length) {
        earlier = take();
      }
      int count = Math.min(length, buffer.length - filled);
      System.arraycopy(bytes, offset, buffer, filled, count);
      filled += count;
      offset += count;
      length -= count;
    }
  }

  /** Of all bytes since the last call. */
  long take() {
    long digest = of(buffer, 0, filled, earlier);
    filled = 0;
    earlier = 0;
    return digest;
  }
}
