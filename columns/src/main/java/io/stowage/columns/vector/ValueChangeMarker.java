package io.stowage.columns.vector;

import org.jspecify.annotations.Nullable;

/** Loops that set {@code changes[i]} where element {@code i} differs from the one before. */
final class ValueChangeMarker {
  private ValueChangeMarker() {}

  static void mark(LongVector vector, boolean[] changes) {
    if (vector.codes() != null) {
      mark(vector.codes(), changes);
      return;
    }
    long[] values = vector.values();
    for (int i = 1; i < changes.length; i++) {
      changes[i] |= values[i] != values[i - 1];
    }
  }

  static void mark(int[] values, boolean[] changes) {
    for (int i = 1; i < changes.length; i++) {
      changes[i] |= values[i] != values[i - 1];
    }
  }

  static void mark(boolean @Nullable [] nulls, boolean[] changes) {
    if (nulls != null) {
      for (int i = 1; i < changes.length; i++) {
        changes[i] |= nulls[i] ^ nulls[i - 1];
      }
    }
  }
}
