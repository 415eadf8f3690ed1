package tagflow.spark;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import org.apache.spark.Partitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.python.PythonPartitioner;
import org.apache.spark.io.CompressionCodec$;
import org.apache.spark.io.LZ4CompressionCodec;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.shuffle.ShuffleWriter;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import scala.Option;
import scala.Product2;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;
import tagflow.spark.Messages.Tallied;

/** Spark's own writer, with a {@link Tally} of its rows, and files whose loss would be seen. */
final class MapWriter<K, V> extends ShuffleWriter<K, V> {
  private static final int PAGE_BYTES = 4096;

  private final ShuffleWriter<K, V> writer;
  private final ExecutorAgent agent;
  private final Partitioner partitioner;
  private final int shuffle;
  private final long map;

  /** Null if the rows cannot be counted. */
  private Tally tally;

  MapWriter(
      ShuffleWriter<K, V> writer, ShuffleDependency<?, ?, ?> of, long map, ExecutorAgent agent) {
    this.writer = writer;
    this.map = map;
    this.agent = agent;
    partitioner = of.partitioner();
    shuffle = of.shuffleId();
    // It is asked twice for each row, which would upset a user's own that has state.
    boolean isSparks = partitioner.getClass().getName().startsWith("org.apache.spark.");
    tally = isSparks && partitioner.numPartitions() > 1 ? new Tally() : null;
  }

  @Override
  public void write(Iterator<Product2<K, V>> records) throws IOException {
    writer.write(
        new AbstractIterator<>() {
          @Override
          public boolean hasNext() {
            return records.hasNext();
          }

          @Override
          public Product2<K, V> next() {
            Product2<K, V> record = records.next();
            if (tally != null) {
              note(partitioner.getPartition(record._1()), record._2());
            }
            return record;
          }
        });
    sync();
    if (tally != null) {
      // The driver has this before any question from a task that reads the output.
      agent.tell(new Tallied(shuffle, map, tally));
    }
  }

  private void note(int partition, Object value) {
    if (value instanceof UnsafeRow row) {
      tally.add(partition, row);
    } else if (value instanceof byte[] batch && partitioner instanceof PythonPartitioner) {
      tally = tally.addPickled(partition, batch) ? tally : null;
    } else {
      tally.addObject(partition, value);
    }
  }

  /**
   * A power cut or a failed writeback leaves zeros, and a daemon that opens the file later cannot
   * tell. Readers can, in blocks that LZ4 has checksummed and in an index that is lost whole.
   */
  private void sync() throws IOException {
    SparkConf conf = SparkEnv.get().conf();
    if (!conf.getBoolean("spark.shuffle.compress", true)
        || !(CompressionCodec$.MODULE$.createCodec(conf) instanceof LZ4CompressionCodec)) {
      syncIfOver(0, ".data");
    }
    syncIfOver(PAGE_BYTES, ".index");
  }

  private void syncIfOver(int bytes, String ending) throws IOException {
    File file = Packer.file(Batch.outputName(shuffle, map) + ending);
    if (file.length() > bytes) {
      try (var channel = FileChannel.open(file.toPath())) {
        channel.force(false);
      }
    }
  }

  @Override
  public Option<MapStatus> stop(boolean success) {
    return writer.stop(success);
  }

  @Override
  public long[] getPartitionLengths() {
    return writer.getPartitionLengths();
  }
}
