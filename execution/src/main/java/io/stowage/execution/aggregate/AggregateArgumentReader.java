package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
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

  /** Stands in for the argument of COUNT(*), of which only the NULLs are read. */
  private long[] anyValues = new long[0];

  private final int argument;
  private final int filter;

  public AggregateArgumentReader(AggregateCall call, List<Column> columns) {
    argument =
        call.argument().map(column -> ColumnPositions.position(column, columns)).orElse(NONE);
    filter = call.filter().map(column -> ColumnPositions.position(column, columns)).orElse(NONE);
  }

  public Vector read(Batch batch) {
    Vector values = argument == NONE ? placeholder(batch.rows()) : batch.column(argument);
    return filter == NONE ? values : without(values, rejectedBy((LongVector) batch.column(filter)));
  }

  static Vector without(Vector values, boolean @Nullable [] excluded) {
    return excluded == null
        ? values
        : values.withNulls(NullMasks.either(values.nulls(), excluded, values.size()));
  }

  private Vector placeholder(int rows) {
    if (anyValues.length < rows) {
      anyValues = new long[rows];
    }
    return new LongVector(anyValues, null, rows);
  }

  private static boolean @Nullable [] rejectedBy(LongVector filter) {
    boolean[] rejected = new boolean[filter.size()];
    for (int row = 0; row < rejected.length; row++) {
      rejected[row] = filter.values()[row] == 0;
    }
    return NullMasks.either(filter.nulls(), rejected, rejected.length);
  }
}
