package tagflow.spark;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.spark.serializer.SerializerInstance;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;
import scala.Tuple2;
import scala.collection.AbstractIterator;

/**
 * Decodes Spark SQL's records, each a length and a row. Spark's own decoder takes a lock five times
 * for each, and what this saves pays for part of the daemons' work.
 */
final class Rows extends AbstractIterator<Object> {
  private static final String SERIALIZER =
      "org.apache.spark.sql.execution.UnsafeRowSerializerInstance";
  private static final int BUFFER_BYTES = 32 << 10;

  /** As in Spark's decoder, every record is the same object. */
  private final Tuple2<?, ?> record;

  private final UnsafeRow row;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
  private byte[] rowBytes = new byte[0];
  private InputStream stream;

  private Rows(Tuple2<?, ?> record) {
    this.record = record;
    row = (UnsafeRow) record._2();
  }

  /** Null for any other serializer. Spark decodes one sample, which shows that the format holds. */
  static Rows decoderFor(SerializerInstance serializer) {
    if (!serializer.getClass().getName().equals(SERIALIZER)) {
      return null;
    }
    byte[] bytes = {1, 2, 3, 4, 5, 6, 7, 8};
    var sample = ByteBuffer.allocate(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    var records =
        serializer.deserializeStream(new ByteArrayInputStream(sample.array())).asKeyValueIterator();
    var rows = new Rows(records.next());
    return !records.hasNext() && Arrays.equals(rows.row.getBytes(), bytes) ? rows : null;
  }

  /** Goes on with another stream, which it closes at its end. */
  Rows of(InputStream next) {
    stream = next;
    return this;
  }

  @Override
  public boolean hasNext() {
    return buffer.hasRemaining() || refill();
  }

  @Override
  public Object next() {
    while (buffer.remaining() < Integer.BYTES) {
      requireMore();
    }
    int length = buffer.getInt();
    if (length > rowBytes.length) {
      rowBytes = new byte[length];
    }
    int filled = 0;
    while (length - filled > buffer.remaining()) {
      int count = buffer.remaining();
      buffer.get(rowBytes, filled, count);
      filled += count;
      requireMore();
    }
    buffer.get(rowBytes, filled, length - filled);
    row.pointTo(rowBytes, Platform.BYTE_ARRAY_OFFSET, length);
    return record;
  }

  private void requireMore() {
    if (!refill()) {
      Platform.throwException(new EOFException("a shuffle block ends inside a row"));
    }
  }

  private boolean refill() {
    if (stream == null) {
      return false;
    }
    try {
      buffer.compact();
      int count = stream.readNBytes(buffer.array(), buffer.position(), buffer.remaining());
      buffer.limit(buffer.position() + count).rewind();
      if (count == 0) {
        stream.close();
        stream = null;
      }
    } catch (IOException e) {
      Platform.throwException(e);
    }
    return stream != null;
  }
}
