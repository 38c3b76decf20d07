package io.stowage.columns.expression;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which operands of AND, OR, CASE and COALESCE are evaluated for all rows, although only
 * some need them. Listing those rows and gathering their values costs more than a few loops of
 * arithmetic, but the operands must be unable to fail.
 */
final class DenseEvaluation {
  private static final int MOST_OPERANDS = 8;

  private static final Set<ScalarFunction> ARITHMETIC =
      EnumSet.of(
          ScalarFunction.CAST,
          ScalarFunction.ADD,
          ScalarFunction.SUBTRACT,
          ScalarFunction.MULTIPLY,
          ScalarFunction.COALESCE);

  private DenseEvaluation() {}

  static boolean suits(List<Expr> operands) {
    return operands.size() <= MOST_OPERANDS
        && operands.stream()
            .allMatch(
                operand ->
                    isCheap(operand) && RuntimeErrorRisk.of(operand) == RuntimeErrorRisk.NONE);
  }

  private static boolean isCheap(Expr expr) {
    return !expr.type().isByteString()
        && (!(expr instanceof FunctionCall call)
            || (isCheap(call.function())
                && call.arguments().stream().allMatch(DenseEvaluation::isCheap)));
  }

  private static boolean isCheap(ScalarFunction function) {
    return ARITHMETIC.contains(function)
        || (PredicateEvaluator.TESTS.contains(function) && function != ScalarFunction.IN);
  }
}
