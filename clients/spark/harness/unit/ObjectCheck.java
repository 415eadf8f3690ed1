package tagflow.spark;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.apache.spark.SparkConf;
import org.apache.spark.serializer.JavaSerializer;
import org.apache.spark.serializer.KryoSerializer;
import org.apache.spark.serializer.Serializer;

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
    var java = new JavaSerializer(new SparkConf());
    differ(java, "a large array", n -> LongStream.range(n, n + LARGE_BYTES / 8).toArray());
    differ(java, "a long text", n -> Integer.toString(n).repeat(LARGE_BYTES));
    differ(java, "a large object", n -> new AtomicReference<>(new byte[LARGE_BYTES + n]));
    differ(java, "a closed list", Closed::new);
    for (Serializer each : List.of(java, new KryoSerializer(new SparkConf()))) {
      differ(each, "a cycle", ObjectCheck::cycle);
      differ(each, "a number's type", n -> n == 1 ? (Object) 1 : (Object) 1L);
      differ(each, "an empty array", n -> n == 1 ? null : new double[0]);
      differ(each, "an array's type", n -> n == 1 ? new int[] {1} : new long[] {1});
      differ(each, "a text's type", n -> n == 1 ? "a" : new StringBuilder("a"));
    }
    // Small numbers, texts that each have a place in the memo, and references to the first.
    longTupleIsRead(15_000_000, new byte[] {'K', 0});
    longTupleIsRead(4_000_000, new byte[] {(byte) 0x8c, 1, 'a', (byte) 0x94});
    longTupleIsRead(15_000_000, new byte[] {'h', 0});
  }

  /** The batch is the tuple, and then None. It is too large to be cut, and its end still counts. */
  private static void longTupleIsRead(int items, byte[] item) {
    var pickle = ByteBuffer.allocate(items * item.length + 11).put("]((".getBytes());
    pickle.put(new byte[] {(byte) 0x8c, 1, 'a', (byte) 0x94});
    for (int n = 0; n < items; n++) {
      pickle.put(item);
    }
    byte[] bytes = pickle.put("tNe.".getBytes()).array();
    long before = LongStream.of(Pickles.digestsOfRows(bytes)).sum();
    bytes[bytes.length - 3] = ')';
    if (before == LongStream.of(Pickles.digestsOfRows(bytes)).sum()) {
      throw new AssertionError("a batch with a long tuple was not read");
    }
  }

  private static Object cycle(int item) {
    List<Object> list = new ArrayList<>();
    list.addAll(List.of(item, list, list));
    return list;
  }

  /** The values made of 1 and 2 hash differently, whatever came before them. */
  private static void differ(Serializer serializer, String what, IntFunction<Object> make) {
    try (var rows = new ReadBack(serializer)) {
      long first = rows.digestOf(0, make.apply(1));
      if (first == rows.digestOf(0, make.apply(2)) || first != rows.digestOf(0, make.apply(1))) {
        throw new AssertionError(what + " is not hashed by its content");
      }
    }
  }
}
