package io.stowage.worker.output;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.compare.SortKeyPrefixes;
import io.stowage.columns.vector.Batch;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * Sorts the rows of blocks whose order nobody needs, so that they encode into fewer bytes. The
 * order of 4,096 rows holds over ten bits for each. But the order that they come in often
 * compresses well already, so the first large block is tried by each column, and the best serves
 * for all. Safe for many threads.
 */
final class BlockSorter {
  private static final int FEWEST_ROWS = 512;
  private static final int MOST_TRIED_COLUMNS = 8;
  private static final int ROW_BITS = Integer.numberOfTrailingZeros(BlockRows.MOST_ROWS);

  /** Sorting must save more than this share to be worth its time. */
  private static final double LEAST_SAVING = 0.04;

  private static final int UNDECIDED = -2;
  private static final int UNSORTED = -1;

  private final BlockCodec codec;
  private volatile int column = UNDECIDED;

  BlockSorter(List<DataType> types) {
    codec = new BlockCodec(types);
  }

  Batch sort(Batch block) {
    if (column == UNDECIDED && block.rows() >= FEWEST_ROWS) {
      column = bestColumn(block);
    }
    int chosen = column;
    return chosen < 0 ? block : sortedBy(block, chosen);
  }

  private int bestColumn(Batch block) {
    int best = UNSORTED;
    double least = (1 - LEAST_SAVING) * codec.encode(block, CodingLevel.STANDARD).length;
    for (int c = 0; c < Math.min(block.width(), MOST_TRIED_COLUMNS); c++) {
      int bytes = codec.encode(sortedBy(block, c), CodingLevel.STANDARD).length;
      if (bytes < least) {
        least = bytes;
        best = c;
      }
    }
    return best;
  }

  /** Values that differ only far from their start may stay out of order, which costs little. */
  private static Batch sortedBy(Batch block, int column) {
    long[] words = new SortKeyPrefixes(SortDirection.ASC).of(block.column(column));
    LongSummaryStatistics range =
        IntStream.range(0, words.length)
            .filter(row -> !block.column(column).isNull(row))
            .mapToLong(row -> words[row])
            .summaryStatistics();
    int dropped =
        Math.max(0, ROW_BITS + 1 - Long.numberOfLeadingZeros(range.getMax() - range.getMin()));
    for (int row = 0; row < words.length; row++) {
      words[row] = (((words[row] - range.getMin()) >>> dropped) << ROW_BITS) | row;
    }
    Arrays.sort(words);
    int[] order = new int[words.length];
    Arrays.setAll(order, i -> (int) words[i] & (BlockRows.MOST_ROWS - 1));
    return block.select(order, order.length);
  }
}
