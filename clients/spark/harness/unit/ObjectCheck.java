package tagflow.spark;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.apache.spark.SparkConf;
import org.apache.spark.serializer.JavaSerializer;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;

/** Users' objects that stock shuffle takes. The heap must be too small for two of the largest. */
final class ObjectCheck {
  private static final int LARGE_BYTES = 70 << 20;

  @SuppressWarnings("serial")
  private static final class Closed extends ArrayList<Object> {
    Closed(int item) {
      add(item);
    }

    @Override
    public Iterator<Object> iterator() {
      throw new AssertionError("a user's collection was asked for its items");
    }
  }

  public static void main(String[] args) {
    hashesByContent("a large array", n -> LongStream.range(n, n + LARGE_BYTES / 8).toArray());
    hashesByContent("a long text", n -> Integer.toString(n).repeat(LARGE_BYTES));
    hashesByContent("a large object", n -> new AtomicReference<>(new byte[LARGE_BYTES + n]));
    hashesByContent("a closed list", Closed::new);
    hashesByContent("a cycle", ObjectCheck::cycle);
    Object wrapped = List.of(Collections.unmodifiableCollection(new Closed(1)));
    if (Digests.ofOriginals().summarize(0, wrapped) != null) {
      throw new AssertionError("an unknown object has a summary");
    }
    // Small numbers, and then texts that each have a place in the memo.
    longTupleIsRead(15_000_000, new byte[] {'K', 0});
    longTupleIsRead(4_000_000, new byte[] {(byte) 0x8c, 1, 'a', (byte) 0x94});
    anyWordsAreHashed();
  }

  /** The batch is the tuple, and then None. */
  private static void longTupleIsRead(int items, byte[] item) {
    var pickle = ByteBuffer.allocate(items * item.length + 7).put("]((".getBytes());
    for (int n = 0; n < items; n++) {
      pickle.put(item);
    }
    if (Pickles.summarize(pickle.put("tNe.".getBytes()).array()).rows() != 2) {
      throw new AssertionError("a batch with a long tuple was not read");
    }
  }

  /** Many of these rows look as if they had arrays. No byte beyond a row may count. */
  private static void anyWordsAreHashed() {
    var random = new Random(1);
    var row = new UnsafeRow(2);
    long[] words = new long[40];
    for (int round = 0; round < 200_000; round++) {
      int length = random.nextInt(3, 20);
      for (int at = 0; at < length; at++) {
        long place = random.nextLong(8) << 35 | random.nextInt(12) * 8;
        words[at] = random.nextBoolean() ? place : random.nextInt(5);
      }
      row.pointTo(words, Platform.LONG_ARRAY_OFFSET, length * 8);
      var before = Digests.ofOriginals().summarize(0, row);
      Arrays.fill(words, length, words.length, random.nextLong());
      if (!before.equals(Digests.ofOriginals().summarize(0, row))) {
        throw new AssertionError("bytes beyond a row were hashed");
      }
    }
  }

  private static Object cycle(int item) {
    List<Object> list = new ArrayList<>();
    list.addAll(List.of(item, list, list));
    return list;
  }

  private static void hashesByContent(String what, IntFunction<Object> make) {
    var digests = Digests.ofCopies(new JavaSerializer(new SparkConf()).newInstance());
    IntFunction<Object> hash = n -> digests.summarize(0, make.apply(n));
    if (!hash.apply(1).equals(hash.apply(1)) || hash.apply(1).equals(hash.apply(2))) {
      throw new AssertionError(what + " is not hashed by its content");
    }
  }
}
