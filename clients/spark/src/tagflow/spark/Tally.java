package tagflow.spark;

import java.io.Serializable;

/** Sums over the rows of one attempt of a map, which do not depend on their order. */
final class Tally implements Serializable {
  private static final long serialVersionUID = 3;

  /** Some rows: the sum of their {@link Digests}. */
  record Summary(int rows, long digests) {}

  private long counts;
  private long rows;

  void add(int partition, Summary some) {
    long weight = Digests.mix(partition) | 1;
    counts += some.rows * weight;
    rows += some.digests * weight;
  }

  /** Whether each partition got the same rows. */
  boolean hasRowsOf(Tally other) {
    return counts == other.counts && rows == other.rows;
  }
}
