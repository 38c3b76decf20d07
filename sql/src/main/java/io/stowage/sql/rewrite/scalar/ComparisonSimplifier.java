package io.stowage.sql.rewrite.scalar;

import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.GREATER;
import static io.stowage.model.expr.ScalarFunction.GREATER_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.IN;
import static io.stowage.model.expr.ScalarFunction.IS_NULL;
import static io.stowage.model.expr.ScalarFunction.LESS;
import static io.stowage.model.expr.ScalarFunction.LESS_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.NOT_EQUAL;

import io.stowage.columns.function.LosslessCasts;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Brings comparisons to the form {@code column op literal}, with no cast around the column and the
 * literal of the column's type. That is the form that prunes files and is carried across joins.
 */
public final class ComparisonSimplifier {
  private ComparisonSimplifier() {}

  /** The column of {@code column op literal} or of {@code column IN (...)}. */
  public static Optional<Column> subjectOf(Expr condition) {
    return condition instanceof FunctionCall call
            && (isOrdering(call.function()) || call.function() == IN)
            && call.argument(0) instanceof Column column
            && call.argument(1) instanceof Literal
        ? Optional.of(column)
        : Optional.empty();
  }

  /** Whether this is one of the six comparisons that are NULL for a NULL. */
  static boolean isOrdering(ScalarFunction function) {
    return switch (function) {
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
      default -> false;
    };
  }

  /** The comparison that holds where this one is false. NaN has its place in the order too. */
  static ScalarFunction opposite(ScalarFunction comparison) {
    return switch (comparison) {
      case EQUAL -> NOT_EQUAL;
      case NOT_EQUAL -> EQUAL;
      case LESS -> GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> GREATER;
      case GREATER -> LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> LESS;
      default -> throw new IllegalArgumentException(comparison + " has no opposite");
    };
  }

  static Expr compare(ScalarFunction comparison, Expr left, Expr right) {
    if (left instanceof Literal a) {
      return right instanceof Literal b
          ? truthOf(holds(comparison, Value.compare(a.value(), b.value())))
          : compare(comparison.mirrored().orElseThrow(), right, left);
    }
    if ((comparison == EQUAL || comparison == NOT_EQUAL)
        && isIntegerAsText(left)
        && isIntegerAsText(right)) {
      return compare(
          comparison, ((FunctionCall) left).argument(0), ((FunctionCall) right).argument(0));
    }
    FunctionCall unchanged = FunctionCall.predicate(comparison, left, right);
    Expr bare = LosslessCasts.unwrap(left);
    if (right instanceof Literal literal) {
      return literal.equals(Literal.nullOf(literal.type()))
          ? FunctionCall.predicate(IS_NULL, left)
          : withLiteral(comparison, bare, literal).orElse(unchanged);
    }
    Expr other = LosslessCasts.unwrap(right);
    if (bare.type().keyType().equals(other.type().keyType())) {
      return FunctionCall.predicate(comparison, bare, other);
    }
    // An integer that is compared with a NUMERIC keeps its cast.
    return left.type().kind() == DataType.Kind.DECIMAL
        ? FunctionCall.predicate(
            comparison,
            bare.type().isInteger() ? left : bare,
            other.type().isInteger() ? right : other)
        : unchanged;
  }

  /** Such texts are equal exactly if their numbers are, by which the rows may be stored. */
  private static boolean isIntegerAsText(Expr value) {
    return value instanceof FunctionCall call
        && call.function() == ScalarFunction.CAST
        && call.type().equals(DataType.TEXT)
        && call.argument(0).type().isInteger();
  }

  static Expr in(Expr subject, List<Expr> candidates) {
    Expr bare = LosslessCasts.unwrap(subject);
    if (subject instanceof Literal || candidates.size() == 1) {
      return BooleanSimplifier.or(
          candidates.stream()
              .map(one -> ExpressionSimplifier.value(FunctionCall.predicate(EQUAL, subject, one)))
              .toList());
    }
    List<Literal> converted =
        candidates.stream().flatMap(one -> exactly((Literal) one, bare.type()).stream()).toList();
    Stream<? extends Expr> arguments =
        converted.size() == candidates.size()
            ? Stream.concat(Stream.of(bare), converted.stream().distinct())
            : Stream.concat(Stream.of(subject), candidates.stream().distinct());
    return new FunctionCall(IN, List.copyOf(arguments.toList()), DataType.BOOLEAN);
  }

  /** For an integer, {@code n < 2.5} is {@code n <= 2}. */
  private static Optional<Expr> withLiteral(ScalarFunction comparison, Expr bare, Literal literal) {
    if (comparison == EQUAL && literal.equals(Literal.TRUE)) {
      return Optional.of(bare);
    }
    Optional<Literal> exact = exactly(literal, bare.type());
    if (exact.isPresent()) {
      return Optional.of(FunctionCall.predicate(comparison, bare, exact.get()));
    }
    return switch (comparison) {
      case LESS, LESS_OR_EQUAL ->
          rounded(literal, bare.type(), RoundingMode.FLOOR)
              .map(floor -> FunctionCall.predicate(LESS_OR_EQUAL, bare, floor));
      case GREATER, GREATER_OR_EQUAL ->
          rounded(literal, bare.type(), RoundingMode.CEILING)
              .map(ceiling -> FunctionCall.predicate(GREATER_OR_EQUAL, bare, ceiling));
      default -> Optional.empty();
    };
  }

  /** The equal value of another type, if it has one. */
  public static Optional<Literal> exactly(Literal literal, DataType type) {
    if (literal.type().equals(type.heldAs()) || literal.type().equals(type)) {
      return Optional.of(literal);
    }
    if (type.equals(NumericType.PLAIN)) {
      return Optional.of(new Literal(literal.value(), type));
    }
    Optional<Literal> floor = rounded(literal, type, RoundingMode.FLOOR);
    return floor.equals(rounded(literal, type, RoundingMode.CEILING)) ? floor : Optional.empty();
  }

  /** The nearest value of a narrower type, if that is within its range. */
  private static Optional<Literal> rounded(Literal literal, DataType type, RoundingMode mode) {
    BigDecimal unit =
        BigDecimal.valueOf(type.equals(DataType.DATE) ? ConstantFolder.MICROS_PER_DAY : 1);
    return ConstantFolder.numberOf(literal)
        .flatMap(
            number ->
                ConstantFolder.literalOf(number.divide(unit, type.scale(), mode), type.heldAs()));
  }

  private static boolean holds(ScalarFunction comparison, int order) {
    return switch (comparison) {
      case EQUAL, NOT_DISTINCT -> order == 0;
      case LESS -> order < 0;
      case GREATER -> order > 0;
      default -> !holds(opposite(comparison), order);
    };
  }

  private static Literal truthOf(boolean truth) {
    return truth ? Literal.TRUE : Literal.FALSE;
  }
}
