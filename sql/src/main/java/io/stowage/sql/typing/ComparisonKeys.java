package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.function.Function;

/**
 * What stands for a value where SQL compares it. A plan compares strings of bytes as they are held,
 * but three types have equal values that are held differently: {@code 1 day} and {@code 24 hours},
 * the jsonb {@code [1]} and {@code [1.0]}, and CHARs of any length that differ in trailing spaces.
 * So {@code GROUP BY took} becomes {@code GROUP BY interval_key(took)}, and shows {@code
 * min(took)}.
 */
public final class ComparisonKeys {
  private ComparisonKeys() {}

  /** Whether it is compared by a key, and not by itself. */
  public static boolean isNeeded(BoundExpression term) {
    return term instanceof BoundExpression.Typed(Expr value, _)
        && (value.type().isJson()
            || (value.type() instanceof ArrayType(DataType element) && elementNeedsKey(element))
            || (value.type().kind() == Kind.INTERVAL && !isDifference(value))
            || value.type().equals(CharacterType.BPCHAR));
  }

  /** A value that groups as the term does. */
  public static Expr groupable(BoundExpression term) {
    Expr value = term.value();
    if (!isNeeded(term)) {
      return value;
    }
    return switch (value.type().kind()) {
      case JSON -> throw jsonIsNotComparable();
      case ARRAY -> ArrayTyping.map(value, ComparisonKeys::ofElement);
      case JSONB -> key(ScalarFunction.JSON_KEY, DataType.TEXT, value);
      case INTERVAL -> key(ScalarFunction.INTERVAL_KEY, DataType.INTERVAL, value);
      default -> PaddedText.trimmed(value);
    };
  }

  /** A value that groups and sorts as the term does. */
  public static Expr sortable(BoundExpression term) {
    return term.is(Kind.JSONB)
        ? key(ScalarFunction.JSON_SORT_KEY, DataType.TEXT, term.value())
        : groupable(term);
  }

  /** A value that sorts as the term does, but may put equal ones into some order. */
  public static Expr ordering(BoundExpression term) {
    return term.is(Kind.INTERVAL) ? term.value() : sortable(term);
  }

  /** One of some values of one type, which {@code pick} chooses by comparing their bytes. */
  public static Expr extreme(List<Expr> values, Function<List<Expr>, Expr> pick) {
    DataType type = values.getFirst().type();
    if (type.equals(DataType.JSON)) {
      throw jsonIsNotComparable();
    }
    if (type instanceof ArrayType(DataType element) && elementNeedsKey(element)) {
      return extremeArray(values, pick);
    }
    if (type.equals(DataType.JSONB)) {
      return DeclaredTypeCasts.relabeled(JsonFunctionSignatures.extreme(values, pick), type);
    }
    return type.equals(CharacterType.BPCHAR)
        ? DeclaredTypeCasts.relabeled(PaddedText.extreme(values, pick), type)
        : pick.apply(values);
  }

  /** The two sides of a comparison, of which one is an INTERVAL, a json, a jsonb or an array. */
  static List<Expr> of(FunctionArguments sides, boolean needsOrder) {
    if (sides.get(0).is(Kind.ARRAY) || sides.get(1).is(Kind.ARRAY)) {
      return ArrayFunctionSignatures.keysOfBoth(sides);
    }
    boolean ofIntervals = sides.get(0).is(Kind.INTERVAL) || sides.get(1).is(Kind.INTERVAL);
    Function<Integer, Expr> key =
        side -> {
          BoundExpression term = sides.get(side);
          if (term.is(Kind.JSON)) {
            throw jsonIsNotComparable();
          }
          BoundExpression typed =
              BoundExpression.of(
                  ofIntervals ? sides.interval(side) : TypeCoercion.to(term, DataType.JSONB));
          return needsOrder ? sortable(typed) : groupable(typed);
        };
    return List.of(key.apply(0), key.apply(1));
  }

  static boolean apply(BoundExpression side) {
    return side.is(Kind.INTERVAL)
        || side.is(Kind.JSON)
        || side.is(Kind.JSONB)
        || side.is(Kind.ARRAY);
  }

  private static boolean elementNeedsKey(DataType element) {
    return element.isFloatingPoint()
        || element.kind() == Kind.DECIMAL
        || isNeeded(BoundExpression.of(Literal.nullOf(element)));
  }

  /** Within an array, even numbers are compared by their bytes. */
  private static Expr ofElement(Expr element) {
    return element.type().isByteString()
        ? sortable(BoundExpression.of(element))
        : FunctionCall.of(ScalarFunction.SORT_KEY, DataType.BYTEA, element, Literal.FALSE);
  }

  /** {@code pick} gets each array with its key as one more element at its start. */
  private static Expr extremeArray(List<Expr> arrays, Function<List<Expr>, Expr> pick) {
    List<Expr> marked =
        arrays.stream()
            .<Expr>map(
                array ->
                    FunctionCall.of(
                        ScalarFunction.CONCAT,
                        DataType.BYTEA,
                        ArrayTyping.singleton(bytesOf(sortable(BoundExpression.of(array)))),
                        array))
            .toList();
    return FunctionCall.of(
        ScalarFunction.ARRAY_SLICE,
        arrays.getFirst().type(),
        pick.apply(marked),
        Literal.bigint(2),
        Literal.bigint(Integer.MAX_VALUE));
  }

  private static Expr bytesOf(Expr array) {
    return FunctionCall.of(
        ScalarFunction.CONCAT,
        DataType.BYTEA,
        array,
        new Literal(Value.Binary.of(), DataType.BYTEA));
  }

  /** A difference of timestamps has one form, since its time is always less than a day. */
  private static boolean isDifference(Expr interval) {
    return interval instanceof FunctionCall call
        && call.function() == ScalarFunction.INTERVAL_OF_DIFFERENCE;
  }

  private static Expr key(ScalarFunction function, DataType type, Expr value) {
    return ScalarFunctionResolver.foldIfConstant(FunctionCall.of(function, type, value));
  }

  private static StowageException jsonIsNotComparable() {
    return new StowageException(
        SqlState.UNDEFINED_FUNCTION,
        "values of json cannot be compared, grouped or sorted; cast them to jsonb or TEXT");
  }
}
