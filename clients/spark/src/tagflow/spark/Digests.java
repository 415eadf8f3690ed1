package tagflow.spark;

import java.io.OutputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
 * Hashes a row alike in every JVM. Every bit of a double counts, and the order within a collection:
 * nothing tells the noise of a sum from two rows that are nearly alike and have traded places.
 */
final class Digests {
  private static final int DEPTH_MAX = 12;

  /**
   * These collections hold their items. Any other may make them as they are asked for, only once or
   * without end, or wrap one that does.
   */
  private static final Pattern HOLDERS =
      Pattern.compile(
          """
          scala\\.collection\\.(im)?mutable\\.(?!.*(Range|View|Stream|Lazy|anon|Default|Key)).*
          | org\\.apache\\.spark\\.util\\.collection\\.CompactBuffer
          | java\\.util\\.((Arrays\\$)?ArrayList | LinkedList | ArrayDeque
              | (Hash|LinkedHash|Tree)(Map|Set) | ImmutableCollections.*
              | Collections\\$(Empty|Singleton).*)
          """,
          Pattern.COMMENTS);

  private static final ClassValue<Boolean> HOLDS_ITEMS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return HOLDERS.matcher(type.getName()).matches();
        }
      };

  /** Null for the job's own objects. */
  private final SerializerInstance serializer;

  private boolean isOpaque;

  private Digests(SerializerInstance serializer) {
    this.serializer = serializer;
  }

  /** It only looks at a row, and gives no summary of one with a class that it does not know. */
  static Digests ofOriginals() {
    return new Digests(null);
  }

  /** It serializes what it does not know, which may change that, or throw. */
  static Digests ofCopies(SerializerInstance serializer) {
    return new Digests(serializer);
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

  Tally.Summary summarize(Object key, Object value) {
    long ofKey = of(key);
    long digest = isOpaque ? 0 : mix(mix(ofKey) + of(value));
    return isOpaque ? null : new Tally.Summary(1, digest);
  }

  private long of(Object whole) {
    long digest = 0;
    isOpaque = false;
    try {
      digest = ofPart(whole, 0);
    } catch (RuntimeException e) {
      // A user's product or row need not give its fields.
      isOpaque = true;
    }
    if (!isOpaque || serializer == null) {
      return digest;
    }
    isOpaque = false;
    return ofSerialized(whole);
  }

  private long ofPart(Object part, int depth) {
    if (part instanceof UnsafeRow row) {
      return XXH64.hashUnsafeBytes(
          row.getBaseObject(), row.getBaseOffset(), row.getSizeInBytes(), 0);
    } else if (part instanceof Integer || part instanceof Long || part instanceof Short) {
      return mix(((Number) part).longValue());
    } else if (part instanceof Double number) {
      return mix(Double.doubleToLongBits(number));
    } else if (part instanceof Boolean || part instanceof Float || part instanceof Character) {
      return mix(part.hashCode());
    } else if (part instanceof String text) {
      return ofText(text);
    } else if (part instanceof byte[] bytes) {
      return ofBytes(bytes, 0, bytes.length);
    } else if (part instanceof double[] numbers) {
      var bits = Arrays.stream(numbers).mapToLong(Double::doubleToLongBits);
      return bits.reduce(0, (a, b) -> mix(a + b));
    } else if (part instanceof long[] numbers) {
      return Arrays.stream(numbers).reduce(0, (a, b) -> mix(a + b));
    } else if (part instanceof int[] numbers) {
      return Arrays.stream(numbers).asLongStream().reduce(0, (a, b) -> mix(a + b));
    } else if (part instanceof float[] numbers) {
      var bits = IntStream.range(0, numbers.length).mapToLong(n -> Float.hashCode(numbers[n]));
      return bits.reduce(0, (a, b) -> mix(a + b));
    }
    isOpaque |= depth == DEPTH_MAX;
    return part == null || isOpaque ? 0 : mix(ofParts(part, depth + 1));
  }

  private long ofParts(Object parts, int depth) {
    long digest = 0;
    if (HOLDS_ITEMS.get(parts.getClass())) {
      digest = ofItems(parts, depth);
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
    } else {
      isOpaque = true;
    }
    return digest;
  }

  private long ofItems(Object holder, int depth) {
    long digest = 0;
    if (holder instanceof scala.collection.Iterable<?> all) {
      for (var each = all.iterator(); !isOpaque && each.hasNext(); ) {
        digest = mix(digest + ofPart(each.next(), depth));
      }
    } else if (holder instanceof Collection<?> all) {
      for (Object item : all) {
        digest = mix(digest + ofPart(item, depth));
      }
    } else if (holder instanceof Map<?, ?> map) {
      for (var entry : map.entrySet()) {
        digest = mix(mix(digest + ofPart(entry.getKey(), depth)) + ofPart(entry.getValue(), depth));
      }
    } else {
      isOpaque = true;
    }
    return digest;
  }

  private long ofSerialized(Object whole) {
    // A value may fill most of the heap, so its bytes are not gathered.
    var sink = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
    try (var stream = serializer.serializeStream(sink)) {
      stream.writeObject(whole, ClassTag$.MODULE$.Any());
    }
    return mix(sink.getChecksum().getValue());
  }
}
