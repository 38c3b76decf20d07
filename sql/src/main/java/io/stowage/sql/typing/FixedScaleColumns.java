package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.sql.lexer.SqlToken;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Reads and writes the plain NUMERIC columns that cluster version 5 made. Such a column holds all
 * its values at one scale, usually 16, and shows trailing zeros only up to its {@link
 * FieldConstraints#fewestPlaces}. A write rounds what was rounded already, such as a quotient, and
 * fails for any other value that has more places than the column. An Iceberg column that was made
 * of a plain NUMERIC is held in the same way, but {@linkplain FieldConstraints#neverRounds never
 * rounds}.
 */
public final class FixedScaleColumns {
  /** A column with fewer places takes no quotient that it would have to round. */
  private static final int FEWEST_ROUNDED_PLACES = 10;

  private static final Set<String> ROUNDING_FUNCTIONS =
      SqlToken.words(
          "/ sqrt exp ln log log10 power pow avg variance var_samp var_pop stddev stddev_samp stddev_pop");

  private FixedScaleColumns() {}

  /** The values of any table's column, as queries see them. */
  public static Expr read(Expr stored, Field field) {
    OptionalInt places = field.rules().fewestPlaces();
    return places.isPresent()
        ? MathFunctionSignatures.trimScale(stored, places.getAsInt())
        : stored;
  }

  /** The inverse of {@link #read}. Any other expression stays as it is. */
  public static Expr stored(Expr read) {
    return read instanceof FunctionCall call && call.function() == ScalarFunction.TRIM_SCALE
        ? call.argument(0)
        : read;
  }

  /** Converts a number to the type of such a column. */
  static Expr write(BoundExpression term, Field field) {
    DataType type = field.type();
    Expr number = TypeCoercion.to(term, NumericType.PLAIN);
    if (stored(number).type().equals(type)) {
      return stored(number);
    }
    Expr result = TypeCoercion.exactly(number, type);
    if (term.detail() == TypeDetail.ROUNDED
        && type.scale() >= FEWEST_ROUNDED_PLACES
        && !field.rules().neverRounds()) {
      Expr wouldVanish =
          FunctionCall.predicate(
              ScalarFunction.LESS,
              FunctionCall.of(ScalarFunction.ABS, NumericType.PLAIN, number),
              LiteralTyping.number("1e-" + type.scale()));
      result =
          FunctionCall.of(
              ScalarFunction.CASE, type, wouldVanish, result, TypeCoercion.to(number, type));
    }
    return ScalarFunctionResolver.foldIfConstant(result);
  }

  /** Marks the result of a function if it, or one of its arguments, has rounded places. */
  static BoundExpression markedIfRounded(BoundExpression result, FunctionArguments call) {
    return result.is(DataType.Kind.DECIMAL)
            && (ROUNDING_FUNCTIONS.contains(call.function())
                || call.terms().stream().anyMatch(t -> t.detail() == TypeDetail.ROUNDED))
        ? result.with(TypeDetail.ROUNDED)
        : result;
  }
}
