package tagflow.spark;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.io.CompressionCodec$;
import org.apache.spark.io.LZ4CompressionCodec;
import org.apache.spark.network.client.StreamCallbackWithID;
import org.apache.spark.shuffle.MigratableResolver;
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
  private static final long POLL_MS = 5;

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

  /** Has the files that Spark migrates to this executor synced, before the driver hears of them. */
  @SuppressWarnings("deprecation")
  static void ofMigrations() {
    // Spark 4 makes it after its plugins.
    while (SparkEnv.get().shuffleManager() == null) {
      Daemon.pause(POLL_MS);
    }
    var blocks = SparkEnv.get().blockManager();
    MigratableResolver resolver = blocks.migratableResolver();
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          try {
            Object result = method.invoke(resolver, arguments);
            return result instanceof StreamCallbackWithID upload ? new Upload(upload) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] types = {MigratableResolver.class};
    var syncing = Proxy.newProxyInstance(types[0].getClassLoader(), types, handler);
    Fields.set(blocks, "migratableResolver", syncing);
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
