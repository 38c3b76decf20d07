package io.stowage.storage.write;

import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.storage.encoding.ByteSink;

/** Working buffers for encoding a page, shared by all the files that one thread writes. */
final class EncodeBuffers {

  final ByteSink values = new ByteSink();

  final ByteSink output = new ByteSink();
  private final VectorArena arena = VectorArena.reusing();
  private long[] numbers = new long[0];
  private int[] rows = new int[0];

  long[] numbers(int count) {
    if (numbers.length < count) {
      numbers = new long[count];
    }
    return numbers;
  }

  /** The rows of a vector that are not NULL, until the next call. */
  Vector withoutNulls(Vector vector) {
    boolean[] nulls = vector.nulls();
    if (nulls == null) {
      return vector;
    }
    if (rows.length < vector.size()) {
      rows = new int[vector.size()];
    }
    int count = 0;
    for (int row = 0; row < vector.size(); row++) {
      rows[count] = row;
      count += nulls[row] ? 0 : 1;
    }
    arena.recycle();
    Vector unflagged = vector.withNulls(null);
    return count == vector.size() ? unflagged : unflagged.gather(rows, count, arena);
  }
}
