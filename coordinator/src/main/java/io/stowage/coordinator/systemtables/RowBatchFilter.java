package io.stowage.coordinator.systemtables;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.stowage.columns.expression.CompiledFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Scan;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies a scan's filter to rows on the coordinator, with the kernels that workers use. */
final class RowBatchFilter {
  private static final int MOST_ROWS = 1024;

  /** A condition that needs more for one row is left to a worker, whose memory is bounded. */
  private static final int MOST_ROW_BYTES = 1 << 20;

  private final Scan scan;
  private final Supplier<CompiledFilter> compiled;
  private boolean undecided;

  RowBatchFilter(Scan scan) {
    this.scan = scan;
    compiled = Suppliers.memoize(() -> CompiledFilter.compile(scan.filter(), scan.columns()));
  }

  /** Whether it has let a row through for which the filter fails, so that a worker must decide. */
  boolean isUndecided() {
    return undecided;
  }

  /** The rows that may pass. It reads ahead by no more rows than it has read. */
  Stream<List<Value>> apply(Stream<List<Value>> rows) {
    if (scan.filter().equals(Literal.TRUE)) {
      return rows;
    }
    Iterator<List<Value>> rest = rows.iterator();
    return IntStream.iterate(1, _ -> rest.hasNext(), size -> Math.min(MOST_ROWS, 2 * size))
        .mapToObj(size -> ImmutableList.copyOf(Iterators.limit(rest, size)))
        .flatMap(this::passing);
  }

  private Stream<List<Value>> passing(List<List<Value>> rows) {
    RowSizeAndCancellationGuard.checkCancelled();
    try {
      int[] kept = new int[rows.size() + Byte.SIZE];
      int count =
          RowSizeAndCancellationGuard.current()
              .withRowBytes(MOST_ROW_BYTES)
              .apply(() -> compiled.get().select(batchOf(rows), kept));
      return Arrays.stream(kept, 0, count).mapToObj(rows::get);
    } catch (StowageException _) {
      RowSizeAndCancellationGuard.checkCancelled();
      if (rows.size() > 1) {
        return rows.stream().map(List::of).flatMap(this::passing);
      }
      undecided = true;
      return rows.stream();
    }
  }

  private Batch batchOf(List<List<Value>> rows) {
    return Batch.of(
        rows.size(),
        IntStream.range(0, scan.columns().size())
            .mapToObj(
                column ->
                    Vector.of(
                        scan.columns().get(column).type(),
                        Lists.transform(rows, row -> row.get(column))))
            .toList());
  }
}
