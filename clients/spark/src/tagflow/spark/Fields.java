package tagflow.spark;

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

  static IllegalStateException unknownSpark(Exception cause) {
    return new IllegalStateException("Tagflow does not support this version of Spark", cause);
  }
}
