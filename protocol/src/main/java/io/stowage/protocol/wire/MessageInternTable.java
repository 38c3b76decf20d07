package io.stowage.protocol.wire;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Numbers distinct values in the order that they first come, so that each is sent once. */
final class MessageInternTable<T> {
  private final Map<T, Integer> numbers = new LinkedHashMap<>();

  int of(T value) {
    return numbers.computeIfAbsent(value, _ -> numbers.size());
  }

  List<Integer> of(List<T> values) {
    return ValueMessageCodec.each(values, this::of);
  }

  List<T> values() {
    return List.copyOf(numbers.keySet());
  }
}
