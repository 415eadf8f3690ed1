package tagflow.spark;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.FetchFailed;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.internal.config.package$;
import org.apache.spark.io.CompressionCodec$;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockFetcherIterator;
import org.apache.spark.storage.ShuffleBlockId;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.util.SystemClock;
import scala.Function2;
import scala.Tuple2;
import scala.Tuple3;
import scala.collection.JavaConverters;
import scala.collection.Seq;

/** One task's read of a range of a shuffle's partitions, and the calls into Spark that it needs. */
record Read(
    ShuffleDependency<?, ?, ?> dependency,
    int startMap,
    int endMap,
    int startPartition,
    int endPartition,
    TaskContext task,
    ShuffleReadMetricsReporter metrics) {

  static final String DROPPED = "Spark has given up a map output that this read needs";

  private static final package$ CONFIG = package$.MODULE$;

  private static final Comparator<Tuple3<BlockId, Object, Object>> IN_FILE_ORDER =
      Comparator.comparing((Tuple3<BlockId, Object, Object> block) -> (Integer) block._3())
          .thenComparingInt(block -> ((ShuffleBlockId) block._1()).reduceId());

  /** One partition of one map's output. It is never empty, and its size is approximate. */
  record Block(BlockManagerId address, ShuffleBlockId id, long size, int mapIndex) {
    int partition() {
      return id.reduceId();
    }

    /** Throws Spark's fetch failure, which is a checked exception, and so never returns. */
    AssertionError fail(String reason, Throwable cause) {
      Platform.throwException(
          new FetchFailedException(
              address, id.shuffleId(), id.mapId(), mapIndex, id.reduceId(), reason, cause));
      return new AssertionError(reason);
    }
  }

  /** The blocks to read, by the executor that holds them, and then by map and partition. */
  List<List<Block>> locate() {
    var tracker = SparkEnv.get().mapOutputTracker();
    var found =
        tracker.getMapSizesByExecutorId(
            dependency.shuffleId(), startMap, endMap, startPartition, endPartition);
    List<List<Block>> byExecutor = new ArrayList<>();
    while (found.hasNext()) {
      var executor = found.next();
      List<Block> blocks = new ArrayList<>();
      for (var each = executor._2().iterator(); each.hasNext(); ) {
        var block = each.next();
        var id = (ShuffleBlockId) block._1();
        blocks.add(new Block(executor._1(), id, (Long) block._2(), (Integer) block._3()));
      }
      byExecutor.add(blocks);
    }
    return byExecutor;
  }

  boolean coversAllMaps() {
    return startMap == 0 && endMap == Integer.MAX_VALUE;
  }

  /** Whether a map's adjacent blocks may be decoded as one stream. */
  boolean joinsPartitions() {
    return SortShuffleManager.canUseBatchFetch(startPartition, endPartition, task) && joinsMaps();
  }

  /** Whether the blocks of one partition can. Spark's push-based shuffle relies on the same. */
  boolean joinsMaps() {
    SparkConf conf = SparkEnv.get().conf();
    var codecs = CompressionCodec$.MODULE$;
    return dependency.serializer().supportsRelocationOfSerializedObjects()
        && !(Boolean) conf.get(CONFIG.IO_ENCRYPTION_ENABLED())
        && (!(Boolean) conf.get(CONFIG.SHUFFLE_COMPRESS())
            || codecs.supportsConcatenationOfSerializedStreams(codecs.createCodec(conf)));
  }

  /** Decrypts and decompresses. */
  InputStream decode(BlockId id, InputStream stored) {
    return SparkEnv.get().serializerManager().wrapStream(id, stored);
  }

  /**
   * Reads blocks by stock shuffle, decoded and in any order.
   *
   * @param wholeMaps whether each map has all of its located blocks here. Only then may Spark's
   *     fetcher join them, as it reads from a map's first to its last, and so any that are left out
   */
  Iterator<Tuple2<BlockId, InputStream>> fetch(List<Block> blocks, boolean wholeMaps) {
    return fetch(blocks, this::decode, wholeMaps && joinsPartitions());
  }

  /** Reads one block by stock shuffle, as it is stored. */
  InputStream fetchStored(Block block) {
    return fetch(List.of(block), (id, stored) -> stored, false).next()._2();
  }

  /**
   * Takes a step of stock shuffle. A fetch failure gives its executor to {@code rescue}, and stands
   * only if that returns null.
   */
  <T> T unlessRescued(Supplier<T> step, Function<String, T> rescue) {
    var earlier = task.fetchFailed();
    try {
      return step.get();
    } catch (Exception e) {
      if (e instanceof FetchFailedException failure
          && failure.toTaskFailedReason() instanceof FetchFailed reason
          && reason.bmAddress() != null) {
        // Making one marks the task, which would fail at its end.
        task.setFetchFailed(earlier.isEmpty() ? null : earlier.get());
        T instead = rescue.apply(reason.bmAddress().executorId());
        if (instead != null) {
          return instead;
        }
        task.setFetchFailed(failure);
      }
      throw e;
    }
  }

  /** Stock shuffle would take from seconds to minutes to say the same. */
  private void failIfLost(List<Block> blocks) {
    ExecutorAgent agent = ExecutorAgent.current();
    if (agent == null) {
      return;
    }
    Whereabouts whereabouts = agent.whereabouts(dependency.shuffleId());
    for (Block block : blocks) {
      String reason =
          whereabouts.isDropped(block) ? DROPPED : agent.whyLost(block.address().executorId());
      if (reason != null) {
        throw block.fail(reason, null);
      }
    }
  }

  @SuppressWarnings("deprecation") // Scala 2.12 has no other converters.
  private Iterator<Tuple2<BlockId, InputStream>> fetch(
      List<Block> blocks, Function2<BlockId, InputStream, InputStream> wrap, boolean join) {
    if (blocks.isEmpty()) {
      return Collections.emptyIterator();
    }
    failIfLost(blocks);
    Map<BlockManagerId, List<Tuple3<BlockId, Object, Object>>> grouped = new LinkedHashMap<>();
    for (Block block : blocks) {
      grouped
          .computeIfAbsent(block.address(), address -> new ArrayList<>())
          .add(new Tuple3<>(block.id(), block.size(), block.mapIndex()));
    }
    List<Tuple2<BlockManagerId, Seq<Tuple3<BlockId, Object, Object>>>> wanted = new ArrayList<>();
    // The fetcher reads a map's neighbours in the list as one range, from the first to the last.
    grouped.values().forEach(each -> each.sort(IN_FILE_ORDER));
    grouped.forEach(
        (address, each) -> wanted.add(new Tuple2<>(address, JavaConverters.asScalaBuffer(each))));

    SparkEnv env = SparkEnv.get();
    SparkConf conf = env.conf();
    var fetcher =
        new ShuffleBlockFetcherIterator(
            task,
            env.blockManager().blockStoreClient(),
            env.blockManager(),
            env.mapOutputTracker(),
            JavaConverters.asScalaIterator(wanted.iterator()),
            wrap,
            (Long) conf.get(CONFIG.REDUCER_MAX_SIZE_IN_FLIGHT()) << 20,
            (Integer) conf.get(CONFIG.REDUCER_MAX_REQS_IN_FLIGHT()),
            (Integer) conf.get(CONFIG.REDUCER_MAX_BLOCKS_IN_FLIGHT_PER_ADDRESS()),
            (Long) conf.get(CONFIG.MAX_REMOTE_BLOCK_SIZE_FETCH_TO_MEM()),
            (Integer) conf.get(CONFIG.SHUFFLE_MAX_ATTEMPTS_ON_NETTY_OOM()),
            (Boolean) conf.get(CONFIG.SHUFFLE_DETECT_CORRUPT()),
            (Boolean) conf.get(CONFIG.SHUFFLE_DETECT_CORRUPT_MEMORY()),
            (Boolean) conf.get(CONFIG.SHUFFLE_CHECKSUM_ENABLED()),
            conf.get(CONFIG.SHUFFLE_CHECKSUM_ALGORITHM()),
            metrics,
            join,
            new SystemClock());
    return JavaConverters.asJavaIterator(fetcher.toCompletionIterator());
  }
}
