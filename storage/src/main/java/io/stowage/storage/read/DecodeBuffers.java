package io.stowage.storage.read;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.VectorArena;

/** Working arrays that are reused for decoding all the pages of one scan. */
final class DecodeBuffers {
  private final VectorArena arena = VectorArena.reusing();
  private byte[] bytes = new byte[0];
  private long[] lengths = new long[0];
  private int[] selection = new int[0];

  /** Lends the arrays of pages that are filtered, and so never leave the scan. */
  VectorArena arena() {
    return arena;
  }

  byte[] bytes(int count) {
    bytes = bytes.length < count ? new byte[count] : bytes;
    return bytes;
  }

  long[] lengths(int count) {
    lengths = lengths.length < count ? new long[count] : lengths;
    return lengths;
  }

  /** Returns a selection of all {@code count} rows, in an array that the caller may change. */
  int[] everyRow(int count) {
    // The room beyond the rows lets a bitmap list them in place.
    selection = selection.length < count + Byte.SIZE ? new int[count + Byte.SIZE] : selection;
    System.arraycopy(SelectionVectors.all(count), 0, selection, 0, count);
    return selection;
  }
}
