package tagflow.spark;

import static org.apache.spark.unsafe.array.ByteArrayMethods.roundNumberOfBytesToNearestWord;

import org.apache.spark.sql.catalyst.expressions.UnsafeArrayData;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.Platform;

/**
 * Hashes a row of Spark SQL, or a part of one, for {@link Digests}.
 *
 * <p>A row has no types, so arrays and structs are known by their layout: bits for nulls, and then
 * cells. A cell holds its value, or else a <em>place</em>, which is an offset and a size. A wrong
 * guess leaves out no value, and reads nothing beyond the row.
 */
record Cells(Digests digests, Object base, long offset, int size, int depth) {
  private static final int WORD = Long.BYTES;

  static long digest(Digests digests, UnsafeRow row) {
    int nulls = UnsafeRow.calculateBitSetWidthInBytes(row.numFields());
    return new Cells(digests, row.getBaseObject(), row.getBaseOffset(), row.getSizeInBytes(), 0)
        .ofFields(nulls, nulls + row.numFields() * WORD);
  }

  /** The cells go on until {@code end}, or in a struct until the first place. */
  private long ofFields(int nulls, int end) {
    long digest = ofBytes(0, nulls, 0);
    int done = end;
    for (int at = nulls; at < end; at += WORD) {
      long cell = word(at);
      digest = Digests.mix(digest + ofCell(cell));
      if (depth > 0 && end == size && isPlace(cell, at + WORD)) {
        done = end = start(cell);
      }
      if (isPlace(cell, done) && (int) cell >= 2 * WORD) {
        digest = ofBytes(done, start(cell), digest + ofPlace(cell));
        done = start(cell) + (int) cell;
      }
    }
    return ofBytes(done, size, digest);
  }

  /** As whole numbers, the words taken for doubles are all beyond 4e18. */
  private long ofCell(long cell) {
    double number = Double.longBitsToDouble(cell);
    return Math.abs(number) > 1e-30 && Math.abs(number) < 1e30 ? digests.ofDouble(number) : cell;
  }

  private long ofPlace(long place) {
    return new Cells(digests, base, offset + start(place), (int) place, depth + 1).ofAnything();
  }

  private long ofAnything() {
    // The first word is a count or the bits for nulls. In text, its upper half is not zero.
    if (size < 2 * WORD || size % WORD != 0 || word(0) >>> 32 != 0 || depth == Digests.DEPTH_MAX) {
      return ofBytes(0, size, 0);
    }
    long count = word(0);
    if (count > 0 && count < size) {
      int first = UnsafeArrayData.calculateHeaderPortionInBytes((int) count);
      if (first < size && isZero(WORD, first)) {
        for (int width = WORD; width > 0; width /= 2) {
          if (first + roundNumberOfBytesToNearestWord(count * width) == size) {
            return ofValues(first, (int) count, width);
          }
        }
        if (placesFillIt(first, first + count * WORD)) {
          return ofPlaces(first, (int) count);
        }
      }
    }
    return ofFields(WORD, size);
  }

  private long ofValues(int first, int count, int width) {
    var items = digests.new Items();
    int end = first + count * width;
    for (int at = first; at < end; at += width) {
      items.add(width == WORD ? Digests.mix(ofCell(word(at))) : ofBytes(at, at + width, 0));
    }
    return ofBytes(end, size, items.close());
  }

  private long ofPlaces(int first, int count) {
    var items = digests.new Items();
    for (int item = 0; item < count; item++) {
      items.add(ofPlace(word(first + item * WORD)));
    }
    return Digests.mix(items.close());
  }

  /** Whether these cells are places that follow each other, from their own end to that of all. */
  private boolean placesFillIt(int first, long end) {
    long next = end;
    for (int at = first; at < end; at += WORD) {
      if (next > size || start(word(at)) != next) {
        return false;
      }
      next += roundNumberOfBytesToNearestWord(word(at) & 0xffffffffL);
    }
    return next == size;
  }

  private boolean isPlace(long cell, int from) {
    int start = start(cell);
    return start >= from && start % WORD == 0 && start + (cell & 0xffffffffL) <= size;
  }

  private boolean isZero(int from, int to) {
    long bits = 0;
    for (int at = from; at < to; at += WORD) {
      bits |= word(at);
    }
    return bits == 0;
  }

  private static int start(long place) {
    return (int) (place >> 32);
  }

  private long word(int at) {
    return Platform.getLong(base, offset + at);
  }

  private long ofBytes(int from, int to, long seed) {
    return XXH64.hashUnsafeBytes(base, offset + from, to - from, seed);
  }
}
