package io.stowage.execution.sort;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.compare.SortKeyPrefixes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts rows whose order nobody needs, so that they encode into fewer bytes. The order of 4,096
 * rows holds over ten bits for each. But the order that they come in often compresses well already,
 * so the first large batch is tried by each column, and the best serves for all. Safe for many
 * threads.
 */
public final class CompressionSorter {
  private static final int FEWEST_ROWS = 512;
  private static final int MOST_TRIED_COLUMNS = 8;

  /** A trial encodes so many consecutive rows. */
  private static final int TRIED_ROWS = 2048;

  /** Sorting must save more than this share to be worth its time. */
  private static final double LEAST_SAVING = 0.04;

  private static final int UNDECIDED = -2;
  private static final int UNSORTED = -1;

  private final BlockCodec codec;
  private final CodingLevel triedLevel;
  private volatile int column = UNDECIDED;

  public CompressionSorter(List<DataType> types, CodingLevel triedLevel) {
    this.codec = new BlockCodec(types);
    this.triedLevel = triedLevel;
  }

  public Batch sort(Batch rows) {
    if (column == UNDECIDED && rows.rows() >= FEWEST_ROWS) {
      column = bestColumn(rows);
    }
    int chosen = column;
    return chosen < 0 ? rows : rows.select(orderOf(rows.column(chosen)), rows.rows());
  }

  boolean mayPay() {
    return column != UNSORTED;
  }

  private int bestColumn(Batch rows) {
    int count = Math.min(rows.rows(), TRIED_ROWS);
    int from = (rows.rows() - count) / 2;
    int best = UNSORTED;
    double least =
        (1 - LEAST_SAVING) * codec.encode(rows.slice(from, from + count), triedLevel).length;
    for (int c = 0; c < Math.min(rows.width(), MOST_TRIED_COLUMNS); c++) {
      int[] tried = Arrays.copyOfRange(orderOf(rows.column(c)), from, from + count);
      int bytes = codec.encode(rows.select(tried, count), triedLevel).length;
      if (bytes < least) {
        least = bytes;
        best = c;
      }
    }
    return best;
  }

  /** Values that differ only far from their start may stay out of order, which costs little. */
  private static int[] orderOf(Vector key) {
    long[] words = new SortKeyPrefixes(SortDirection.ASC).of(key);
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int row = 0; row < words.length; row++) {
      if (!key.isNull(row)) {
        least = Math.min(least, words[row]);
        most = Math.max(most, words[row]);
      }
    }
    int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(words.length);
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros(most - least);
    int dropped = Math.max(0, keyBits + rowBits - (Long.SIZE - 1));
    for (int row = 0; row < words.length; row++) {
      words[row] = (key.isNull(row) ? 0 : ((words[row] - least) >>> dropped) << rowBits) | row;
    }
    new RadixSort()
        .sort(words, new long[words.length], 0, words.length, rowBits, rowBits + keyBits - dropped);
    int[] order = new int[words.length];
    Arrays.setAll(order, i -> (int) words[i] & ((1 << rowBits) - 1));
    return order;
  }
}
