package tagflow.spark;

import java.io.ByteArrayOutputStream;
import org.sparkproject.guava.hash.HashCode;
import org.sparkproject.guava.hash.Hasher;
import org.sparkproject.guava.hash.Hashing;

/**
 * The first bytes of a block, as a 128-bit digest. Only a failure asks for that, and copying is
 * several times cheaper than hashing, so bytes are kept as they are while there are few.
 */
final class Prefix extends ByteArrayOutputStream {
  /** See journal/spark-speed.md. */
  private static final int KEPT_BYTES_MAX = 2 << 20;

  /** Null while every byte is kept. */
  private Hasher hasher;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (hasher == null && length <= KEPT_BYTES_MAX - count) {
      super.write(bytes, offset, length);
    } else {
      hasher().putBytes(bytes, offset, length);
    }
  }

  @Override
  public void reset() {
    super.reset();
    hasher = null;
  }

  /** Nothing more may be written before a {@link #reset}. */
  HashCode digest() {
    return hasher().hash();
  }

  private Hasher hasher() {
    if (hasher == null) {
      hasher = Hashing.murmur3_128().newHasher().putBytes(buf, 0, count);
    }
    return hasher;
  }
}
