package tagflow.spark;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The checksummed frames of a {@link Pack}'s data file. A frame is its length, a CRC-32C of its
 * place in the file and its bytes, and then those bytes.
 *
 * <p>No byte is decoded before its frame is checked. So damage to a pack sends the read to stock
 * shuffle, and a block that cannot be decoded was damaged in the map's own output.
 */
final class Frames {
  private static final int BYTES_MAX = 64 << 10;
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private Frames() {}

  private static int checksum(long position, byte[] bytes, int length) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, position));
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  static final class Writer extends OutputStream {
    private final DataOutputStream file;
    private final byte[] frame = new byte[BYTES_MAX];
    private int filled;
    private long position;

    Writer(DataOutputStream file) {
      this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int end = offset + length, count; offset < end; offset += count) {
        count = Math.min(end - offset, frame.length - filled);
        System.arraycopy(bytes, offset, frame, filled, count);
        filled += count;
        if (filled == frame.length) {
          end();
        }
      }
    }

    /** Ends the frame under way, and gives the file's length. */
    long end() throws IOException {
      if (filled > 0) {
        file.writeInt(filled);
        file.writeInt(checksum(position, frame, filled));
        file.write(frame, 0, filled);
        position += HEAD_BYTES + filled;
        filled = 0;
      }
      return position;
    }
  }

  /** Some flows, with those of packs checked, and rid of their frames. */
  static final class Reader implements Flows {
    private final Flows source;
    private final List<Batch.Flow> flows;

    /** Null unless the current flow is of a pack. */
    private Pack pack;

    private ByteBuffer checked;
    private long position;

    Reader(Flows source, List<Batch.Flow> flows) {
      this.source = source;
      this.flows = flows;
    }

    @Override
    public int next() throws Unserved {
      int next = source.next();
      pack = flows.get(next).pack();
      if (pack != null) {
        // The index entries come first, and say where the frames start.
        checked = ByteBuffer.wrap(source.read(flows.get(next).indexBytes()));
        position = checked.getLong(0);
      }
      return next;
    }

    @Override
    public int read(byte[] into, int offset, int count) throws Unserved {
      if (pack == null) {
        return source.read(into, offset, count);
      } else if (!checked.hasRemaining()) {
        checked = ByteBuffer.wrap(readFrame());
      }
      int taken = Math.min(count, checked.remaining());
      checked.get(into, offset, taken);
      return taken;
    }

    private byte[] readFrame() throws Unserved {
      var head = ByteBuffer.wrap(source.read(HEAD_BYTES));
      int length = head.getInt();
      byte[] frame = length > 0 && length <= BYTES_MAX ? source.read(length) : null;
      if (frame == null || checksum(position, frame, length) != head.getInt()) {
        throw new Unserved("a pack of shuffle " + pack.shuffle() + " is damaged");
      }
      position += HEAD_BYTES + length;
      return frame;
    }

    @Override
    public void close() {
      source.close();
    }
  }
}
