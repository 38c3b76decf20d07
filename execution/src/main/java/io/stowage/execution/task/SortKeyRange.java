package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The values of the first sort key that one split of a partition reads, from all its tables. They
 * ascend with NULLs last, and the last split has the NULLs.
 *
 * <p>The bounds are keys at evenly spaced places of one file. Every copy of it is the same, so
 * neighbouring splits agree on the bound between them wherever and however often they run.
 *
 * @param from inclusive; empty for the first split. NULL stands for a bound beyond all values.
 * @param to exclusive; empty for the last split. Likewise.
 */
record SortKeyRange(Optional<Value> from, Optional<Value> to) {
  /** {@code keys} opens the key column of a portion of that file. */
  static SortKeyRange of(TaskInput.Portion split, Function<TaskInput.Portion, BatchOperator> keys) {
    return new SortKeyRange(
        bound(split.index(), split.count(), keys), bound(split.index() + 1, split.count(), keys));
  }

  private static Optional<Value> bound(
      int index, int count, Function<TaskInput.Portion, BatchOperator> keys) {
    if (index == 0 || index == count) {
      return Optional.empty();
    }
    // All rows of a portion may have been deleted.
    for (int portion = index; portion < count; portion++) {
      try (BatchOperator rows = keys.apply(new TaskInput.Portion(portion, count))) {
        Batch first = rows.next();
        if (first != null) {
          return Optional.of(first.row(0, rows.types()).getFirst());
        }
      }
    }
    return Optional.of(Value.NULL);
  }

  /** The condition that the rows of this range pass. */
  Expr containing(Column key) {
    Expr isNull = FunctionCall.predicate(ScalarFunction.IS_NULL, key);
    if (from.equals(Optional.of(Value.NULL))) {
      return to.isEmpty() ? isNull : Literal.FALSE;
    }
    List<Expr> conditions = new ArrayList<>();
    from.ifPresent(
        bound ->
            conditions.add(
                FunctionCall.predicate(
                    ScalarFunction.GREATER_OR_EQUAL, key, new Literal(bound, key.type()))));
    to.ifPresent(
        bound ->
            conditions.add(
                bound.equals(Value.NULL)
                    ? FunctionCall.predicate(ScalarFunction.NOT, isNull)
                    : FunctionCall.predicate(
                        ScalarFunction.LESS, key, new Literal(bound, key.type()))));
    return to.isEmpty()
        ? FunctionCall.predicate(ScalarFunction.OR, Expr.and(conditions), isNull)
        : Expr.and(conditions);
  }
}
