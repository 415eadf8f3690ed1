package tagflow.spark;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;

/**
 * Messages cross Spark's RPC as bytes. Its threads cannot load the classes of a jar that came by
 * {@code --jars}, and this class's own loader can.
 */
final class Wire {
  private Wire() {}

  static byte[] encode(Serializable message) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static Object decode(Object bytes) {
    try (var in = new ObjectInputStream(new ByteArrayInputStream((byte[]) bytes))) {
      return in.readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("the driver and an executor have different Tagflow jars", e);
    }
  }
}
