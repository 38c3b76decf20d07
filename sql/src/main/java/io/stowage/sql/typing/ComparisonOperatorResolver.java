package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.Interval;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Resolves the comparison operators and IN lists. A cast around a column hides its layout and
 * statistics from the optimizer. So integers of different widths are compared without a cast, and a
 * literal is converted to the column's type wherever that is exact.
 */
public final class ComparisonOperatorResolver {
  private static final Map<String, ScalarFunction> OPERATORS =
      Map.of(
          "=", ScalarFunction.EQUAL,
          "<>", ScalarFunction.NOT_EQUAL,
          "<", ScalarFunction.LESS,
          "<=", ScalarFunction.LESS_OR_EQUAL,
          ">", ScalarFunction.GREATER,
          ">=", ScalarFunction.GREATER_OR_EQUAL,
          "is not distinct from", ScalarFunction.NOT_DISTINCT);

  private ComparisonOperatorResolver() {}

  static void define(FunctionRegistry table) {
    OPERATORS
        .keySet()
        .forEach(name -> table.expr(name, 2, 2, a -> compare(name, a.get(0), a.get(1))));
    table.expr("in", 2, FunctionRegistry.MANY, a -> in(a.get(0), a.terms().subList(1, a.size())));
  }

  static FunctionCall compare(String operator, BoundExpression left, BoundExpression right) {
    ScalarFunction function = Objects.requireNonNull(OPERATORS.get(operator));
    if (ComparisonKeys.apply(left) || ComparisonKeys.apply(right)) {
      boolean needsOrder = Set.of("<", "<=", ">", ">=").contains(operator);
      return new FunctionCall(
          function,
          ComparisonKeys.of(new FunctionArguments(operator, List.of(left, right)), needsOrder),
          DataType.BOOLEAN);
    }
    FunctionArguments arguments =
        new FunctionArguments(
            operator, List.of(comparedWith(left, right), comparedWith(right, left)));
    List<Expr> pair = arguments.pair();
    Expr b = exactlyAs(pair.getLast(), pair.getFirst().type().heldAs());
    Expr a = exactlyAs(pair.getFirst(), b.type().heldAs());
    DataType common = TypeCoercion.ofOperands(a, b).orElseThrow(arguments::mismatch);
    return FunctionCall.predicate(function, comparable(a, common), comparable(b, common));
  }

  private static BoundExpression comparedWith(BoundExpression term, BoundExpression other) {
    return PaddedText.comparedWith(CatalogTypeCasts.beside(term, other.detail()), other);
  }

  /** Literals that need no cast on the value go into one IN; the others are compared one by one. */
  private static Expr in(BoundExpression value, List<BoundExpression> candidates) {
    Map<Expr, Set<Expr>> literals = new LinkedHashMap<>();
    List<Expr> tests = new ArrayList<>();
    for (BoundExpression candidate : candidates) {
      FunctionCall equality = compare("=", value, candidate);
      Expr left = equality.argument(0);
      if (equality.argument(1) instanceof Literal right
          && right.type().keyType().equals(left.type().keyType())) {
        literals.computeIfAbsent(left, _ -> new LinkedHashSet<>()).add(right);
      } else {
        tests.add(equality);
      }
    }
    literals.forEach(
        (left, list) -> {
          ScalarFunction function = list.size() == 1 ? ScalarFunction.EQUAL : ScalarFunction.IN;
          List<Expr> arguments = Stream.concat(Stream.of(left), list.stream()).toList();
          tests.addFirst(new FunctionCall(function, arguments, DataType.BOOLEAN));
        });
    return ConditionalFunctionResolver.or(tests);
  }

  private static Expr comparable(Expr expr, DataType common) {
    if (common.isInteger() || expr.type().heldAs().equals(common.heldAs())) {
      return expr;
    }
    return common.kind() == Kind.DECIMAL
        ? TypeCoercion.numeric(expr)
        : TypeCoercion.to(expr, common);
  }

  /** A literal as a value of another type's key type, if it loses nothing; else as it is. */
  private static Expr exactlyAs(Expr expr, DataType other) {
    if (expr instanceof Literal
        && expr.type().equals(DataType.TIMESTAMPTZ)
        && other.isDateOrTime()
        && !other.equals(expr.type())
        && SqlTimeZone.current().rules().isFixedOffset()) {
      return exactlyAs(TypeCoercion.to(expr, DataType.TIMESTAMP), other);
    }
    if (expr instanceof Literal
        && other.equals(DataType.REAL)
        && TypeCoercion.isNumber(expr.type())) {
      return TypeCoercion.to(expr, DataType.DOUBLE) instanceof Literal(Value.Real real, DataType _)
              && (float) real.value() == real.value()
          ? new Literal(real, other)
          : expr;
    }
    if (expr instanceof Literal(Value.Whole(long micros), DataType type)
        && type.kind() == Kind.TIMESTAMP
        && other.kind() == Kind.DATE
        && micros % Interval.MICROS_PER_DAY == 0) {
      return new Literal(new Value.Whole(micros / Interval.MICROS_PER_DAY), other);
    }
    BigDecimal number = LiteralTyping.exact(expr).map(BigDecimal::stripTrailingZeros).orElse(null);
    if (number == null || !other.isInteger() || expr.type().isInteger()) {
      return expr;
    }
    return number.scale() <= 0 && number.precision() - number.scale() < 19
        ? Literal.bigint(number.longValue())
        : expr;
  }
}
