package tagflow.spark;

import java.io.File;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.spark.Partitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.shuffle.BaseShuffleHandle;
import org.apache.spark.shuffle.ShuffleWriter;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.sql.execution.UnsafeRowSerializer;
import scala.Option;
import scala.Product2;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;
import tagflow.spark.Messages.Tallied;

/** Spark's own writer, with a {@link Tally} of its rows, and files whose loss would be seen. */
final class MapWriter<K, V> extends ShuffleWriter<K, V> {
  private final ShuffleWriter<K, V> writer;
  private final ExecutorAgent agent;
  private final Partitioner partitioner;
  private final ShuffleDependency<?, ?, ?> shuffle;
  private final long map;
  private final long startNanos = System.nanoTime();

  /** Null unless the rows pass here as the very bytes that are written. Others are read back. */
  private final Tally passing;

  /** The record that the writer has taken, until it asks for its partition. */
  private Product2<K, V> taken;

  /** Each task has its own copy of the dependency. */
  MapWriter(
      Supplier<ShuffleWriter<K, V>> sparks,
      BaseShuffleHandle<?, ?, ?> handle,
      long map,
      ExecutorAgent agent) {
    this.map = map;
    this.agent = agent;
    shuffle = handle.dependency();
    partitioner = shuffle.partitioner();
    // The plain handle's writer holds on to objects. The others serialize each as they take it.
    boolean writesAtOnce = handle.getClass() != BaseShuffleHandle.class;
    boolean isSql = shuffle.serializer() instanceof UnsafeRowSerializer;
    passing = writesAtOnce && isSql ? new Tally() : null;
    if (passing != null) {
      Fields.set(shuffle, "partitioner", new Overheard());
    }
    writer = sparks.get();
  }

  /** A partitioner may have state, so it is asked only once for each record. */
  @SuppressWarnings("serial")
  private final class Overheard extends Partitioner {
    @Override
    public int numPartitions() {
      return partitioner.numPartitions();
    }

    @Override
    public int getPartition(Object key) {
      int partition = partitioner.getPartition(key);
      if (taken != null) {
        note(partition, taken);
        taken = null;
      }
      return partition;
    }
  }

  @Override
  public void write(Iterator<Product2<K, V>> records) throws IOException {
    writer.write(passing == null ? records : noting(records));
    Syncs.ofMap(Batch.outputName(shuffle.shuffleId(), map));
  }

  private Iterator<Product2<K, V>> noting(Iterator<Product2<K, V>> records) {
    boolean hasChoice = partitioner.numPartitions() > 1;
    return new AbstractIterator<>() {
      @Override
      public boolean hasNext() {
        return records.hasNext();
      }

      @Override
      public Product2<K, V> next() {
        Product2<K, V> record = records.next();
        if (taken != null) {
          throw Fields.unknownSpark(null);
        } else if (hasChoice) {
          taken = record;
        } else {
          note(0, record);
        }
        return record;
      }
    };
  }

  /** SQL's serializer writes no key. */
  private void note(int partition, Product2<K, V> record) {
    var row = (UnsafeRow) record._2();
    passing.add(
        partition,
        XXH64.hashUnsafeBytes(row.getBaseObject(), row.getBaseOffset(), row.getSizeInBytes(), 0));
  }

  @Override
  public Option<MapStatus> stop(boolean success) {
    // This frees the writer's memory.
    Option<MapStatus> status = writer.stop(success);
    if (status.isDefined()) {
      Tally tally = passing;
      if (tally == null) {
        File data = Packer.file(Batch.outputName(shuffle.shuffleId(), map) + ".data");
        tally = ReadBack.tally(shuffle, map, data, writer.getPartitionLengths());
      }
      long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      // The driver has this before any question from a task that reads the output.
      agent.tell(new Tallied(shuffle.shuffleId(), map, tally, millis));
    }
    return status;
  }

  @Override
  public long[] getPartitionLengths() {
    return writer.getPartitionLengths();
  }
}
