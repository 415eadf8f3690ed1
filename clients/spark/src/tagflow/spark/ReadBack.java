package tagflow.spark;

import java.io.BufferedInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.util.LimitedInputStream;
import org.apache.spark.storage.ShuffleBlockId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tallies a map's rows from its file. To serialize or iterate a user's own object may use it up, so
 * that is only ever done to these copies.
 */
final class ReadBack {
  private static final Logger LOG = LoggerFactory.getLogger(ReadBack.class);

  private ReadBack() {}

  /** If the rows cannot be read, it is like no other attempt's. */
  static Tally tally(ShuffleDependency<?, ?, ?> shuffle, long map, File file, long[] lengths) {
    var tally = new Tally();
    try {
      read(shuffle, map, file, lengths, tally);
    } catch (Exception | StackOverflowError | OutOfMemoryError e) {
      LOG.warn("Cannot hash map {}, so it counts as changed if it runs again: {}", map, "" + e);
      tally.add(0, new Tally.Summary(ThreadLocalRandom.current().nextInt(), map));
    }
    return tally;
  }

  private static void read(
      ShuffleDependency<?, ?, ?> shuffle, long map, File file, long[] lengths, Tally tally)
      throws IOException {
    var decoder = shuffle.serializer().newInstance();
    var digests = Digests.ofCopies(shuffle.serializer().newInstance());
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
          for (var rows = stream.asKeyValueIterator(); rows.hasNext(); ) {
            var row = rows.next();
            tally.add(partition, digests.summarize(row._1(), row._2()));
          }
        }
      }
    }
  }
}
