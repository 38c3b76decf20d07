package io.stowage.columns.function;

import io.stowage.columns.number.DoubleArithmetic;
import io.stowage.columns.number.IntegerArithmetic;
import io.stowage.columns.number.SinglePrecisionMath;
import io.stowage.columns.text.FastValueFormatter;
import io.stowage.columns.text.FastValueParser;
import io.stowage.columns.time.DateTimeArithmetic;
import io.stowage.columns.time.DateTimeVectors;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.ValueTextFormat;
import java.util.Optional;

/** The kernels for CAST, between every two types that PostgreSQL converts. */
final class CastKernels {
  private CastKernels() {}

  static ScalarKernel between(DataType from, DataType to) {
    if (from.equals(to)) {
      return in -> in.vector(0);
    }
    Optional<ScalarKernel> kernel =
        to.equals(DataType.TEXT)
            ? Optional.of(inUtc(in -> format(in.vector(0), from)))
            : convert(from, to);
    return kernel.orElse(
        _ -> {
          throw new StowageException(
              SqlState.DATATYPE_MISMATCH, "cannot cast type %s to %s".formatted(from, to));
        });
  }

  private static Optional<ScalarKernel> convert(DataType from, DataType to) {

    return switch (from.kind()) {
      case TEXT, JSON, JSONB -> Optional.of(inUtc(in -> parse(in.texts(0), to)));
      case BOOLEAN -> when(to.isInteger(), in -> in.vector(0));
      case SMALLINT, INTEGER, BIGINT ->
          when(to.isInteger(), in -> IntegerArithmetic.cast(in.vector(0), to))
              .or(
                  () ->
                      when(
                          to.isFloatingPoint(), in -> IntegerArithmetic.toFloats(in.wholes(0), to)))
              .or(
                  () ->
                      when(to.equals(DataType.BOOLEAN), NumericKernels.whole(x -> x == 0 ? 0 : 1)));
      case DOUBLE, REAL ->
          when(to.isInteger(), in -> DoubleArithmetic.toIntegers(in.doubles(0), in.rows(), to))
              .or(
                  () ->
                      when(
                          to.equals(DataType.REAL),
                          NumericKernels.real(SinglePrecisionMath::round)))
              .or(() -> when(to.equals(DataType.DOUBLE), in -> in.vector(0)));
      // The casts between numbers are those of DecimalKernels.
      case DECIMAL -> Optional.empty();
      case DATE -> when(to.isDateOrTime(), in -> DateTimeVectors.toTimestamps(in.wholes(0)));
      case TIMESTAMP, TIMESTAMPTZ ->
          when(to.equals(DataType.DATE), in -> DateTimeVectors.toDates(in.wholes(0)))
              .or(() -> when(to.isDateOrTime(), in -> in.vector(0)))
              .or(
                  () ->
                      when(
                          to.equals(DataType.TIME),
                          NumericKernels.whole(DateTimeArithmetic::toTime)));
      case TIME, INTERVAL -> IntervalKernels.cast(from, to);
      case UUID, BYTEA, BYTES -> Optional.empty();
      // A cast that changes an element is an ARRAY_MAP.
      case ARRAY -> when(to instanceof ArrayType, in -> in.vector(0));
    };
  }

  /** A cast means the same on every thread. One that depends on a zone is another function. */
  private static ScalarKernel inUtc(ScalarKernel kernel) {
    return in -> SqlTimeZone.UTC.apply(() -> kernel.apply(in));
  }

  private static Optional<ScalarKernel> when(boolean applies, ScalarKernel kernel) {
    return applies ? Optional.of(kernel) : Optional.empty();
  }

  static Vector format(Vector values, DataType type) {
    TextVectorBuilder out = new TextVectorBuilder(values.size(), 8L * values.size());
    var usual = new FastValueFormatter();
    for (int row = 0; row < values.size(); row++) {
      if (type.equals(DataType.BOOLEAN)) {
        out.append(Boolean.toString(((LongVector) values).values()[row] != 0));
      } else if (usual.tryFormat(values, row, type)) {
        out.append(usual.bytes(), 0, usual.length());
      } else if (values instanceof TextVector bytes
          && type.equals(DataType.UUID)
          && bytes.length(row) == 0) {
        // A lookup table is built for all entries of a dictionary, also the empty ones under NULLs.
        out.append("");
      } else {
        out.append(ValueTextFormat.format(type, values.value(row, type)));
      }
    }
    return out.build();
  }

  static Vector parse(TextVector text, DataType type) {
    VectorBuilder out = VectorBuilder.of(type, text.size());
    for (int row = 0; row < text.size(); row++) {
      if (!FastValueParser.tryAppend(type, text.bytes(), text.start(row), text.end(row), out)) {
        RowSizeAndCancellationGuard.checkCancelled();
        out.append(ValueTextFormat.parse(type, text.string(row)));
      }
    }
    return out.build();
  }
}
