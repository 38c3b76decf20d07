package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the argument of one aggregate call from a batch. Rows that the call's FILTER clause rejects
 * become NULL.
 */
public final class AggregateArgumentReader {
  private static final int NONE = -1;

  private final int argument;
  private final int filter;

  public AggregateArgumentReader(AggregateCall call, List<Column> columns) {
    argument =
        call.argument().map(column -> ColumnPositions.position(column, columns)).orElse(NONE);
    filter = call.filter().map(column -> ColumnPositions.position(column, columns)).orElse(NONE);
  }

  public Vector read(Batch batch) {
    Vector values = unfiltered(batch);
    return filter == NONE ? values : without(values, rejectedBy((LongVector) batch.column(filter)));
  }

  boolean isFiltered() {
    return filter != NONE;
  }

  /** Writes the rows that the filter accepts, and returns their number. */
  int listAccepted(Batch batch, int[] accepted) {
    LongVector truths = (LongVector) batch.column(filter);
    int rows = batch.rows();
    return IntArrays.positionsOfOnes(
        NullMasks.zeroAt(truths.nulls(), truths.ints(), rows, batch.arena()), rows, accepted);
  }

  /** The argument of every row. That of COUNT(*) is a constant. */
  Vector unfiltered(Batch batch) {
    return argument == NONE ? LongVector.constant(0, batch.rows()) : batch.column(argument);
  }

  /** 1 for each row that {@link #read} gives a value, and otherwise 0. Absent if all have one. */
  int @Nullable [] counted(Batch batch, VectorArena arena) {
    int rows = batch.rows();
    boolean[] nulls = unfiltered(batch).nulls();
    if (filter == NONE) {
      return nulls == null ? null : NullMasks.present(nulls, rows, arena);
    }
    LongVector truths = (LongVector) batch.column(filter);
    return NullMasks.zeroAt(
        NullMasks.either(nulls, truths.nulls(), rows, arena), truths.ints(), rows, arena);
  }

  static Vector without(Vector values, boolean @Nullable [] excluded) {
    return excluded == null
        ? values
        : values.withNulls(NullMasks.either(values.nulls(), excluded, values.size()));
  }

  private static boolean @Nullable [] rejectedBy(LongVector filter) {
    int[] truths = filter.ints();
    boolean[] rejected = filter.arena().flags(filter.size());
    for (int row = 0; row < filter.size(); row++) {
      rejected[row] = truths[row] == 0;
    }
    return NullMasks.either(filter.nulls(), rejected, filter.size());
  }
}
