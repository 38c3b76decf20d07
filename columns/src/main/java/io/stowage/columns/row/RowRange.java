package io.stowage.columns.row;

import java.util.Arrays;
import java.util.Objects;

/** Consecutive packed rows, of {@code width} words each, beginning with row {@code first}. */
@SuppressWarnings("ArrayRecordComponent")
record RowRange(long[] words, int width, PackedColumn[] columns, int first, int count) {
  private static final int WORDS_PER_CACHE_LINE = 8;

  /** Where the first row begins among the words. */
  int offset() {
    return first * width;
  }

  /** True only if the layouts are equal: see {@link SharedLayouts}. */
  @SuppressWarnings("ReferenceEquality")
  boolean hasLayout(PackedColumn[] other) {
    return columns == other;
  }

  /** The layout, in which each heap column has only these rows. */
  PackedColumn[] columnsOf(int from, int to) {
    if (!HeapColumn.isAmong(columns)) {
      return columns;
    }
    PackedColumn[] sliced = new PackedColumn[columns.length];
    Arrays.setAll(
        sliced,
        c ->
            columns[c] instanceof HeapColumn heap
                ? new HeapColumn(heap.slice(slice(from, to)))
                : columns[c]);
    return sliced;
  }

  RowRange slice(int from, int to) {
    Objects.checkFromToIndex(from, to, count);
    return new RowRange(words, width, columns, first + from, to - from);
  }

  /**
   * Copies some rows to {@code into[word][at]} and onwards, where vector instructions can unpack
   * them.
   */
  void transpose(int from, int to, long[][] into, int at) {
    int start = (first + from) * width;
    switch (width) {
      case 1 -> System.arraycopy(words, start, into[0], at, to - from);
      case 2 -> transposeTwo(start, to - from, into[0], into[1], at);
      case 3 -> transposeThree(start, to - from, into, at);
      default -> {
        for (int word = 0; word < width; word++) {
          transposeOne(start + word, to - from, into[word], at);
        }
      }
    }
  }

  private void transposeOne(int start, int rows, long[] into, int at) {
    for (int i = 0; i < rows; i++) {
      into[at + i] = words[start + i * width];
    }
  }

  private void transposeTwo(int start, int rows, long[] firsts, long[] seconds, int at) {
    for (int i = 0; i < rows; i++) {
      firsts[at + i] = words[start + 2 * i];
      seconds[at + i] = words[start + 2 * i + 1];
    }
  }

  private void transposeThree(int start, int rows, long[][] into, int at) {
    long[] firsts = into[0];
    long[] seconds = into[1];
    long[] thirds = into[2];
    for (int i = 0; i < rows; i++) {
      firsts[at + i] = words[start + 3 * i];
      seconds[at + i] = words[start + 3 * i + 1];
      thirds[at + i] = words[start + 3 * i + 2];
    }
  }

  /** Reads one word in each cache line of some rows, and returns a sum that means nothing. */
  long touch(int from, int to) {
    long sum = 0;
    for (int at = (first + from) * width, end = (first + to) * width;
        at < end;
        at += WORDS_PER_CACHE_LINE) {
      sum += words[at];
    }
    return sum;
  }
}
