package tagflow.spark;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import tagflow.spark.Read.Block;

/** Divides a read's blocks between the deposits that it should use and the maps' own files. */
final class Sourcing {
  /** A deposit on this host is used if it has at most this many times what the read wants. */
  private static final int SURPLUS_MAX = 8;

  final Map<Deposit, List<Block>> fromDeposits = new LinkedHashMap<>();

  /** Each list is one executor's, and its maps lack no block between its first and last. */
  final List<List<Block>> fromSources = new ArrayList<>();

  /** The executors that have blocks in {@link #fromDeposits}. A pack would give those too. */
  final Set<String> divided = new HashSet<>();

  private record Span(int first, int end) {}

  private final Read read;
  private final Whereabouts whereabouts;
  private final Integer host;

  /** {@code host} is null if this executor has no daemon in use. */
  Sourcing(Read read, Whereabouts whereabouts, Integer host, List<List<Block>> byExecutor) {
    this.read = read;
    this.whereabouts = whereabouts;
    this.host = host;
    byExecutor.forEach(whereabouts.hasDeposits() ? this::divide : fromSources::add);
  }

  private void divide(List<Block> blocks) {
    Map<Deposit, List<Block>> byDeposit = new LinkedHashMap<>();
    for (Block block : blocks) {
      byDeposit.computeIfAbsent(whereabouts.depositOf(block), d -> new ArrayList<>()).add(block);
    }
    Map<Span, List<Block>> left = new LinkedHashMap<>();
    byDeposit.forEach(
        (deposit, some) -> {
          Span[] spans = spansToPull(served(deposit, some));
          for (Block block : some) {
            Span span = spans[block.partition() - read.startPartition()];
            if (span == null) {
              fromDeposits.computeIfAbsent(deposit, d -> new ArrayList<>()).add(block);
              divided.add(block.address().executorId());
            } else {
              left.computeIfAbsent(span, s -> new ArrayList<>()).add(block);
            }
          }
        });
    fromSources.addAll(left.values());
  }

  /** The partitions to take from a deposit, which may be null. */
  private IntPredicate served(Deposit deposit, List<Block> blocks) {
    if (deposit != null && whereabouts.isOrphan(blocks.get(0))) {
      return partition -> true;
    } else if (deposit == null || host == null || deposit.sender() == host) {
      return partition -> false;
    }
    long maps = deposit.maps().length;
    long mapsWanted =
        read.coversAllMaps() ? maps : blocks.stream().map(b -> b.id().mapId()).distinct().count();
    long width = Math.max(1, deposit.partitions() / deposit.bands());
    long widthWanted = Math.min(width, read.endPartition() - read.startPartition());
    boolean isWorthIt = maps * width <= SURPLUS_MAX * mapsWanted * widthWanted;
    return partition -> isWorthIt && deposit.receiver(deposit.bandOf(partition)) == host;
  }

  /** For each of the read's partitions, the longest run around it that is not served, or null. */
  private Span[] spansToPull(IntPredicate isServed) {
    Span[] spans = new Span[read.endPartition() - read.startPartition()];
    for (int first = 0, end; first < spans.length; first = end + 1) {
      end = first;
      while (end < spans.length && !isServed.test(read.startPartition() + end)) {
        end++;
      }
      Arrays.fill(spans, first, end, new Span(first, end));
    }
    return spans;
  }
}
