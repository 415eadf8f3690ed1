package tagflow.spark;

import java.io.Serializable;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.Platform;

/**
 * Sums over the rows of one attempt of a map, which do not depend on their order.
 *
 * <p>Other bytes alone prove nothing: a sum of floats or a time of day differs in each attempt, and
 * every row still comes once. Harm is done when rows go to other partitions.
 */
final class Tally implements Serializable {
  private static final long serialVersionUID = 1;

  /** The fields of a wider row share them. The last has the bytes of those of variable length. */
  private static final int COLUMNS = 9;

  /** Of each row's partition, so it is the same if each partition got as many rows. */
  private long counts;

  /** Of each row's bytes and partition. */
  private long rows;

  private boolean hasEveryByte = true;
  private boolean hasColumns = true;

  /** Of each column's values, and of those with their partitions. */
  private final long[] values = new long[COLUMNS];

  private final long[] placed = new long[COLUMNS];

  /** SplitMix64's step. Each field of each row takes one, so it must be cheap. */
  private static long mix(long word) {
    word += 0x9e3779b97f4a7c15L;
    word = (word ^ word >>> 30) * 0xbf58476d1ce4e5b9L;
    word = (word ^ word >>> 27) * 0x94d049bb133111ebL;
    return word ^ word >>> 31;
  }

  private static long weight(int partition) {
    return mix(partition) | 1;
  }

  void add(int partition, UnsafeRow row) {
    long weight = weight(partition);
    int fields = row.numFields();
    int nulls = UnsafeRow.calculateBitSetWidthInBytes(fields);
    long whole = hash(row, 0, nulls);
    for (int field = 0; field < fields; field++) {
      long value = mix(row.getLong(field) + field);
      place(field % (COLUMNS - 1), value, weight);
      whole = whole * 31 + value;
    }
    long rest = hash(row, nulls + fields * Long.BYTES, row.getSizeInBytes());
    place(COLUMNS - 1, rest, weight);
    rows += mix(whole + rest) * weight;
    counts += weight;
  }

  private static long hash(UnsafeRow row, int first, int end) {
    return XXH64.hashUnsafeBytes(row.getBaseObject(), row.getBaseOffset() + first, end - first, 0);
  }

  /** Rows that Python has pickled together. Returns false if they cannot be counted. */
  boolean addPickled(int partition, byte[] batch) {
    long weight = weight(partition);
    Pickles.Summary summary = Pickles.summarize(batch, (at, size) -> hash(batch, at, size));
    if (summary == null) {
      return false;
    }
    place(0, summary.sum(), weight);
    hasColumns &= !summary.hasCycle();
    rows += hash(batch, 0, batch.length) * weight;
    counts += summary.rows() * weight;
    return true;
  }

  private static long hash(byte[] bytes, int offset, int length) {
    return XXH64.hashUnsafeBytes(bytes, Platform.BYTE_ARRAY_OFFSET + (long) offset, length, 0);
  }

  /** Most objects' hashes may differ from one JVM to the next. */
  void addObject(int partition, Object value) {
    hasEveryByte = false;
    counts += weight(partition);
    if (value instanceof String || value instanceof Long || value instanceof Integer) {
      place(0, mix(value.hashCode()), weight(partition));
    }
  }

  private void place(int column, long value, long weight) {
    values[column] += value;
    placed[column] += value * weight;
  }

  /** Whether a partition has another number of rows, or a column's values are dealt another way. */
  boolean showsMovedRows(Tally other) {
    return counts != other.counts
        || hasColumns
            && other.hasColumns
            && IntStream.range(0, COLUMNS)
                .anyMatch(i -> values[i] == other.values[i] && placed[i] != other.placed[i]);
  }

  boolean showsSameRows(Tally other) {
    return hasEveryByte && other.hasEveryByte && counts == other.counts && rows == other.rows;
  }
}
