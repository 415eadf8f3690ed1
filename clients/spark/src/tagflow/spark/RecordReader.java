package tagflow.spark;

import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.InterruptibleIterator;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.serializer.SerializerInstance;
import org.apache.spark.shuffle.ShuffleReader;
import org.apache.spark.util.collection.ExternalSorter;
import scala.Option;
import scala.Product2;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;
import tagflow.spark.Read.Block;

/** Turns a read's blocks into the records that the dependency promises: combined, and sorted. */
final class RecordReader<K, C> implements ShuffleReader<K, C> {
  private final ShuffleDependency<K, Object, C> dependency;
  private final Read read;
  private final List<List<Block>> blocks;
  private final Router router;

  RecordReader(
      ShuffleDependency<K, Object, C> dependency, Router router, List<List<Block>> blocks) {
    this.dependency = dependency;
    this.router = router;
    this.blocks = blocks;
    read = router.read;
  }

  @Override
  @SuppressWarnings({"unchecked", "rawtypes"})
  public Iterator<Product2<K, C>> read() {
    Iterator records = new InterruptibleIterator<>(read.task(), new Records(router.fetch(blocks)));
    if (dependency.aggregator().isDefined()) {
      var aggregator = dependency.aggregator().get();
      records =
          dependency.mapSideCombine()
              ? aggregator.combineCombinersByKey(records, read.task())
              : aggregator.combineValuesByKey(records, read.task());
    }
    if (dependency.keyOrdering().isDefined()) {
      records = sorter().insertAllAndUpdateMetrics(records);
    }
    return records instanceof InterruptibleIterator
        ? records
        : new InterruptibleIterator<>(read.task(), records);
  }

  /** Spark 4.1 added a parameter, whose default Java cannot leave out. */
  @SuppressWarnings("unchecked")
  private ExternalSorter<K, C, C> sorter() {
    Constructor<?> constructor = ExternalSorter.class.getConstructors()[0];
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                read.task(),
                Option.empty(),
                Option.empty(),
                dependency.keyOrdering(),
                dependency.serializer()));
    try {
      for (int n = arguments.size() + 1; n <= constructor.getParameterCount(); n++) {
        arguments.add(
            ExternalSorter.class.getMethod("$lessinit$greater$default$" + n).invoke(null));
      }
      return (ExternalSorter<K, C, C>) constructor.newInstance(arguments.toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this jar was built for another version of Spark", e);
    }
  }

  /** The records of each stream in turn. */
  private final class Records extends AbstractIterator<Object> {
    private final SerializerInstance serializer = dependency.serializer().newInstance();
    private final Rows rows = Rows.decoderFor(serializer);
    private final java.util.Iterator<InputStream> streams;
    private Iterator<?> current = Option.empty().iterator();
    private boolean done;

    Records(java.util.Iterator<InputStream> streams) {
      this.streams = streams;
    }

    @Override
    public boolean hasNext() {
      while (!done && !current.hasNext()) {
        if (streams.hasNext()) {
          InputStream stream = streams.next();
          current =
              rows != null
                  ? rows.of(stream)
                  : serializer.deserializeStream(stream).asKeyValueIterator();
        } else {
          done = true;
          read.task().taskMetrics().mergeShuffleReadMetrics();
        }
      }
      return !done;
    }

    @Override
    public Object next() {
      hasNext();
      read.metrics().incRecordsRead(1);
      return current.next();
    }
  }
}
