package tagflow.spark;

import java.io.File;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.spark.Partitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.api.python.PythonPartitioner;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.shuffle.ShuffleWriter;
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
  private final Digests digests = Digests.ofOriginals();

  /** Null once it is known that the rows must be {@link ReadBack read back}. */
  private Tally tally;

  /** The record that the writer has taken, until it asks for its partition. */
  private Product2<K, V> taken;

  /** Each task has its own copy of the dependency. */
  MapWriter(
      Supplier<ShuffleWriter<K, V>> sparks,
      ShuffleDependency<?, ?, ?> of,
      long map,
      ExecutorAgent agent) {
    this.map = map;
    this.agent = agent;
    partitioner = of.partitioner();
    shuffle = of;
    // The same rows in another order can combine to other values.
    tally = of.mapSideCombine() ? null : new Tally();
    Fields.set(of, "partitioner", new Overheard());
    writer = sparks.get();
  }

  /** A user's partitioner may have state, so it is asked only once for each record. */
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
    boolean hasChoice = partitioner.numPartitions() > 1;
    writer.write(
        new AbstractIterator<>() {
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
        });
    Syncs.ofMap(Batch.outputName(shuffle.shuffleId(), map));
  }

  private void note(int partition, Product2<K, V> record) {
    if (tally == null) {
      return;
    }
    Tally.Summary rows =
        record._2() instanceof byte[] batch && partitioner instanceof PythonPartitioner
            ? Pickles.summarize(batch)
            : digests.summarize(record._1(), record._2());
    if (rows == null) {
      tally = null;
    } else {
      tally.add(partition, rows);
    }
  }

  @Override
  public Option<MapStatus> stop(boolean success) {
    // This frees the writer's memory.
    Option<MapStatus> status = writer.stop(success);
    if (status.isDefined()) {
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
