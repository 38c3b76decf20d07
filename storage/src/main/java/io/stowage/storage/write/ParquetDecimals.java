package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** Brings NUMERICs to the DECIMAL types of a file that other systems read. It never rounds. */
final class ParquetDecimals {
  /** A suggested type leaves room for values that are so many digits longer than those seen. */
  private static final int SPARE_DIGITS = 6;

  private ParquetDecimals() {}

  static Batch conform(Batch batch, List<Field> fields) {
    List<Vector> columns = new ArrayList<>(batch.columns());
    for (int c = 0; c < columns.size(); c++) {
      if (columns.get(c) instanceof NumericVector numbers) {
        columns.set(c, conform(numbers, fields.get(c)));
      }
    }
    return Batch.of(batch.rows(), columns);
  }

  private static Vector conform(NumericVector numbers, Field field) {
    DataType type = field.type();
    return numbers
        .unscaledAt(type.scale())
        .map(unscaled -> NumericVector.of(unscaled, type.scale()))
        .filter(scaled -> scaled.hasAtMostDigits(type.precision()))
        .orElseThrow(() -> refusal(numbers, field));
  }

  private static StowageException refusal(NumericVector numbers, Field field) {
    int whole = 1;
    for (int row = 0; row < numbers.size(); row++) {
      if (numbers.isNull(row)) {
        continue;
      }
      if (!numbers.isFinite(row)) {
        return refusal(field, "NaN or an infinity", "double precision");
      }
      BigDecimal number = numbers.decimal(row);
      whole = Math.max(whole, number.precision() - number.scale());
    }
    int places = Math.max(numbers.scaleRange().most(), field.type().scale());
    String need = "values that need a DECIMAL(%d,%d)".formatted(whole + places, places);
    int fitting = Math.min(places, DataType.MAX_PRECISION - whole - SPARE_DIGITS);
    return refusal(
        field,
        need,
        whole > DataType.MAX_PRECISION
            ? "double precision"
            : "numeric(%d,%d)".formatted(DataType.MAX_PRECISION, Math.max(fitting, 0)));
  }

  private static StowageException refusal(Field field, String content, String cast) {
    return new StowageException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        ("column \"%s\" has %s, which the file's %s cannot hold;"
                + " write CAST(%s AS %s), or cast it to text to keep every digit")
            .formatted(
                field.name(), content, field.type(), SqlIdentifiers.quote(field.name()), cast));
  }
}
