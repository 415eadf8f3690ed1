package tagflow.spark;

import java.io.BufferedInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.python.PythonPartitioner;
import org.apache.spark.network.util.LimitedInputStream;
import org.apache.spark.serializer.JavaSerializationStream;
import org.apache.spark.serializer.JavaSerializer;
import org.apache.spark.serializer.SerializationStream;
import org.apache.spark.serializer.Serializer;
import org.apache.spark.serializer.SerializerInstance;
import org.apache.spark.storage.ShuffleBlockId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.reflect.ClassTag$;

/**
 * Tallies a map's rows from its file, so as its readers will get them.
 *
 * <p>A row's bytes there can refer to the rows before it. So each is decoded, and the shuffle's own
 * serializer writes it again by itself. Nothing here looks inside a user's object.
 */
final class ReadBack implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReadBack.class);

  private final Digest digest = new Digest();
  private final SerializerInstance encoder;

  /** Null unless the serializer writes each object without regard to the others. */
  private final SerializationStream shared;

  ReadBack(Serializer serializer) {
    encoder = serializer.newInstance();
    if (serializer instanceof JavaSerializer) {
      // It forgets what it has written after each object, which is cheaper than a new stream.
      shared = new JavaSerializationStream(digest, 1, false);
      shared.flush();
      digest.take();
    } else {
      boolean canShare = serializer.supportsRelocationOfSerializedObjects();
      shared = canShare ? encoder.serializeStream(digest) : null;
    }
  }

  /** Null if the rows cannot be read. */
  static Tally tally(ShuffleDependency<?, ?, ?> shuffle, long map, File file, long[] lengths) {
    try (var rows = new ReadBack(shuffle.serializer())) {
      return rows.read(shuffle, map, file, lengths);
    } catch (Exception | StackOverflowError | OutOfMemoryError e) {
      LOG.warn("Cannot hash map {}, so it counts as changed if it runs again: {}", map, "" + e);
      return null;
    }
  }

  private Tally read(ShuffleDependency<?, ?, ?> shuffle, long map, File file, long[] lengths)
      throws IOException {
    var tally = new Tally();
    var decoder = shuffle.serializer().newInstance();
    boolean isPython = shuffle.partitioner() instanceof PythonPartitioner;
    long start = 0;
    for (int partition = 0; partition < lengths.length; start += lengths[partition++]) {
      if (lengths[partition] == 0) {
        continue;
      }
      try (var whole = new FileInputStream(file)) {
        whole.skipNBytes(start);
        var bytes = new BufferedInputStream(new LimitedInputStream(whole, lengths[partition]));
        var block = new ShuffleBlockId(shuffle.shuffleId(), map, partition);
        var plain = SparkEnv.get().serializerManager().wrapStream(block, bytes);
        try (var stream = decoder.deserializeStream(plain)) {
          for (var records = stream.asKeyValueIterator(); records.hasNext(); ) {
            var record = records.next();
            if (isPython && record._2() instanceof byte[] batch) {
              // The key only names the partition.
              for (long row : Pickles.digestsOfRows(batch)) {
                tally.add(partition, row);
              }
            } else {
              tally.add(partition, digestOf(record._1(), record._2()));
            }
          }
        }
      }
    }
    return tally;
  }

  long digestOf(Object key, Object value) {
    var any = ClassTag$.MODULE$.Any();
    if (shared != null) {
      shared.writeKey(key, any).writeValue(value, any).flush();
    } else {
      // Apart, since the order of the rows decides whether the two share an object in the file.
      encoder.serializeStream(digest).writeKey(key, any).close();
      encoder.serializeStream(digest).writeValue(value, any).close();
    }
    return digest.take();
  }

  @Override
  public void close() {
    if (shared != null) {
      shared.close();
    }
  }
}
