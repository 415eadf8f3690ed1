package tagflow.spark;

import java.io.Serializable;

/** Sums over the rows of one attempt of a map, which do not depend on their order. */
final class Tally implements Serializable {
  private static final long serialVersionUID = 2;

  /** Some rows: the sum of their {@link Digests}, and that of the details which those omit. */
  record Summary(int rows, long digests, long details) {}

  private long counts;
  private long rows;
  private long details;
  private long detailsPlaced;

  void add(int partition, Summary some) {
    long weight = Digests.mix(partition) | 1;
    counts += some.rows * weight;
    rows += some.digests * weight;
    details += some.details;
    detailsPlaced += some.details * weight;
  }

  /** Whether each partition got the same rows. Details are omitted only if some have changed. */
  boolean hasRowsOf(Tally other) {
    return counts == other.counts
        && rows == other.rows
        && (details != other.details || detailsPlaced == other.detailsPlaced);
  }
}
