package tagflow.spark;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.ExecutorProcessLost;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import tagflow.spark.Messages.Knock;
import tagflow.spark.Messages.Site;
import tagflow.spark.Messages.Testimony;

/**
 * On the driver: tells a lost host from one whose daemon alone has stopped, and has Spark give it
 * up, which Spark would otherwise take a minute or two to do.
 *
 * <p>A host is lost only if its daemon is silent, and executors elsewhere have knocked at all of
 * its block servers for a long time, and none got an answer. Any sign of life ends the inquiry, and
 * there is no other until the daemon has been heard again. So a long garbage collection on a host
 * that has no daemon is never taken for its death.
 *
 * <p>Nothing tells a frozen host from a dead one, nor whether its tasks can run again unharmed. So
 * there is no inquiry unless the user has asked for them.
 */
final class Inquiries {
  private static final Logger LOG = LoggerFactory.getLogger(Inquiries.class);

  /** One may be on a host that was lost at the same time, and another cut off from this one. */
  private static final int WITNESSES = 3;

  private static final class Inquiry {
    final long number;
    final List<Site> sites;
    final long startNanos = System.nanoTime();
    boolean wasSilent;
    boolean unanswered;
    boolean closed;

    Inquiry(long number, List<Site> sites) {
      this.number = number;
      this.sites = sites;
    }
  }

  private final SparkContext spark;
  private final Executors executors;
  private final Health health;
  private final Duration knock;
  private final ScheduledExecutorService remover = Threads.named("remove");
  private final Map<Integer, Inquiry> byHost = new HashMap<>();
  private Set<Integer> silent = Set.of();
  private long opened;

  Inquiries(SparkContext spark, Executors executors, Health health, Duration lostAfter) {
    this.spark = spark;
    this.executors = executors;
    this.health = health;
    knock = lostAfter;
  }

  /** Takes, again and again, the hosts that running stages need and whose daemons are silent. */
  synchronized void noteSilent(Set<Integer> hosts) {
    silent = hosts;
    hosts.forEach(this::open);
    review();
  }

  /** An executor is late with something, perhaps before any flow has needed its daemon. */
  synchronized void suspect(String executor) {
    Integer host = executors.hostOf(executor);
    if (host != null) {
      open(host);
    }
  }

  private void open(int host) {
    if (byHost.containsKey(host) || knock.isZero()) {
      return;
    }
    var inquiry = new Inquiry(++opened, executors.sitesOn(host));
    byHost.put(host, inquiry);
    var order = new Knock(inquiry.number, executors.servers(inquiry.sites), knock.toSeconds());
    List<String> witnesses = executors.witnesses(host, silent, WITNESSES);
    inquiry.closed = order.servers().isEmpty() || witnesses.isEmpty();
    if (!inquiry.closed) {
      witnesses.forEach(executor -> executors.tell(executor, order));
    }
  }

  /** It counts at the next review, which has fresh news of the daemon. */
  synchronized void onTestimony(Testimony testimony) {
    for (Inquiry inquiry : byHost.values()) {
      if (inquiry.number == testimony.inquiry()) {
        inquiry.closed |= testimony.answered();
        inquiry.unanswered = true;
      }
    }
  }

  private void review() {
    Set<String> doubted = new HashSet<>();
    for (int host : List.copyOf(byHost.keySet())) {
      Inquiry inquiry = byHost.get(host);
      // An executor that reports its daemon gone is alive.
      inquiry.closed |= !executors.sitesOn(host).equals(inquiry.sites);
      // The witnesses may have gone too.
      inquiry.closed |= System.nanoTime() - inquiry.startNanos > 2 * knock.toNanos();
      if (!silent.contains(host)) {
        inquiry.closed |= inquiry.wasSilent || inquiry.unanswered;
        // No coflow names a shunned host, so none calls it silent. It has yet to be heard.
        if (inquiry.closed && !health.shunned().hosts().containsKey(host)) {
          byHost.remove(host);
        }
      } else if (!inquiry.closed && inquiry.unanswered) {
        inquiry.closed = true;
        giveUp(host, inquiry.sites);
      } else {
        inquiry.wasSilent = true;
        if (!inquiry.closed) {
          inquiry.sites.forEach(site -> doubted.add(site.executor()));
        }
      }
    }
    health.doubt(doubted);
  }

  private void giveUp(int host, List<Site> sites) {
    String reason =
        "host %d is lost: its daemon is silent, and its block servers did not answer for %d s"
            .formatted(host, knock.toSeconds());
    LOG.warn("Giving up executors {}: {}", sites.stream().map(Site::executor).toList(), reason);
    health.lose(host, sites, reason);
    if (spark.schedulerBackend() instanceof CoarseGrainedSchedulerBackend backend) {
      remover.execute(() -> remove(backend, sites, reason));
    }
  }

  /** As Spark does when heartbeats stop. Tasks on the host run again, and so do its maps. */
  private void remove(CoarseGrainedSchedulerBackend backend, List<Site> sites, String reason) {
    for (Site site : sites) {
      if (executors.isRunning(site.executor())) {
        spark.killAndReplaceExecutor(site.executor());
        var loss = new ExecutorProcessLost(reason, Option.empty(), false);
        backend.removeExecutor(site.executor(), loss);
      }
    }
    // A shuffle service would otherwise be trusted to have the outputs still.
    executors.ownAddresses(sites).forEach(each -> backend.removeWorker(each, each, reason));
  }

  void stop() {
    remover.shutdownNow();
  }
}
