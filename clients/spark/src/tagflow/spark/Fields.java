package tagflow.spark;

import java.util.Arrays;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;

/** The few private fields of Spark's that have no accessor. */
final class Fields {
  private Fields() {}

  @SuppressWarnings("unchecked")
  static <T> T get(Object owner, String name) {
    try {
      return (T) FieldUtils.readField(owner, name, true);
    } catch (IllegalAccessException | IllegalArgumentException e) {
      throw unknownSpark(e);
    }
  }

  static void set(Object owner, String name, Object value) {
    try {
      FieldUtils.writeField(owner, name, value, true);
    } catch (IllegalAccessException | IllegalArgumentException e) {
      throw unknownSpark(e);
    }
  }

  /** A closure, what it has captured, and the same for each closure among that but Java's. */
  static Stream<Object> captured(Object closure) {
    if (closure == null
        || !closure.getClass().isSynthetic()
        || closure.getClass().getModule().isNamed()) {
      return Stream.ofNullable(closure);
    }
    var fields = Arrays.stream(closure.getClass().getDeclaredFields());
    var inner = fields.flatMap(field -> captured(get(closure, field.getName())));
    return Stream.concat(Stream.of(closure), inner);
  }

  static IllegalStateException unknownSpark(Exception cause) {
    return new IllegalStateException("Tagflow does not support this version of Spark", cause);
  }
}
