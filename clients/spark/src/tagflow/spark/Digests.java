package tagflow.spark;

import java.io.OutputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.spark.serializer.SerializerInstance;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.Platform;
import scala.Product;
import scala.reflect.ClassTag$;

/**
 * Hashes a row alike in every JVM. It leaves out two things that change with the order of a map's
 * input: the last digits of a double, and the order within a collection.
 */
final class Digests {
  private static final int DEPTH_MAX = 12;

  /** Leaves 24 bits of a double's fraction, or 7 digits. */
  private static final int BITS_ROUNDED = 28;

  /** Not a half, or round numbers would lie where the rounding turns. */
  private static final long ROUNDING = 0x9e3779bL;

  /** These collections of Scala's make their items as they are asked for, perhaps without end. */
  private static final ClassValue<Boolean> IS_LAZY =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type.getName().matches(".*(Range|View|Stream|Lazy).*");
        }
      };

  /** Null once it has failed: a value that the map combines need not be serializable. */
  private SerializerInstance serializer;

  private boolean isOpaque;
  private long doubles;

  Digests(SerializerInstance serializer) {
    this.serializer = serializer;
  }

  /** SplitMix64's step. Each field of each row takes one, so it must be cheap. */
  static long mix(long word) {
    word += 0x9e3779b97f4a7c15L;
    word = (word ^ word >>> 30) * 0xbf58476d1ce4e5b9L;
    word = (word ^ word >>> 27) * 0x94d049bb133111ebL;
    return word ^ word >>> 31;
  }

  static long ofBytes(byte[] bytes, int offset, int length) {
    return XXH64.hashUnsafeBytes(bytes, Platform.BYTE_ARRAY_OFFSET + (long) offset, length, 0);
  }

  private static long ofText(String text) {
    long digest = mix(text.length());
    for (int at = 0; at < text.length(); at++) {
      digest = (digest ^ text.charAt(at)) * 0x9e3779b97f4a7c15L;
    }
    return mix(digest);
  }

  static long ofRounded(long doubleBits) {
    return mix(doubleBits + ROUNDING >>> BITS_ROUNDED);
  }

  private long ofDouble(double number) {
    long bits = Double.doubleToLongBits(number);
    doubles += mix(bits);
    return ofRounded(bits);
  }

  /** A row has no types. As whole numbers, the words taken for doubles are all beyond 4e18. */
  private long ofFields(UnsafeRow row) {
    int nulls = UnsafeRow.calculateBitSetWidthInBytes(row.numFields());
    long digest = XXH64.hashUnsafeBytes(row.getBaseObject(), row.getBaseOffset(), nulls, 0);
    for (int field = 0; field < row.numFields(); field++) {
      double number = row.getDouble(field);
      boolean isDouble = Math.abs(number) > 1e-30 && Math.abs(number) < 1e30;
      digest = mix(digest + (isDouble ? ofDouble(number) : row.getLong(field)));
    }
    int fixed = nulls + row.numFields() * Long.BYTES;
    return XXH64.hashUnsafeBytes(
        row.getBaseObject(), row.getBaseOffset() + fixed, row.getSizeInBytes() - fixed, digest);
  }

  Tally.Summary summarize(Object key, Object value) {
    doubles = 0;
    long digest = mix(mix(of(key)) + of(value));
    return new Tally.Summary(1, digest, doubles);
  }

  private long of(Object whole) {
    isOpaque = false;
    try {
      long digest = ofPart(whole, 0);
      return isOpaque ? ofSerialized(whole) : digest;
    } catch (RuntimeException e) {
      // A user's collection need not give its items.
      return ofSerialized(whole);
    }
  }

  private long ofPart(Object part, int depth) {
    if (part instanceof UnsafeRow row) {
      return ofFields(row);
    } else if (part instanceof Integer || part instanceof Long || part instanceof Short) {
      return mix(((Number) part).longValue());
    } else if (part instanceof Double number) {
      return ofDouble(number);
    } else if (part instanceof Boolean || part instanceof Float || part instanceof Character) {
      return mix(part.hashCode());
    } else if (part instanceof String text) {
      return ofText(text);
    } else if (part instanceof byte[] bytes) {
      return ofBytes(bytes, 0, bytes.length);
    } else if (part instanceof double[] numbers) {
      return Arrays.stream(numbers).mapToLong(this::ofDouble).reduce(0, (a, b) -> mix(a + b));
    }
    isOpaque |= depth == DEPTH_MAX;
    return part == null || isOpaque ? 0 : mix(ofParts(part, depth + 1));
  }

  private long ofParts(Object parts, int depth) {
    long digest = 0;
    if (parts instanceof scala.collection.Iterable<?> items) {
      isOpaque |= IS_LAZY.get(items.getClass());
      for (var each = items.iterator(); !isOpaque && each.hasNext(); ) {
        digest += ofPart(each.next(), depth);
      }
    } else if (parts instanceof Product fields) {
      digest = fields.productPrefix().hashCode();
      for (int field = 0; field < fields.productArity(); field++) {
        digest = mix(digest + ofPart(fields.productElement(field), depth));
      }
    } else if (parts instanceof Row fields) {
      for (int field = 0; field < fields.length(); field++) {
        digest = mix(digest + ofPart(fields.get(field), depth));
      }
    } else if (parts instanceof Object[] fields) {
      for (Object field : fields) {
        digest = mix(digest + ofPart(field, depth));
      }
    } else if (parts instanceof Collection<?> items) {
      for (Object item : items) {
        digest += ofPart(item, depth);
      }
    } else if (parts instanceof Map<?, ?> map) {
      for (var entry : map.entrySet()) {
        digest += mix(mix(ofPart(entry.getKey(), depth)) + ofPart(entry.getValue(), depth));
      }
    } else {
      isOpaque = true;
    }
    return digest;
  }

  private long ofSerialized(Object whole) {
    try {
      if (serializer != null) {
        // A value may fill most of the heap, so its bytes are not gathered.
        var sink = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
        try (var stream = serializer.serializeStream(sink)) {
          stream.writeObject(whole, ClassTag$.MODULE$.Any());
        }
        return mix(sink.getChecksum().getValue());
      }
    } catch (Exception | StackOverflowError e) {
      serializer = null;
    }
    return whole.hashCode();
  }
}
