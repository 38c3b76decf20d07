package io.stowage.storage.external;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.function.DeclaredTypeFitter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.ArrayValues;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows that a client sent as binary blocks. A block can hold values that are illegal for
 * their type, so each column gets the checks that parsing it from text would have made.
 */
public final class BinaryCopyInputReader implements ExternalRowReader {
  /**
   * A block may unpack to this much beside one row of the largest size. A constant takes no room in
   * a block, and text may be compressed 255 times.
   */
  private static final int MOST_UNPACKED_BYTES = 4 * Batch.TARGET_BYTES;

  private final byte[] bytes;
  private final List<Field> fields;
  private final BlockCodec codec;
  private int position;

  /** {@code bytes} holds whole blocks, one after another. */
  public BinaryCopyInputReader(byte[] bytes, List<Field> fields) {
    this.bytes = bytes;
    this.fields = List.copyOf(fields);
    this.codec =
        new BlockCodec(
            fields.stream().map(Field::type).toList(),
            (long) MOST_UNPACKED_BYTES + RowSizeAndCancellationGuard.current().rowBytes());
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public @Nullable Batch next() {
    while (position < bytes.length) {
      Batch batch = decode();
      List<Vector> columns =
          IntStream.range(0, fields.size())
              .mapToObj(c -> checked(batch.column(c), fields.get(c)))
              .toList();
      if (batch.rows() > 0) {
        return Batch.of(batch.rows(), columns);
      }
    }
    return null;
  }

  private Batch decode() {
    try {
      int length = BlockCodec.length(bytes, position);
      if (length > bytes.length - position) {
        throw new StowageException(SqlState.DATA_CORRUPTED, "a block is unfinished");
      }
      position += length;
      return codec.decode(bytes, position - length, length);
    } catch (StowageException e) {
      if (e.state() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw e;
      }
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the input is not blocks of these columns' types: " + e.getMessage(),
          e);
    }
  }

  private static Vector checked(Vector column, Field field) {
    try {
      switch (column) {
        case TextVector text when field.type().isText() -> Utf8Validator.check(text.entries());
        case TextVector spans when field.type().kind() == DataType.Kind.INTERVAL ->
            checkEach(
                spans,
                field.type(),
                row -> Interval.isValid(spans.bytes(), spans.start(row), spans.end(row)));
        case TextVector arrays when field.type() instanceof ArrayType type ->
            checkEach(arrays, type, row -> ArrayValues.isValid(type, arrays.value(row, type)));
        case TextVector binary ->
            checkEach(
                binary,
                field.type(),
                row ->
                    field.type().equals(DataType.BYTEA)
                        || binary.length(row) == DataType.UUID_BYTES);
        case DoubleVector doubles -> {
          double[] values = doubles.values();
          unifyNaNs(values);
          checkEach(
              doubles,
              field.type(),
              row ->
                  field.type().equals(DataType.DOUBLE)
                      || Double.compare((float) values[row], values[row]) == 0);
        }
        case NumericVector numbers when !numbers.hasOneScale() || field.type().scale() < 0 ->
            checkEach(
                numbers,
                field.type(),
                row -> roundTripsThroughText(numbers.number(row), field.type()));
        case LongVector _, Int128Vector _, NumericVector _ ->
            checkEnds(column, field.type().heldAs());
      }
      return DeclaredTypeFitter.fit(column, field.type());
    } catch (StowageException e) {
      throw new StowageException(
          e.state(), "column \"%s\": %s".formatted(field.name(), e.getMessage()), e);
    }
  }

  private static void checkEach(Vector column, DataType type, IntPredicate isLegal) {
    if (!IntStream.range(0, column.size())
        .allMatch(row -> column.isNull(row) || isLegal.test(row))) {
      throw ParquetValueConverter.outOfRange(type);
    }
  }

  private static void unifyNaNs(double[] values) {
    Arrays.setAll(values, row -> Double.isNaN(values[row]) ? Double.NaN : values[row]);
  }

  /**
   * The legal values of a type form one range, so it is enough to check the minimum and the
   * maximum.
   */
  private static void checkEnds(Vector column, DataType type) {
    RowComparator order = ValueComparators.between(column, column);
    int least = -1;
    int greatest = -1;
    for (int row = 0; row < column.size(); row++) {
      if (!column.isNull(row)) {
        least = least < 0 || order.compare(row, least) < 0 ? row : least;
        greatest = greatest < 0 || order.compare(row, greatest) > 0 ? row : greatest;
      }
    }
    if (least >= 0
        && !(roundTripsThroughText(column.value(least, type), type)
            && roundTripsThroughText(column.value(greatest, type), type))) {
      throw ParquetValueConverter.outOfRange(type);
    }
  }

  private static boolean roundTripsThroughText(Value value, DataType type) {
    try {
      return ValueTextFormat.parse(type, ValueTextFormat.format(type, value)).equals(value);
    } catch (StowageException | DateTimeException _) {
      return false;
    }
  }

  @Override
  public void close() {}
}
