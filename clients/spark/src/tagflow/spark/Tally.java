package tagflow.spark;

import java.io.Serializable;

/** The serialized rows that one attempt of a map gave each partition, in no order. */
final class Tally implements Serializable {
  private static final long serialVersionUID = 4;

  private long rows;
  private long digests;

  void add(int partition, long digestOfRow) {
    rows++;
    digests += Digest.join(partition, digestOfRow);
  }

  long rows() {
    return rows;
  }

  /** Whether each partition got the same rows. */
  boolean hasRowsOf(Tally other) {
    return rows == other.rows && digests == other.digests;
  }
}
