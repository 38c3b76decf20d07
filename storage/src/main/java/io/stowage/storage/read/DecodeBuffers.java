package io.stowage.storage.read;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import java.util.ArrayDeque;
import java.util.Deque;

/** Working arrays that are reused for decoding all the pages of one scan. */
final class DecodeBuffers {
  /** Even for a wide table, a page needs no more arrays at once than its filter has columns. */
  private static final int MOST_SPARES = 8;

  private final Deque<long[]> spareLongs = new ArrayDeque<>();
  private final Deque<int[]> spareCodes = new ArrayDeque<>();
  private byte[] bytes = new byte[0];
  private long[] lengths = new long[0];
  private int[] selection = new int[0];

  /** Returns an array that a vector may keep. Its content is arbitrary. */
  long[] newLongs(int rows) {
    long[] spare = spareLongs.pollFirst();
    return spare != null && spare.length >= rows ? spare : new long[rows];
  }

  /** As {@link #newLongs}. */
  int[] newCodes(int rows) {
    int[] spare = spareCodes.pollFirst();
    return spare != null && spare.length >= rows ? spare : new int[rows];
  }

  /**
   * Keeps the array of a decoded page that nobody reads any more. It is likely still in the
   * processor's cache.
   */
  void recycle(Vector page) {
    if (page instanceof NumericVector numbers) {
      recycle(numbers.unscaled());
    } else if (page instanceof LongVector longs && spareLongs.size() < MOST_SPARES) {
      spareLongs.push(longs.values());
    } else if (page instanceof TextVector text && text.codes() != null) {
      recycle(text.codes());
    }
  }

  void recycle(int[] codes) {
    if (spareCodes.size() < MOST_SPARES) {
      spareCodes.push(codes);
    }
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
    selection = selection.length < count ? new int[count] : selection;
    System.arraycopy(SelectionVectors.all(count), 0, selection, 0, count);
    return selection;
  }
}
