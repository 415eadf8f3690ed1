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

  /** For rows of Spark SQL: of each column's values, and of those with their partitions. */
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
      values[field % (COLUMNS - 1)] += value;
      placed[field % (COLUMNS - 1)] += value * weight;
      whole = whole * 31 + value;
    }
    long rest = hash(row, nulls + fields * Long.BYTES, row.getSizeInBytes());
    values[COLUMNS - 1] += rest;
    placed[COLUMNS - 1] += rest * weight;
    rows += mix(whole + rest) * weight;
    counts += weight;
  }

  private static long hash(UnsafeRow row, int first, int end) {
    return XXH64.hashUnsafeBytes(row.getBaseObject(), row.getBaseOffset() + first, end - first, 0);
  }

  /** So many rows that Python has pickled together. */
  void add(int partition, byte[] batch, int count) {
    long weight = weight(partition);
    rows += XXH64.hashUnsafeBytes(batch, Platform.BYTE_ARRAY_OFFSET, batch.length, 0) * weight;
    counts += count * weight;
  }

  /** An object, whose hash may differ from one JVM to the next. */
  void add(int partition) {
    hasEveryByte = false;
    counts += weight(partition);
  }

  /** Whether a partition has another number of rows, or a column's values are dealt another way. */
  boolean showsMovedRows(Tally other) {
    return counts != other.counts
        || IntStream.range(0, COLUMNS)
            .anyMatch(i -> values[i] == other.values[i] && placed[i] != other.placed[i]);
  }

  boolean showsSameRows(Tally other) {
    return hasEveryByte && other.hasEveryByte && counts == other.counts && rows == other.rows;
  }
}
