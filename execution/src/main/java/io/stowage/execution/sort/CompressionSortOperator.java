package io.stowage.execution.sort;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes its input through a {@link CompressionSorter}, in chunks as large as memory allows. It
 * never spills, and stops collecting once sorting has not paid.
 */
public final class CompressionSortOperator extends SingleInputOperator {
  /** Each doubling saves only one more bit a row. */
  private static final long LARGEST_CHUNK_BYTES = 8 << 20;

  /** A chunk is collected, joined and sorted. */
  private static final int COPIES = 3;

  private final CompressionSorter sorter;
  private final MemoryReservation memory;
  private Iterator<Batch> sorted = Collections.emptyIterator();

  public CompressionSortOperator(TaskContext context, CodingLevel level, BatchOperator input) {
    super(input);
    this.sorter = new CompressionSorter(input.types(), level);
    this.memory = context.reserve();
  }

  @Override
  public @Nullable Batch next() {
    if (sorted.hasNext()) {
      return sorted.next();
    }
    sorted = Collections.emptyIterator();
    memory.resize(0);
    if (!sorter.mayPay()) {
      return input.next();
    }
    List<Batch> chunk = new ArrayList<>();
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      chunk.add(batch.compact());
      if (!memory.tryGrow(COPIES * batch.expandedBytes())
          || memory.bytes() >= COPIES * LARGEST_CHUNK_BYTES) {
        break;
      }
    }
    if (chunk.isEmpty()) {
      return null;
    }
    Batch all = sorter.sort(Batch.concat(chunk));
    sorted =
        IntStream.iterate(0, from -> from < all.rows(), from -> from + Batch.TARGET_ROWS)
            .boxed()
            .<Batch>mapMulti(
                (from, slices) ->
                    BatchSplitter.of(
                            all.slice(from, Math.min(all.rows(), from + Batch.TARGET_ROWS)))
                        .forEachRemaining(slices))
            .iterator();
    return sorted.next();
  }

  @Override
  public void close() {
    memory.close();
    input.close();
  }
}
