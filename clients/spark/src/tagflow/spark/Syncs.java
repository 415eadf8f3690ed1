package tagflow.spark;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.io.CompressionCodec$;
import org.apache.spark.io.LZ4CompressionCodec;
import org.apache.spark.network.client.StreamCallbackWithID;
import org.apache.spark.serializer.SerializerManager;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.storage.BlockId;
import org.apache.spark.util.collection.OpenHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs the maps' files that do not check themselves.
 *
 * <p>A power cut or a failed writeback leaves zeros, and a daemon that opens the file later cannot
 * tell. Readers can, in blocks that LZ4 has checksummed and in an index that is lost whole.
 */
final class Syncs {
  private static final Logger LOG = LoggerFactory.getLogger(Syncs.class);
  private static final int PAGE_BYTES = 4096;

  private Syncs() {}

  /** Those of a map that has run here. */
  static void ofMap(String output) throws IOException {
    for (String name : new String[] {output + ".data", output + ".index"}) {
      syncIfUnchecked(Packer.file(name), name);
    }
  }

  private static boolean syncIfUnchecked(File file, String name) throws IOException {
    SparkConf conf = SparkEnv.get().conf();
    boolean checksItself =
        name.endsWith(".index")
            ? file.length() <= PAGE_BYTES
            : file.length() == 0
                || conf.getBoolean("spark.shuffle.compress", true)
                    && CompressionCodec$.MODULE$.createCodec(conf) instanceof LZ4CompressionCodec;
    if (!checksItself) {
      try (var channel = FileChannel.open(file.toPath())) {
        channel.force(false);
      }
    }
    return !checksItself;
  }

  /**
   * Has the files that Spark migrates to this executor synced, before the driver hears of them.
   * Spark's fallback storage takes files only from a resolver of this class.
   */
  static final class Resolver extends IndexShuffleBlockResolver {
    Resolver(SparkConf conf, ConcurrentHashMap<Object, OpenHashSet<Object>> mapsByShuffle) {
      super(conf, null, mapsByShuffle);
    }

    @Override
    public StreamCallbackWithID putShuffleBlockAsStream(BlockId block, SerializerManager codecs) {
      return new Upload(super.putShuffleBlockAsStream(block, codecs));
    }
  }

  /** Spark writes it to a draft, whose name starts with the file's, and then renames that. */
  private record Upload(StreamCallbackWithID sparks) implements StreamCallbackWithID {
    @Override
    public void onComplete(String stream) throws IOException {
      String name = getID();
      File folder = Packer.file(name).getParentFile();
      File[] drafts = folder.listFiles((in, draft) -> draft.startsWith(name + "."));
      if (drafts == null || drafts.length == 0) {
        throw new IOException("Tagflow cannot find the draft of " + name + " to sync it");
      }
      for (File draft : drafts) {
        try {
          if (syncIfUnchecked(draft, name)) {
            LOG.info("Synced {}, which has migrated here", name);
          }
        } catch (NoSuchFileException e) {
          LOG.debug("Another upload of {} has ended", name, e);
        }
      }
      sparks.onComplete(stream);
    }

    @Override
    public String getID() {
      return sparks.getID();
    }

    @Override
    public void onData(String stream, ByteBuffer bytes) throws IOException {
      sparks.onData(stream, bytes);
    }

    @Override
    public void onFailure(String stream, Throwable cause) throws IOException {
      sparks.onFailure(stream, cause);
    }
  }
}
