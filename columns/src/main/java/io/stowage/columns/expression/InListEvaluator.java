package io.stowage.columns.expression;

import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;

/** Evaluates {@code value IN (literals)} with a hash table of the literals. */
final class InListEvaluator implements ExpressionEvaluator {
  private final ExpressionEvaluator value;
  private final ConstantRowTable members;

  /** Whether the list has a NULL, which turns every miss into NULL. */
  private final boolean containsNull;

  InListEvaluator(ExpressionEvaluator value, DataType type, List<Value> literals) {
    this.value = value;
    containsNull = literals.contains(Value.NULL);
    members =
        new ConstantRowTable(
            List.of(type),
            literals.stream().filter(v -> !v.equals(Value.NULL)).distinct().map(List::of).toList());
  }

  @Override
  public Vector evaluate(EvaluationContext context) {
    Vector values = value.evaluate(context);
    int size = values.size();
    int[] found =
        values instanceof LongVector longs && longs.codes() != null && longs.maxCode() < size
            ? ArrayGathers.gather(
                members.contains(everyValueOf(longs)), longs.codes(), size, context.arena())
            : members.contains(values);
    boolean[] nulls = values.nulls();
    if (containsNull) {
      nulls = new boolean[size];
      for (int row = 0; row < size; row++) {
        nulls[row] = found[row] == 0 || values.isNull(row);
      }
    }
    return LongVector.truths(found, nulls, size, context.arena());
  }

  private static LongVector everyValueOf(LongVector coded) {
    int count = coded.maxCode() + 1;
    return LongVector.coded(
        SelectionVectors.all(count),
        coded.base(),
        coded.step(),
        coded.maxCode(),
        null,
        count,
        coded.arena());
  }
}
