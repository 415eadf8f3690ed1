package tagflow.spark;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.spark.SparkConf;
import org.apache.spark.serializer.JavaSerializer;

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
      throw new UnsupportedOperationException();
    }
  }

  public static void main(String[] args) {
    hashesByContent("a large array", n -> LongStream.range(n, n + LARGE_BYTES / 8).toArray());
    hashesByContent("a long text", n -> Integer.toString(n).repeat(LARGE_BYTES));
    hashesByContent("a closed list", Closed::new);
    hashesByContent("a cycle", ObjectCheck::cycle);
    Object chain = null;
    for (int link = 0; link < 100_000; link++) {
      chain = new AtomicReference<>(chain);
    }
    // Stock shuffle may only combine such a value, and never serialize it.
    new Digests(new JavaSerializer(new SparkConf()).newInstance()).summarize(0, chain);
    Comparator<String> javas = Comparator.comparing(String::length);
    Supplier<Object> closure = () -> javas;
    if (!Fields.captured(closure).toList().equals(List.of(closure, javas))) {
      throw new AssertionError("a closure has captured something else");
    }
  }

  private static Object cycle(int item) {
    List<Object> list = new ArrayList<>();
    list.addAll(List.of(item, list, list));
    return list;
  }

  private static void hashesByContent(String what, IntFunction<Object> make) {
    var digests = new Digests(new JavaSerializer(new SparkConf()).newInstance());
    IntFunction<Object> hash = n -> digests.summarize(0, make.apply(n));
    if (!hash.apply(1).equals(hash.apply(1)) || hash.apply(1).equals(hash.apply(2))) {
      throw new AssertionError(what + " is not hashed by its content");
    }
  }
}
