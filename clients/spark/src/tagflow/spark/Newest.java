package tagflow.spark;

import java.util.LinkedHashMap;
import java.util.Map;

/** A map that forgets its oldest entry when it is full. */
@SuppressWarnings("serial")
final class Newest<K, V> extends LinkedHashMap<K, V> {
  private final int capacity;

  Newest(int capacity) {
    this.capacity = capacity;
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > capacity;
  }
}
