package tagflow.spark;

import java.io.Serializable;

/** Sums over the rows of one attempt of a map, which do not depend on their order. */
final class Tally implements Serializable {
  private static final long serialVersionUID = 2;

  /** Some rows: the sum of their {@link Digests}, and that of their doubles' unrounded ones. */
  record Summary(int rows, long digests, long doubles) {}

  private long counts;
  private long rows;
  private long doubles;
  private long doublesPlaced;

  void add(int partition, Summary some) {
    long weight = Digests.mix(partition) | 1;
    counts += some.rows * weight;
    rows += some.digests * weight;
    doubles += some.doubles;
    doublesPlaced += some.doubles * weight;
  }

  /** Whether each partition got as many rows. */
  boolean hasCountsOf(Tally other) {
    return counts == other.counts;
  }

  /** Whether each partition got the same rows. Doubles are rounded only if some have changed. */
  boolean hasRowsOf(Tally other) {
    return hasCountsOf(other)
        && rows == other.rows
        && (doubles != other.doubles || doublesPlaced == other.doublesPlaced);
  }
}
