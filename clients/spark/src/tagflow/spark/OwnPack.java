package tagflow.spark;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;

/** The flow that a daemon would make of this executor's own pack, straight from the files. */
final class OwnPack implements Flows {
  private static final int BUFFER_BYTES = 32 << 10;

  private final Batch.Flow flow;
  private InputStream data;
  private InputStream both;

  OwnPack(Batch.Flow flow) {
    this.flow = flow;
  }

  @Override
  public int next() throws Unserved {
    String name = flow.pack().name();
    try (var index = new RandomAccessFile(Packer.file(name + ".index"), "r")) {
      byte[] entries = new byte[flow.indexBytes()];
      index.seek((long) flow.first() * Long.BYTES);
      index.readFully(entries);
      var file = new FileInputStream(Packer.file(name + ".data"));
      data = new BufferedInputStream(file, BUFFER_BYTES);
      data.skipNBytes(ByteBuffer.wrap(entries).getLong());
      both = new SequenceInputStream(new ByteArrayInputStream(entries), data);
      return 0;
    } catch (IOException e) {
      throw new Unserved(e.toString());
    }
  }

  @Override
  public int read(byte[] into, int offset, int count) throws Unserved {
    try {
      int read = both.read(into, offset, count);
      if (read < 0) {
        throw new EOFException(flow.pack().name());
      }
      return read;
    } catch (IOException e) {
      throw new Unserved(e.toString());
    }
  }

  @Override
  public void close() {
    try {
      if (data != null) {
        data.close();
      }
    } catch (IOException e) {
      // It was only read.
    }
  }
}
