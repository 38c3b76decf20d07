package io.stowage.storage.write;

import io.stowage.columns.codec.PageValues;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.storage.encoding.ByteSink;

/** Working buffers for encoding a page, shared by all the files that one thread writes. */
final class EncodeBuffers {

  final ByteSink values = new ByteSink();

  final ByteSink output = new ByteSink();
  private final VectorArena arena = VectorArena.reusing();
  private long[] numbers = new long[0];

  /** Lends arrays until the next call. */
  VectorArena recycled() {
    arena.recycle();
    return arena;
  }

  long[] numbers(int count) {
    if (numbers.length < count) {
      numbers = new long[count];
    }
    return numbers;
  }

  /** The rows of a vector that are not NULL, until the next call. */
  Vector withoutNulls(Vector vector) {
    return PageValues.unfilled(vector, recycled()).stored();
  }
}
