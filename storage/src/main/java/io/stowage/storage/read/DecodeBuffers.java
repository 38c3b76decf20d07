package io.stowage.storage.read;

import io.stowage.columns.vector.VectorArena;

/** Working arrays that are reused for decoding all the pages of one scan. */
final class DecodeBuffers {
  private final VectorArena arena = VectorArena.reusing();
  private byte[] bytes = new byte[0];
  private long[] lengths = new long[0];
  private final int[][] selections = new int[2][0];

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

  /** An array for a selection among so many rows, other than the one that is being read. */
  @SuppressWarnings("ReferenceEquality")
  int[] selectionBeside(int[] other, int rows) {
    int which = selections[0] == other ? 1 : 0;
    // The room beyond the rows lets a bitmap list them.
    if (selections[which].length < rows + Byte.SIZE) {
      selections[which] = new int[rows + Byte.SIZE];
    }
    return selections[which];
  }
}
