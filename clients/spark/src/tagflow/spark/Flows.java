package tagflow.spark;

import tagflow.spark.Read.Block;

/** The bytes of some flows, one flow after another. */
interface Flows extends AutoCloseable {
  /** Asks for the flows now, so that the daemon can work while the task does. */
  default void askEarly() {}

  /** Waits for another flow, and gives its index. */
  int next() throws Unserved;

  /** Reads from one byte up to {@code count} of the current flow. */
  int read(byte[] into, int offset, int count) throws Unserved;

  default byte[] read(int count) throws Unserved {
    byte[] bytes = new byte[count];
    for (int filled = 0; filled < count; ) {
      filled += read(bytes, filled, count - filled);
    }
    return bytes;
  }

  /** Called before a block of these flows is reported as a fetch failure. */
  default void noteUndecodable(Block block) {}

  @Override
  void close();
}
