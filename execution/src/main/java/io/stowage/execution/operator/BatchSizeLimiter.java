package io.stowage.execution.operator;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Passes its input on in {@linkplain BatchSplitter slices} of a bounded size. */
public final class BatchSizeLimiter extends SingleInputOperator {
  /** Absent if all columns count, each once. */
  private final int @Nullable [] copied;

  private final long extraBytesPerRow;
  private @Nullable BatchSplitter slices;

  public BatchSizeLimiter(BatchOperator input) {
    super(input);
    copied = null;
    extraBytesPerRow = 0;
  }

  /**
   * For an operator that needs more memory per row than the row itself takes, such as one with a
   * hundred aggregates of one column.
   *
   * @param copied the positions of the columns that it copies, each as often as it does
   * @param extraBytesPerRow what else it takes for each row
   */
  public BatchSizeLimiter(BatchOperator input, int[] copied, long extraBytesPerRow) {
    super(input);
    this.copied = copied;
    this.extraBytesPerRow = extraBytesPerRow;
  }

  @Override
  public void allowReuse() {
    input.allowReuse();
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    return input.inBuckets(keys);
  }

  @Override
  public @Nullable Batch next() {
    if (slices == null || !slices.hasNext()) {
      // Lets go of the last batch before the next one is made.
      slices = null;
      Batch batch = input.next();
      if (batch == null) {
        return null;
      }
      Batch sized = copied == null ? batch : batch.project(copied);
      if (BatchSplitter.fits(sized, extraBytesPerRow)) {
        return batch;
      }
      slices = BatchSplitter.of(batch, sized, extraBytesPerRow);
    }
    return slices.next();
  }

  @Override
  public void close() {
    slices = null;
    input.close();
  }
}
