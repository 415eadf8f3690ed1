package tagflow.spark;

import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.UnsafeArrayData;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.array.ByteArrayMethods;

/**
 * An array in a row of Spark SQL. A row has no types, so it is known by its layout: a count, a bit
 * for each null, and a cell for each item. A cell holds its item, or else an offset and a size.
 *
 * @param width of a cell that holds its item, or else 0
 */
record Cells(UnsafeRow row, int start, int size, int count, int width) {
  /** Null unless the field is an array of several items that starts at {@code from} or later. */
  static Cells in(UnsafeRow row, int field, int from) {
    long place = row.getLong(field);
    if (!liesWithin(place, from, row.getSizeInBytes()) || (int) place < 3 * Long.BYTES) {
      return null;
    }
    int start = (int) (place >> 32);
    int size = (int) place;
    long count = Platform.getLong(row.getBaseObject(), row.getBaseOffset() + start);
    if (count < 2 || count > size) {
      return null;
    }
    int body = size - UnsafeArrayData.calculateHeaderPortionInBytes((int) count);
    for (int width = Long.BYTES; width > 0; width /= 2) {
      if (ByteArrayMethods.roundNumberOfBytesToNearestWord(count * width) == body) {
        return new Cells(row, start, size, (int) count, width);
      }
    }
    var cells = new Cells(row, start, size, (int) count, 0);
    boolean isArray =
        body > count * Long.BYTES
            && IntStream.range(0, cells.count).allMatch(n -> liesWithin(cells.place(n), 0, size));
    return isArray ? cells : null;
  }

  private static boolean liesWithin(long place, int from, int to) {
    long start = place >> 32;
    return start >= from && start % Long.BYTES == 0 && start + (place & 0xffffffffL) <= to;
  }

  long digest(int item) {
    long place = width == 0 ? place(item) : (long) cell(item, width) << 32 | width;
    long isNull = word(Long.BYTES * (1 + item / Long.SIZE)) >>> item & 1;
    long offset = row.getBaseOffset() + start + (place >> 32);
    return XXH64.hashUnsafeBytes(row.getBaseObject(), offset, (int) place, isNull);
  }

  private long place(int item) {
    return word(cell(item, Long.BYTES));
  }

  private int cell(int item, int bytes) {
    return UnsafeArrayData.calculateHeaderPortionInBytes(count) + item * bytes;
  }

  private long word(int at) {
    return Platform.getLong(row.getBaseObject(), row.getBaseOffset() + start + at);
  }
}
