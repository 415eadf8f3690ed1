package tagflow.spark;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.io.WritableUtils;
import tagflow.spark.Messages.StageAttempt;
import tagflow.spark.Read.Block;

/**
 * One executor's outputs of a shuffle, copied into the order that a stage reads them in. A read
 * then names one pair of files and costs one seek, however many maps the executor ran.
 *
 * <p>The index is like a map's. Each partition that has blocks is a {@link Header}, and then those
 * blocks in order of map ID, all in {@link Frames} of its own.
 */
record Pack(StageAttempt stage, int shuffle) implements Serializable {
  /** Spark's cleaners spare files with the endings of map outputs. */
  String name() {
    return "tagflow_" + stage.stage() + "_" + stage.attempt() + "_" + shuffle;
  }

  /** Its own length in 4 bytes. Then varints: the partition, and each block's map and length. */
  static final class Header {
    private final DataOutputBuffer bytes = new DataOutputBuffer();
    private long lastMap;

    void start(int partition) throws IOException {
      bytes.reset();
      lastMap = 0;
      WritableUtils.writeVLong(bytes, partition);
    }

    void add(long map, long length) throws IOException {
      WritableUtils.writeVLong(bytes, map - lastMap);
      WritableUtils.writeVLong(bytes, length);
      lastMap = map;
    }

    void writeTo(OutputStream out) throws IOException {
      out.write(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.getLength()).array());
      bytes.writeTo(out);
    }

    static long longest(int blocks) {
      return 9 + 18L * blocks;
    }

    /** The blocks' lengths, or null unless the varints list exactly these blocks. */
    static long[] lengths(byte[] varints, List<Block> blocks) {
      var in = new DataInputStream(new ByteArrayInputStream(varints));
      long[] lengths = new long[blocks.size()];
      try {
        boolean same = WritableUtils.readVLong(in) == blocks.get(0).id().reduceId();
        long map = 0;
        for (int i = 0; i < lengths.length; i++) {
          map += WritableUtils.readVLong(in);
          lengths[i] = WritableUtils.readVLong(in);
          same &= map == blocks.get(i).id().mapId() && lengths[i] > 0;
        }
        return same && in.available() == 0 ? lengths : null;
      } catch (IOException e) {
        return null;
      }
    }
  }
}
