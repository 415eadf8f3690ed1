package tagflow.spark;

import java.util.HexFormat;

/** Takes whether rows moved, then two attempts: partitions parted by ";", and batches by ",". */
final class TallyCheck {
  public static void main(String[] args) {
    boolean moved = tally(args[1]).showsMovedRows(tally(args[2]));
    if (moved != Boolean.parseBoolean(args[0])) {
      throw new AssertionError(moved ? "other batches passed for a move" : "a move went unseen");
    }
  }

  private static Tally tally(String attempt) {
    Tally tally = new Tally();
    String[] partitions = attempt.split(";");
    for (int partition = 0; partition < partitions.length; partition++) {
      for (String batch : partitions[partition].split(",")) {
        if (!tally.addPickled(partition, HexFormat.of().parseHex(batch))) {
          throw new AssertionError("cannot count the rows of " + batch);
        }
      }
    }
    return tally;
  }
}
