package tagflow.spark;

import java.util.HexFormat;

/** Each case is whether rows moved, then two attempts: partitions parted by ";", batches by ",". */
final class TallyCheck {
  public static void main(String[] args) {
    for (int at = 0; at < args.length; at += 3) {
      boolean moved = !tally(args[at + 1]).hasRowsOf(tally(args[at + 2]));
      if (moved != Boolean.parseBoolean(args[at])) {
        String fault = moved ? "other batches passed for a move" : "a move went unseen";
        throw new AssertionError("case " + at / 3 + ": " + fault);
      }
    }
    unknownRowsHaveChanged();
  }

  private static void unknownRowsHaveChanged() {
    var attempts = new Attempts();
    attempts.noteTally(1, null);
    attempts.noteListed(0, 1, 2, true);
    attempts.noteListed(0, 2, 3, true);
    if (attempts.judge()) {
      throw new AssertionError("a rerun was judged before its tally came");
    }
    attempts.noteTally(2, null);
    if (!attempts.judge() || attempts.changedAt() != 3) {
      throw new AssertionError("rows that could not be read passed for the same");
    }
  }

  private static Tally tally(String attempt) {
    Tally tally = new Tally();
    String[] partitions = attempt.split(";");
    for (int partition = 0; partition < partitions.length; partition++) {
      for (String batch : partitions[partition].split(",")) {
        for (long row : Pickles.digestsOfRows(HexFormat.of().parseHex(batch))) {
          tally.add(partition, row);
        }
      }
    }
    return tally;
  }
}
