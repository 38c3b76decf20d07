package io.stowage.execution.join;

import io.stowage.columns.expression.CompiledProjection;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the values that the rows of one side have in a join's bounds. A column is used as it is. A
 * computed value may be far longer than its row, so those get a fixed allowance of memory.
 */
final class JoinBoundValues {
  private static final int NUMBER_BYTES = 16;
  private static final int NUMERIC_BYTES = 32;
  private static final int TEXT_BYTES = 256;

  private final CompiledProjection computed;
  private final List<DataType> types;
  private final long bytesPerRow;

  /** Each value's place among the rows' columns followed by the computed ones. */
  private final int[] positions;

  JoinBoundValues(List<Expr> values, List<Column> columns) {
    List<Expr> calls = computedAmong(values);
    List<Expr> all = Stream.<Expr>concat(columns.stream(), calls.stream()).toList();
    computed = CompiledProjection.compile(calls, columns);
    types = calls.stream().map(Expr::type).toList();
    bytesPerRow = bytesPerRow(values);
    positions = values.stream().mapToInt(all::indexOf).toArray();
  }

  /** The allowance of an average row. */
  static long bytesPerRow(List<Expr> values) {
    return computedAmong(values).stream().mapToLong(value -> allowanceOf(value.type())).sum();
  }

  private static List<Expr> computedAmong(List<Expr> values) {
    return values.stream().filter(value -> !(value instanceof Column)).distinct().toList();
  }

  private static int allowanceOf(DataType type) {
    if (type.isInteger() || type.isFloatingPoint() || type.isDateOrTime()) {
      return NUMBER_BYTES;
    }
    return type instanceof NumericType ? NUMERIC_BYTES : TEXT_BYTES;
  }

  /**
   * A column for each value. Null if they exceed their allowance by more than a batch, or if a
   * row's cannot be computed. The join's condition may never compute that value, so the rows are
   * then not searched, and the condition alone decides whether the job fails.
   */
  @Nullable Batch of(Batch rows, TaskContext context) {
    List<Batch> parts = new ArrayList<>();
    long room = Batch.TARGET_BYTES + (DataSize.ROW_BYTES + bytesPerRow) * rows.rows();
    try {
      for (int from = 0; from < rows.rows(); from += parts.getLast().rows()) {
        context.checkCancelled();
        int to = Math.min(rows.rows(), from + Batch.TARGET_ROWS);
        Batch part = computed.apply(rows.slice(from, to));
        room -= part.measure(types).bytes();
        if (room < 0) {
          return null;
        }
        parts.add(part.compact());
      }
    } catch (StowageException e) {
      if (e.state().code().startsWith("22")) {
        return null;
      }
      throw e;
    }
    return rows.beside(Batch.concat(parts)).project(positions);
  }
}
