package tagflow.spark;

import java.io.File;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.BiConsumer;
import org.apache.spark.SparkEnv;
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
  private final ExecutorService threads =
      ThreadUtils.newDaemonCachedThreadPool("tagflow-pack", THREADS, 60);
  private final BiConsumer<Pack, PackState> report;

  Packer(BiConsumer<Pack, PackState> report) {
    this.report = report;
  }

  static File file(String name) {
    return SparkEnv.get().blockManager().diskBlockManager().getFile(name);
  }

  void start(PackOrder order) {
    var done = new CompletableFuture<Void>();
    wanted.put(order.pack(), done);
    threads.execute(
        () -> {
          PackState state = PackState.FAILED;
          try {
            state = write(order);
          } finally {
            done.complete(null);
            report.accept(order.pack(), state);
          }
        });
  }

  private PackState write(PackOrder order) {
    Pack pack = order.pack();
    try {
      long start = System.currentTimeMillis();
      File data = file(pack.name() + ".data");
      new PackWriter(pack.shuffle(), order.maps(), Packer::file, () -> !wanted.containsKey(pack))
          .write(order.partitions(), data, file(pack.name() + ".index"));
      long millis = System.currentTimeMillis() - start;
      LOG.info("Packed {} map outputs into {} in {} ms", order.maps().length, data, millis);
      return PackState.READY;
    } catch (IOException e) {
      LOG.warn("Shuffle {} will be sent map by map: {}", pack.shuffle(), e.toString());
      delete(pack);
      return PackState.FAILED;
    }
  }

  /** Tells the driver that the unfinished packs are still worth waiting for. */
  void reassure() {
    wanted.forEach(
        (pack, done) -> {
          if (!done.isDone()) {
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
