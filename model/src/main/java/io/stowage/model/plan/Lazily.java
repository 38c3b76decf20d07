package io.stowage.model.plan;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/** Spares an operator that names its own columns the walk over everything below it. */
final class Lazily {
  private Lazily() {}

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
