package tagflow.spark;

/**
 * On the driver: what must be known of a shuffle for as long as it can be computed. Cleaning it
 * discards its {@link Outputs}, but not what has been made from them.
 */
final class History {
  final Origin origin;
  final Attempts attempts = new Attempts();
  final Readers readers = new Readers();
  private long outdatedBefore;

  History(Origin origin) {
    this.origin = origin;
  }

  synchronized void outdateBefore(long task) {
    outdatedBefore = Math.max(outdatedBefore, task);
  }

  /** Tasks with lower IDs were rolled back, or may have read other rows than its maps now do. */
  synchronized long outdatedBefore() {
    return outdatedBefore;
  }
}
