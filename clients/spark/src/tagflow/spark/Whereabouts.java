package tagflow.spark;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.Page;
import tagflow.spark.Read.Block;

/** On an executor: the sum of a shuffle's {@link Ledger}. */
final class Whereabouts {
  private static final Logger LOG = LoggerFactory.getLogger(Whereabouts.class);

  interface Driver {
    Page read(long edition, int seen) throws Unserved;
  }

  private final Set<Ledger.Dropped> dropped = ConcurrentHashMap.newKeySet();
  private final Map<Long, Deposit> byMap = new ConcurrentHashMap<>();
  private final Set<Ledger.Orphaned> orphans = ConcurrentHashMap.newKeySet();
  private final Set<Coflow> withdrawn = ConcurrentHashMap.newKeySet();
  private volatile boolean isStale = true;
  private long edition;
  private int seen;

  void noteChange() {
    isStale = true;
  }

  synchronized void refresh(Driver driver) {
    if (!isStale) {
      return;
    }
    // First, since word of the next change can overtake the answer.
    isStale = false;
    Page page = null;
    try {
      page = driver.read(edition, seen);
      apply(page);
    } catch (Unserved e) {
      LOG.info("Going on with old news of a shuffle: {}", e.getMessage());
    } finally {
      if (page == null) {
        isStale = true;
      }
    }
  }

  private void apply(Page page) {
    if (page.edition() != edition) {
      edition = page.edition();
      seen = 0;
      dropped.clear();
      byMap.clear();
    }
    seen += page.entries().size();
    for (Ledger.Entry entry : page.entries()) {
      if (entry instanceof Ledger.Dropped output) {
        dropped.add(output);
      } else if (entry instanceof Ledger.Kept kept) {
        Arrays.stream(kept.deposit().maps()).forEach(map -> byMap.put(map, kept.deposit()));
      } else if (entry instanceof Ledger.Orphaned orphaned) {
        orphans.add(orphaned);
      } else if (entry instanceof Ledger.Withdrawn gone) {
        withdrawn.add(gone.deposit());
      }
    }
  }

  boolean hasDeposits() {
    return !byMap.isEmpty();
  }

  /** Null unless the block is kept. */
  Deposit depositOf(Block block) {
    Deposit deposit = byMap.get(block.id().mapId());
    return deposit == null || withdrawn.contains(deposit.coflow()) ? null : deposit;
  }

  /** Whether the block is kept, and Spark has given up the executor that this read knows it at. */
  boolean isOrphan(Block block) {
    Deposit deposit = orphans.isEmpty() ? null : depositOf(block);
    return deposit != null
        && orphans.contains(new Ledger.Orphaned(deposit.coflow(), block.address().executorId()));
  }

  /** Whether Spark has given up the map's own files. */
  boolean hasLostSource(Block block) {
    return isOrphan(block) || isDropped(block);
  }

  boolean isDropped(Block block) {
    return !dropped.isEmpty()
        && dropped.contains(new Ledger.Dropped(block.id().mapId(), block.address().executorId()));
  }
}
