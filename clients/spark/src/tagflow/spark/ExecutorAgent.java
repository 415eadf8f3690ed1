package tagflow.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.unsafe.Platform;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Declined;
import tagflow.spark.Messages.FellBack;
import tagflow.spark.Messages.Join;
import tagflow.spark.Messages.Joined;
import tagflow.spark.Messages.Site;
import tagflow.spark.Messages.StageAttempt;
import tagflow.spark.Read.Block;

/** Tells the driver where this executor's map outputs are, and adds its tasks' reads to coflows. */
final class ExecutorAgent implements ExecutorPlugin {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorAgent.class);
  private static final int STAGES_REMEMBERED = 1024;

  private static volatile ExecutorAgent current;

  /** This executor's share of a stage's coflow, fetched once for all its tasks. */
  private static final class Membership {
    Object answer;
    int batchesAdded;
    Coflow failed;
  }

  private record Slot(Coflow coflow, int batch) {}

  private final Map<StageAttempt, Membership> stages =
      Collections.synchronizedMap(new Newest<>(STAGES_REMEMBERED));
  private final Map<String, Site> sites = new ConcurrentHashMap<>();
  private final ScheduledExecutorService prober = DriverAgent.thread("tagflow-probe");
  private volatile long sitesSeen;
  private volatile Site own;
  private PluginContext context;
  private Daemon daemon;

  /** Null if the plugin is not loaded. */
  static ExecutorAgent current() {
    return current;
  }

  @Override
  public void init(PluginContext context, Map<String, String> fromDriver) {
    this.context = context;
    daemon = new Daemon(Settings.of(context.conf()));
    // No task runs before this returns, so the driver knows the site of every map output.
    announce();
    DriverAgent.every(prober, Daemon.PROBE_INTERVAL, this::announce);
    current = this;
  }

  private void announce() {
    try {
      Site site = survey();
      if (site != null && (own == null || !Objects.equals(own.host(), site.host()))) {
        context.ask(site);
        own = site;
      }
    } catch (Exception e) {
      LOG.warn("Could not tell the driver about this host's Tagflow daemon", e);
    }
  }

  /** This executor's site, or null while its daemon may be restarting. */
  private Site survey() throws IOException {
    JsonNode host = daemon.probe();
    var disks = SparkEnv.get().blockManager().diskBlockManager();
    String executor = context.executorID();
    try {
      daemon.requirePresent();
      if (host == null) {
        return null;
      }
      if (host.path("draining").asBoolean()) {
        throw new Unserved("host " + host.path("host") + " is draining");
      }
      List<String> dirs = new ArrayList<>();
      for (File dir : disks.localDirs()) {
        dirs.add(underRoots(dir.toPath().toRealPath(), host));
      }
      int number = host.path("host").asInt();
      return new Site(
          executor, number, null, dirs.toArray(String[]::new), disks.subDirsPerLocalDir());
    } catch (Unserved e) {
      return new Site(executor, null, e.getMessage(), null, 0);
    }
  }

  private static String underRoots(Path dir, JsonNode host) throws Unserved {
    for (JsonNode root : host.path("roots")) {
      if (dir.startsWith(root.asText())) {
        return dir.toString();
      }
    }
    throw new Unserved(dir + " is not under the daemon's roots " + host.path("roots"));
  }

  /**
   * Asks Tagflow to bring a read's remote blocks to this host.
   *
   * @param stock gains the blocks that stay on this host, and those that Tagflow cannot bring
   * @return null if that is all of them
   */
  Batch add(Read read, List<List<Block>> byExecutor, List<Block> stock) {
    String here = SparkEnv.get().blockManager().blockManagerId().host();
    List<List<Block>> remote = new ArrayList<>();
    for (List<Block> blocks : byExecutor) {
      if (blocks.get(0).address().host().equals(here)) {
        stock.addAll(blocks);
      } else {
        remote.add(blocks);
      }
    }
    if (remote.isEmpty()) {
      return null;
    }
    try {
      int receiver = usable(own, context.executorID()).host();
      Slot slot = slot(read);
      List<Batch.Flow> flows = new ArrayList<>();
      for (var each = remote.iterator(); each.hasNext(); ) {
        List<Block> blocks = each.next();
        String executor = blocks.get(0).address().executorId();
        try {
          flows.add(Batch.Flow.of(usable(sites.get(executor), executor), blocks));
        } catch (Unserved e) {
          reportFallback(read.task(), e.getMessage());
          stock.addAll(blocks);
          each.remove();
        }
      }
      return flows.isEmpty()
          ? null
          : submit(read, new Batch(slot.coflow, slot.batch, flows), receiver);
    } catch (Unserved e) {
      reportFallback(read.task(), e.getMessage());
      remote.forEach(stock::addAll);
      return null;
    }
  }

  private Batch submit(Read read, Batch batch, int receiver) throws Unserved {
    try {
      daemon.call("PUT", batch.coflow(), "/batches/" + batch.number(), batch.manifest(receiver));
      return batch;
    } catch (Unserved e) {
      noteFailure(read.task(), batch.coflow(), e);
      throw e;
    }
  }

  private static Site usable(Site site, String executor) throws Unserved {
    if (site == null || site.host() == null) {
      String trouble = site == null ? "it has not reported a daemon" : site.trouble();
      throw new Unserved("executor " + executor + ": " + trouble);
    }
    return site;
  }

  private Slot slot(Read read) throws Unserved {
    StageAttempt attempt = StageAttempt.of(read.task());
    Membership stage = stages.computeIfAbsent(attempt, a -> new Membership());
    synchronized (stage) {
      if (stage.answer == null
          || stage.answer instanceof Joined joined
              && (stage.batchesAdded == Batch.PER_SEAT || joined.coflow().equals(stage.failed))) {
        stage.answer =
            ask(
                new Join(
                    attempt,
                    read.task().numPartitions(),
                    read.dependency().shuffleId(),
                    stage.failed,
                    sitesSeen));
        if (stage.answer instanceof Joined joined) {
          stage.batchesAdded = 0;
          learn(joined);
        }
      }
      if (stage.answer instanceof Joined joined) {
        return new Slot(joined.coflow(), Batch.number(joined.seat(), stage.batchesAdded++));
      }
      throw new Unserved(((Declined) stage.answer).reason());
    }
  }

  private synchronized void learn(Joined joined) {
    if (joined.sitesVersion() > sitesSeen) {
      joined.changedSites().forEach(site -> sites.put(site.executor(), site));
      sitesSeen = joined.sitesVersion();
    }
  }

  private Object ask(Join join) throws Unserved {
    try {
      return context.ask(join);
    } catch (InterruptedException e) {
      Platform.throwException(e);
      throw new AssertionError(e);
    } catch (Exception e) {
      throw new Unserved("the driver's plugin did not answer (" + e + ")");
    }
  }

  /** If an error means that the coflow has failed, later tasks of the stage ask for a new one. */
  void noteFailure(TaskContext task, Coflow coflow, Unserved error) {
    Membership stage = stages.get(StageAttempt.of(task));
    if (stage != null && error.endsCoflow()) {
      synchronized (stage) {
        stage.failed = coflow;
      }
    }
  }

  void reportFallback(TaskContext task, String reason) {
    LOG.info("Task {} is using stock shuffle: {}", task.taskAttemptId(), reason);
    try {
      context.send(new FellBack(StageAttempt.of(task), context.executorID(), reason));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Daemon daemon() {
    return daemon;
  }

  @Override
  public void shutdown() {
    current = null;
    prober.shutdownNow();
    daemon.close();
  }
}
