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
  }

  private static Tally tally(String attempt) {
    Tally tally = new Tally();
    String[] partitions = attempt.split(";");
    for (int partition = 0; partition < partitions.length; partition++) {
      for (String batch : partitions[partition].split(",")) {
        tally.add(partition, Pickles.summarize(HexFormat.of().parseHex(batch)));
      }
    }
    return tally;
  }
}
