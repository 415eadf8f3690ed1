package tagflow.spark;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/** Writes a {@link Pack}, some partitions at a time, in memory that does not grow with it. */
final class PackWriter {
  private static final int OFFSETS_AT_ONCE = 1 << 20;
  private static final int BYTES_AT_ONCE = 8 << 20;
  private static final int BUFFER_BYTES = 256 << 10;

  private final long[] maps;
  private final File[] indexes;
  private final File[] datas;
  private final BooleanSupplier unwanted;
  private final Runnable onProgress;
  private final Pack.Header header = new Pack.Header();
  private final byte[] buffer = new byte[BYTES_AT_ONCE];

  /** By map, the index entries of the partitions in hand. */
  private final long[][] offsets;

  private Frames.Writer data;
  private DataOutputStream index;

  /** {@code maps} is in ascending order, and {@code onProgress} runs at each use of a map's file. */
  PackWriter(int shuffle, long[] maps, BooleanSupplier unwanted, Runnable onProgress) {
    this.maps = maps;
    this.unwanted = unwanted;
    this.onProgress = onProgress;
    indexes = new File[maps.length];
    datas = new File[maps.length];
    offsets = new long[maps.length][];
    for (int map = 0; map < maps.length; map++) {
      indexes[map] = Packer.file(Batch.outputName(shuffle, maps[map]) + ".index");
      datas[map] = Packer.file(Batch.outputName(shuffle, maps[map]) + ".data");
    }
  }

  void write(int partitions, File dataFile, File indexFile) throws IOException {
    long bytes = 0;
    for (File each : datas) {
      bytes += each.length();
      onProgress.run();
    }
    // The job's own files come first.
    if (dataFile.getParentFile().getUsableSpace() < 4 * bytes) {
      throw new IOException("a copy of " + bytes + " bytes would crowd the disk");
    }
    try (var dataOut = create(dataFile);
        var indexOut = create(indexFile)) {
      data = new Frames.Writer(dataOut);
      index = indexOut;
      index.writeLong(0);
      int step = Math.max(1, OFFSETS_AT_ONCE / maps.length);
      for (int first = 0; first < partitions; first += step) {
        copy(first, Math.min(step, partitions - first));
      }
    }
  }

  private static DataOutputStream create(File file) throws IOException {
    return new DataOutputStream(new BufferedOutputStream(new FileOutputStream(file), BUFFER_BYTES));
  }

  private void copy(int first, int count) throws IOException {
    long[] sizes = readOffsets(first, count);
    for (int from = 0, to; from < count; from = to) {
      if (unwanted.getAsBoolean()) {
        throw new IOException(Messages.ENDED);
      }
      long bytes = sizes[from];
      for (to = from + 1; to < count && bytes + sizes[to] <= buffer.length; to++) {
        bytes += sizes[to];
      }
      if (bytes <= buffer.length) {
        copySmall(first, from, to, sizes);
      } else {
        copyLarge(first, from);
      }
    }
  }

  /** Returns each partition's bytes. */
  private long[] readOffsets(int first, int count) throws IOException {
    long[] sizes = new long[count];
    byte[] entries = new byte[(count + 1) * Long.BYTES];
    for (int map = 0; map < maps.length; map++) {
      read(indexes[map], (long) first * Long.BYTES, entries, 0, entries.length);
      if (offsets[map] == null) {
        offsets[map] = new long[count + 1];
      }
      ByteBuffer.wrap(entries).asLongBuffer().get(offsets[map], 0, count + 1);
      for (int at = 0; at < count; at++) {
        if (offsets[map][at] < 0 || length(map, at) < 0 || (sizes[at] += length(map, at)) < 0) {
          throw new IOException(indexes[map] + " is not an index");
        }
      }
    }
    return sizes;
  }

  private long length(int map, int at) {
    return offsets[map][at + 1] - offsets[map][at];
  }

  /** Copies partitions that fit the buffer together, with one read for each map. */
  private void copySmall(int first, int from, int to, long[] sizes) throws IOException {
    int[] next = new int[maps.length];
    for (int map = 0, filled = 0; map < maps.length; map++) {
      int bytes = (int) (offsets[map][to] - offsets[map][from]);
      read(datas[map], offsets[map][from], buffer, filled, bytes);
      next[map] = filled;
      filled += bytes;
    }
    for (int at = from; at < to; at++) {
      if (sizes[at] > 0) {
        writeHeader(first, at);
        for (int map = 0; map < maps.length; map++) {
          int bytes = (int) length(map, at);
          if (bytes > 0) {
            data.write(buffer, next[map], bytes);
            next[map] += bytes;
          }
        }
      }
      index.writeLong(data.end());
    }
  }

  private void copyLarge(int first, int at) throws IOException {
    writeHeader(first, at);
    for (int map = 0; map < maps.length; map++) {
      long end = offsets[map][at + 1];
      for (long position = offsets[map][at]; position < end; position += buffer.length) {
        int bytes = (int) Math.min(buffer.length, end - position);
        read(datas[map], position, buffer, 0, bytes);
        data.write(buffer, 0, bytes);
      }
    }
    index.writeLong(data.end());
  }

  private void writeHeader(int first, int at) throws IOException {
    header.start(first + at);
    for (int map = 0; map < maps.length; map++) {
      if (length(map, at) > 0) {
        header.add(maps[map], length(map, at));
      }
    }
    header.writeTo(data);
  }

  private void read(File file, long position, byte[] into, int offset, int length)
      throws IOException {
    onProgress.run();
    if (length > 0) {
      try (var in = new RandomAccessFile(file, "r")) {
        in.seek(position);
        in.readFully(into, offset, length);
      }
    }
  }
}
