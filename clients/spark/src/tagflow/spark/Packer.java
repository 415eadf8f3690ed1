package tagflow.spark;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.PackOrder;
import tagflow.spark.Messages.PackState;

/** Makes and deletes an executor's packs, as the driver orders. */
final class Packer {
  private static final Logger LOG = LoggerFactory.getLogger(Packer.class);

  /** More than one, so that a small stage need not wait for a large one. */
  private static final int THREADS = 3;

  private final Map<Pack, CompletableFuture<Void>> wanted = new ConcurrentHashMap<>();

  /** The packs that have a thread, and whether each has moved since the driver was last told. */
  private final Map<Pack, AtomicBoolean> moved = new ConcurrentHashMap<>();

  private final ExecutorService threads =
      ThreadUtils.newDaemonCachedThreadPool("tagflow-pack", THREADS, 60);
  private final BiConsumer<Pack, PackState> report;

  Packer(BiConsumer<Pack, PackState> report) {
    this.report = report;
  }

  /** Where Spark keeps a file of that name. This does not touch the disk. */
  static File file(String name) {
    var disks = SparkEnv.get().blockManager().diskBlockManager();
    return new File(
        ExecutorDiskUtils.getFilePath(disks.localDirsString(), disks.subDirsPerLocalDir(), name));
  }

  /**
   * Spark makes a subdirectory under a lock that every read of that disk needs. So a disk that
   * hangs is first given the chance to hold up this thread alone.
   */
  private static File place(String name) throws IOException {
    File folder = file(name).getParentFile();
    if (!folder.exists()) {
      Files.delete(Files.createTempFile(folder.getParentFile().toPath(), "tagflow_", null));
    }
    return SparkEnv.get().blockManager().diskBlockManager().getFile(name);
  }

  void start(PackOrder order) {
    var done = new CompletableFuture<Void>();
    wanted.put(order.pack(), done);
    threads.execute(
        () -> {
          PackState state = PackState.FAILED;
          var hasMoved = new AtomicBoolean(true);
          moved.put(order.pack(), hasMoved);
          try {
            state = write(order, () -> hasMoved.set(true));
          } finally {
            moved.remove(order.pack());
            done.complete(null);
            report.accept(order.pack(), state);
          }
        });
  }

  private PackState write(PackOrder order, Runnable onProgress) {
    Pack pack = order.pack();
    try {
      long start = System.currentTimeMillis();
      File data = place(pack.name() + ".data");
      new PackWriter(pack.shuffle(), order.maps(), () -> !wanted.containsKey(pack), onProgress)
          .write(order.partitions(), data, place(pack.name() + ".index"));
      long millis = System.currentTimeMillis() - start;
      LOG.info("Packed {} map outputs into {} in {} ms", order.maps().length, data, millis);
      return PackState.READY;
    } catch (IOException | RuntimeException e) {
      // An executor exits if any of its threads ends with an exception.
      LOG.warn("Shuffle {} will be sent map by map: {}", pack.shuffle(), e.toString());
      delete(pack);
      return PackState.FAILED;
    }
  }

  /** Tells the driver of the packs that are moving, or that wait for the thread of one that is. */
  void reassure() {
    Map<Pack, Boolean> moving = new HashMap<>();
    moved.forEach((pack, hasMoved) -> moving.put(pack, hasMoved.getAndSet(false)));
    wanted.forEach(
        (pack, done) -> {
          if (!done.isDone() && moving.getOrDefault(pack, moving.containsValue(true))) {
            report.accept(pack, PackState.UNDER_WAY);
          }
        });
  }

  void discard(Pack pack) {
    CompletableFuture<Void> done = wanted.remove(pack);
    if (done != null) {
      done.thenRunAsync(() -> delete(pack), threads);
    }
  }

  void discardAll() {
    wanted.keySet().forEach(this::discard);
  }

  private static void delete(Pack pack) {
    file(pack.name() + ".data").delete();
    file(pack.name() + ".index").delete();
  }

  void stop() {
    threads.shutdownNow();
  }
}
