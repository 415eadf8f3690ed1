package tagflow.spark;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import tagflow.spark.Messages.Coflow;
import tagflow.spark.Messages.LedgerChanged;
import tagflow.spark.Messages.Page;
import tagflow.spark.Messages.ReadLedger;

/**
 * On the driver: what has become of a shuffle's map outputs, in order. An executor reads on from
 * where it stopped, and is told once when there is more. {@link Whereabouts} is its summary.
 */
final class Ledger {
  sealed interface Entry extends Serializable {}

  /** Spark no longer lists this output at this executor. Decommissioning may list it at another. */
  record Dropped(long map, String executor) implements Entry {}

  record Kept(Deposit deposit) implements Entry {}

  /** The deposit's sources at this executor are out of reach. Another may have them by now. */
  record Orphaned(Coflow deposit, String executor) implements Entry {}

  record Withdrawn(Coflow deposit) implements Entry {}

  private static final AtomicLong EDITIONS = new AtomicLong();

  final int shuffle;

  /** A shuffle that is cleaned and computed again has the same ID, and a ledger of its own. */
  private final long edition = EDITIONS.incrementAndGet();

  private final Executors executors;
  private final List<Entry> entries = new ArrayList<>();
  private final Set<String> readersUpToDate = new HashSet<>();

  Ledger(int shuffle, Executors executors) {
    this.shuffle = shuffle;
    this.executors = executors;
  }

  synchronized void add(Entry entry) {
    entries.add(entry);
    alertReaders();
  }

  synchronized void alertReaders() {
    readersUpToDate.forEach(executor -> executors.tell(executor, new LedgerChanged(shuffle)));
    readersUpToDate.clear();
  }

  synchronized Page read(ReadLedger request) {
    readersUpToDate.add(request.executor());
    int first = request.edition() == edition ? request.seen() : 0;
    return new Page(edition, List.copyOf(entries.subList(first, entries.size())));
  }
}
