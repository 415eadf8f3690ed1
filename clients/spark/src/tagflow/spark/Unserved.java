package tagflow.spark;

/**
 * Tagflow will not do what was asked, and asking again is no use. Stock shuffle takes over.
 *
 * <p>It is no {@code IOException}, which Spark could take for lost map output.
 */
final class Unserved extends Exception {
  private static final long serialVersionUID = 1;

  Unserved(String reason) {
    super(reason);
  }

  /** Whether the coflow has failed, as opposed to refusing one call. */
  boolean endsCoflow() {
    return getMessage().matches("(?s)(source_[a-z]+|host_lost|data_lost|lease_expired): .*");
  }
}
