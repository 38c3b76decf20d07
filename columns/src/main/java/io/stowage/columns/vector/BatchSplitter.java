package io.stowage.columns.vector;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * Cuts a batch into slices of about {@link Batch#TARGET_BYTES} at most. This is what bounds memory
 * in bytes: whatever copies, encodes or keeps a slice needs only a small multiple of that size.
 *
 * <p>Rows are sized as if they were {@linkplain Batch#expandedBytes written out}, because a batch
 * can be small and still expand. A join that pairs one value of 1 MB with 4,096 rows returns 16 KB
 * of row numbers, and the first operator to copy them would need 4 GB. Here they become 4,096
 * slices, each made only when it is asked for.
 *
 * <p>A row that is larger than the target is a slice of its own, and a row that is larger than
 * {@link RowSizeAndCancellationGuard#rowBytes} is an error. An ordinary batch passes whole, at the
 * cost of one look at each column.
 */
public final class BatchSplitter implements Iterator<Batch> {
  private final Batch batch;
  private final int[] ends;
  private int returned;

  private BatchSplitter(Batch batch, int[] ends) {
    this.batch = batch;
    this.ends = ends;
  }

  public static BatchSplitter of(Batch batch) {
    return of(batch, batch, 0);
  }

  /**
   * Splits a batch by the size that its rows will have after an operator has extended them.
   *
   * @param sized has a row for each of the batch's, and is measured in its place
   * @param extraBytesPerRow is added to the size of each row
   */
  public static BatchSplitter of(Batch batch, Batch sized, long extraBytesPerRow) {
    return new BatchSplitter(
        batch,
        fits(sized, extraBytesPerRow) ? new int[] {batch.rows()} : ends(sized, extraBytesPerRow));
  }

  /** Whether a batch would pass whole. */
  public static boolean fits(Batch sized, long extraBytesPerRow) {
    return sized.rows() == 0
        || sized.expandedBytes() + extraBytesPerRow * sized.rows() <= Batch.TARGET_BYTES;
  }

  @Override
  public boolean hasNext() {
    return returned < ends.length;
  }

  @Override
  public Batch next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    int from = returned == 0 ? 0 : ends[returned - 1];
    return batch.slice(from, ends[returned++]);
  }

  /**
   * Makes slices of about equal size, so that a batch just over the target leaves no tiny
   * remainder.
   */
  private static int[] ends(Batch sized, long extraBytesPerRow) {
    long[] text = sized.textLengths();
    RowSizeAndCancellationGuard limits = RowSizeAndCancellationGuard.current();
    if (Arrays.stream(text).max().orElse(0) > limits.rowBytes()) {
      throw limits.exceededBy("a row");
    }
    long fixed = sized.fixedBytesPerRow() + extraBytesPerRow;
    long total = Math.max(1, Arrays.stream(text).sum() + fixed * text.length);
    long share = Math.ceilDiv(total, Math.ceilDiv(total, Batch.TARGET_BYTES));
    int[] ends = new int[text.length];
    int count = 0;
    long bytes = 0;
    for (int row = 0; row < text.length; row++) {
      long size = fixed + text[row];
      if (bytes >= share || (bytes > 0 && bytes + size > Batch.TARGET_BYTES)) {
        ends[count++] = row;
        bytes = 0;
      }
      bytes += size;
    }
    ends[count++] = text.length;
    return Arrays.copyOf(ends, count);
  }
}
