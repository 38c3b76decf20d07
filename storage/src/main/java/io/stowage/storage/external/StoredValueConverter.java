package io.stowage.storage.external;

import io.stowage.columns.expression.CompiledProjection;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.ZonedCasts;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts a file's values to the types that their columns are held as. It casts as SQL does,
 * except that a float keeps all its digits: SQL makes 1234570 of the REAL 1234567. For one thread.
 */
final class StoredValueConverter {
  private record Cast(DataType from, DataType to, boolean unrounded) {}

  private final SqlTimeZone zone;
  private final Map<Cast, CompiledProjection> casts = new HashMap<>();

  StoredValueConverter(SqlTimeZone zone) {
    this.zone = zone;
  }

  /** Converts the only column of a batch. */
  Vector convert(Batch stored, DataType from, ExternalColumn column) {
    if (from.equals(DataType.BYTEA) && column.type().isText()) {
      // Some writers do not mark their strings as such.
      return Utf8Validator.checked((TextVector) stored.column(0));
    }
    DataType to = column.type().heldAs();
    if (column.unrounded()
        && ExternalColumn.holdsIntegers(to)
        && CsvColumnTally.isNumber(scalarOf(from))
        && !ExternalColumn.holdsIntegers(from)) {
      // Only a check, since the digits that a large float shows are not its exact value.
      DataType whole = CsvColumnTally.WIDE;
      var _ =
          apply(
              new Cast(from, from instanceof ArrayType ? new ArrayType(whole) : whole, true),
              stored);
    }
    return apply(new Cast(from.heldAs(), to, column.unrounded()), stored);
  }

  static DataType scalarOf(DataType type) {
    return type instanceof ArrayType(DataType element) ? element : type;
  }

  private Vector apply(Cast wanted, Batch stored) {
    Column input = new Column(0, "stored", wanted.from());
    CompiledProjection cast =
        casts.computeIfAbsent(
            wanted,
            _ ->
                CompiledProjection.compile(
                    List.of(conversion(input, wanted.to(), wanted.unrounded())), List.of(input)));
    List<Vector> parts = new ArrayList<>();
    for (int done = 0; done < stored.rows(); done += parts.getLast().size()) {
      parts.add(cast.apply(stored, done).column(0));
    }
    return parts.size() == 1 ? parts.getFirst() : Vector.concat(parts);
  }

  private Expr conversion(Expr value, DataType to, boolean unrounded) {
    if (value.type() instanceof ArrayType(DataType stored)
        && to instanceof ArrayType(DataType wanted)) {
      Expr element = FunctionCall.of(ScalarFunction.LAMBDA_ARGUMENT, stored, Literal.bigint(0));
      return FunctionCall.of(
          ScalarFunction.ARRAY_MAP, to, value, conversion(element, wanted, unrounded));
    }
    if (value.type().equals(DataType.BYTEA) && to.isText()) {
      return FunctionCall.of(ScalarFunction.ENCODE, to, value, Literal.text("utf8"));
    }
    if (to.kind() == DataType.Kind.DECIMAL) {
      return FunctionCall.of(
          unrounded ? ScalarFunction.EXACT_CAST : ScalarFunction.CAST,
          to,
          value.type().isFloatingPoint() ? plainCast(value, DataType.TEXT) : value);
    }
    return ZonedCasts.of(value, to, zone, StoredValueConverter::plainCast);
  }

  private static Expr plainCast(Expr value, DataType to) {
    return FunctionCall.of(ScalarFunction.CAST, to, value);
  }
}
