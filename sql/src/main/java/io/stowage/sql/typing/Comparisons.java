package io.stowage.sql.typing;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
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
public final class Comparisons {
  private static final Map<String, ScalarFunction> OPERATORS =
      Map.of(
          "=", ScalarFunction.EQUAL,
          "<>", ScalarFunction.NOT_EQUAL,
          "<", ScalarFunction.LESS,
          "<=", ScalarFunction.LESS_OR_EQUAL,
          ">", ScalarFunction.GREATER,
          ">=", ScalarFunction.GREATER_OR_EQUAL,
          "is not distinct from", ScalarFunction.NOT_DISTINCT);

  private Comparisons() {}

  static void define(Definitions table) {
    OPERATORS
        .keySet()
        .forEach(name -> table.expr(name, 2, 2, a -> compare(name, a.get(0), a.get(1))));
    table.expr("in", 2, Definitions.MANY, a -> in(a.get(0), a.terms().subList(1, a.size())));
  }

  static Call compare(String operator, Term left, Term right) {
    ScalarFunction function = Objects.requireNonNull(OPERATORS.get(operator));
    if (left instanceof Term.Span || right instanceof Term.Span) {
      return Call.predicate(function, Spans.length(left), Spans.length(right));
    }
    Arguments arguments = new Arguments(operator, List.of(left, right));
    List<Expr> pair = arguments.pair();
    Expr b = exactlyAs(pair.getLast(), pair.getFirst().type());
    Expr a = exactlyAs(pair.getFirst(), b.type());
    DataType common = Casts.common(a, b).orElseThrow(arguments::mismatch);
    return Call.predicate(function, comparable(a, common), comparable(b, common));
  }

  /** Literals that need no cast on the value go into one IN; the others are compared one by one. */
  private static Expr in(Term value, List<Term> candidates) {
    Map<Expr, Set<Expr>> literals = new LinkedHashMap<>();
    List<Expr> tests = new ArrayList<>();
    for (Term candidate : candidates) {
      Call equality = compare("=", value, candidate);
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
          tests.addFirst(new Call(function, arguments, DataType.BOOLEAN));
        });
    return Logic.or(tests);
  }

  private static Expr comparable(Expr expr, DataType common) {
    if (common.isInteger()) {
      return expr;
    }
    return Casts.to(expr, common.kind() == Kind.DECIMAL ? Decimals.typeOf(expr) : common);
  }

  /** A literal as a value of another type's key type, if it loses nothing; else as it is. */
  private static Expr exactlyAs(Expr expr, DataType other) {
    if (expr instanceof Literal(Value.Whole(long micros), DataType type)
        && type.kind() == Kind.TIMESTAMP
        && other.kind() == Kind.DATE
        && micros % Spans.DAY == 0) {
      return new Literal(new Value.Whole(micros / Spans.DAY), other);
    }
    BigDecimal number = Literals.exact(expr).map(BigDecimal::stripTrailingZeros).orElse(null);
    if (number == null || number.scale() > other.scale()) {
      return expr;
    }
    int digits = number.precision() - number.scale() + other.scale();
    if (other.kind() == Kind.DECIMAL && digits <= DataType.MAX_PRECISION) {
      DataType type = DataType.decimal(Math.max(digits, other.precision()), other.scale());
      return new Literal(
          new Value.Exact(number.setScale(other.scale(), RoundingMode.UNNECESSARY)), type);
    }
    boolean becomesInteger = other.isInteger() && !expr.type().isInteger() && digits < 19;
    return becomesInteger ? Literal.bigint(number.longValue()) : expr;
  }
}
