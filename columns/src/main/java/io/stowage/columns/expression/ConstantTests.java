package io.stowage.columns.expression;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Many tests that compare the same expressions with constants, such as the parts of {@code (a, b)
 * IN ((1, 2), (3, 4), ...)} or the conditions of a CASE that maps codes. One lookup does them all.
 *
 * @param firstTests for each row of constants, the first test that it meets
 */
record ConstantTests(List<Expr> subjects, Map<List<Value>, Integer> firstTests) {
  /** Fewer tests are as quick one after the other. */
  private static final int FEWEST = 16;

  /** Of tests such as {@code a = 1 AND b = 2} or {@code a IN (1, 2)}. */
  static Optional<ConstantTests> ofEqualities(List<Expr> tests) {
    return of(tests, Expr::conjuncts, ScalarFunction.EQUAL);
  }

  /**
   * Of an OR of those, or of an AND of tests such as {@code a <> 1 OR b <> 2}, which is its
   * negation.
   */
  static Optional<ConstantTests> ofParts(FunctionCall connective) {
    return connective.function() == ScalarFunction.OR
        ? ofEqualities(connective.arguments())
        : of(connective.arguments(), Expr::disjuncts, ScalarFunction.NOT_EQUAL);
  }

  private static Optional<ConstantTests> of(
      List<Expr> tests, Function<Expr, List<Expr>> parts, ScalarFunction comparison) {
    if (tests.size() < FEWEST) {
      return Optional.empty();
    }
    List<Expr> subjects = subjectsOf(parts.apply(tests.getFirst()), comparison);
    // Only the first subject is certain to be computed for every row.
    if (subjects.isEmpty()
        || subjects.stream().skip(1).anyMatch(subject -> RuntimeErrorRisk.of(subject).matters())) {
      return Optional.empty();
    }
    Map<List<Value>, Integer> firstTests = new LinkedHashMap<>();
    for (int position = 0; position < tests.size(); position++) {
      List<Expr> comparisons = parts.apply(tests.get(position));
      if (!subjectsOf(comparisons, comparison).equals(subjects)) {
        return Optional.empty();
      }
      List<Value> constants =
          comparisons.stream()
              .flatMap(one -> ((FunctionCall) one).arguments().stream().skip(1))
              .map(constant -> ((Literal) constant).value())
              .toList();
      for (int from = 0; from < constants.size(); from += subjects.size()) {
        firstTests.putIfAbsent(constants.subList(from, from + subjects.size()), position);
      }
    }
    return Optional.of(new ConstantTests(subjects, firstTests));
  }

  /** None unless each part compares something with constants that are not NULL. */
  private static List<Expr> subjectsOf(List<Expr> parts, ScalarFunction comparison) {
    boolean mayBeList = parts.size() == 1 && comparison == ScalarFunction.EQUAL;
    List<Expr> subjects = new ArrayList<>();
    for (Expr part : parts) {
      if (!(part instanceof FunctionCall call)
          || !(call.function() == comparison || (mayBeList && call.function() == ScalarFunction.IN))
          || !call.arguments().stream()
              .skip(1)
              .allMatch(argument -> isConstantFor(call.argument(0), argument))) {
        return List.of();
      }
      subjects.add(call.argument(0));
    }
    return subjects;
  }

  private static boolean isConstantFor(Expr subject, Expr other) {
    return other instanceof Literal(Value value, DataType type)
        && !value.equals(Value.NULL)
        && type.keyType().equals(subject.type().keyType());
  }

  /**
   * Gives each row the {@code answer} for the first test that it meets, or for -1 if it meets none.
   */
  Function<EvaluationContext, int[]> lookup(
      Function<Expr, ExpressionEvaluator> compiler, IntUnaryOperator answer) {
    ConstantRowTable table =
        new ConstantRowTable(
            subjects.stream().map(Expr::type).toList(), List.copyOf(firstTests.keySet()));
    int[] answers =
        IntStream.concat(IntStream.of(-1), firstTests.values().stream().mapToInt(test -> test))
            .map(answer)
            .toArray();
    List<ExpressionEvaluator> values = subjects.stream().map(compiler).toList();
    return context ->
        ArrayGathers.gather(
            answers,
            table.find(
                values.stream().map(value -> value.evaluate(context)).toArray(Vector[]::new)),
            context.rows(),
            context.arena());
  }
}
