package io.stowage.execution.operator;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.model.expr.Column;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes its input on in {@linkplain BatchSplitter slices} of a bounded size. */
public final class BatchSizeLimiter extends SingleInputOperator {
  private final Function<Batch, BatchSplitter> slicer;
  private Iterator<Batch> slices = Collections.emptyIterator();

  public BatchSizeLimiter(BatchOperator input) {
    super(input);
    slicer = BatchSplitter::of;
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
    slicer = batch -> BatchSplitter.of(batch, batch.project(copied), extraBytesPerRow);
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
    if (!slices.hasNext()) {
      // Lets go of the last batch before the next one is made.
      slices = Collections.emptyIterator();
      Batch batch = input.next();
      if (batch == null) {
        return null;
      }
      slices = slicer.apply(batch);
    }
    return slices.next();
  }

  @Override
  public void close() {
    slices = Collections.emptyIterator();
    input.close();
  }
}
