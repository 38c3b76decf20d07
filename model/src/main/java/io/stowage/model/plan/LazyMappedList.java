package io.stowage.model.plan;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/**
 * Maps a list on demand. An operator that lists its own output columns never asks for those of its
 * inputs, so the plan below it is not traversed.
 */
final class LazyMappedList {
  private LazyMappedList() {}

  static <A, B> List<B> map(List<A> list, Function<A, B> function) {
    return new AbstractList<>() {
      @Override
      public B get(int index) {
        return function.apply(list.get(index));
      }

      @Override
      public int size() {
        return list.size();
      }
    };
  }
}
