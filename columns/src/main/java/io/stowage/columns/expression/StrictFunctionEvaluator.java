package io.stowage.columns.expression;

import io.stowage.columns.function.KernelArguments;
import io.stowage.columns.function.ScalarKernel;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import java.util.List;

/**
 * Evaluates a strict function: the result is NULL where any argument is NULL, and a kernel computes
 * the other rows.
 */
final class StrictFunctionEvaluator implements ExpressionEvaluator {
  private final ScalarKernel kernel;
  private final List<ExpressionEvaluator> arguments;
  private final DataType type;

  /**
   * Whether the kernel also computes the NULL rows, from the arbitrary values stored there, which
   * is cheaper than filtering them out. This is switched off at the first error, since one of those
   * values may have caused it.
   */
  private boolean speculating;

  StrictFunctionEvaluator(
      ScalarKernel kernel,
      List<ExpressionEvaluator> arguments,
      DataType type,
      boolean cheapPerRow) {
    this.kernel = kernel;
    this.arguments = arguments;
    this.type = type;
    this.speculating = cheapPerRow;
  }

  @Override
  public Vector evaluate(EvaluationContext context) {
    long mark = context.budget().mark();
    Vector result = compute(context);
    context.budget().releaseTo(mark);
    return context.budget().charge(result);
  }

  private Vector compute(EvaluationContext context) {
    int size = context.rows();
    Vector[] values = new Vector[arguments.size()];
    boolean[] nulls = null;
    for (int a = 0; a < values.length; a++) {
      Vector value = arguments.get(a).evaluate(context);
      nulls = NullMasks.either(nulls, value.nulls(), size, context.arena());
      values[a] = value.withNulls(null);
    }
    long room = context.budget().textRoom();
    if (nulls != null && NullMasks.areAll(nulls, size)) {
      return Vector.allNull(type, size);
    }
    if (nulls == null) {
      return kernel.apply(new KernelArguments(values, room));
    }
    if (speculating) {
      try {
        return kernel.apply(new KernelArguments(values, room)).withNulls(nulls);
      } catch (StowageException _) {
        speculating = false;
      }
    }
    return applyToPresent(values, nulls, size, room);
  }

  private Vector applyToPresent(Vector[] values, boolean[] nulls, int size, long room) {
    int[] present = new int[size];
    int[] resultOfRow = new int[size];
    int count = 0;
    for (int row = 0; row < size; row++) {
      int missing = nulls[row] ? -1 : 0;
      present[count] = row;
      resultOfRow[row] = count | missing;
      count += 1 + missing;
    }

    for (int a = 0; a < values.length; a++) {
      values[a] = values[a].gather(present, count);
    }
    return kernel.apply(new KernelArguments(values, room)).gatherOrNull(resultOfRow, size);
  }
}
