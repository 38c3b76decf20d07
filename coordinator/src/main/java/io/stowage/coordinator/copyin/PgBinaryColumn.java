package io.stowage.coordinator.copyin;

import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericLimits;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgBinaryFormat;
import io.stowage.sql.pgtype.PgType;
import java.nio.ByteBuffer;

/**
 * Collects values in PostgreSQL's binary format as a vector. The worker that gets it checks the
 * ranges and the UTF-8, and fits each value to a declared length or precision.
 */
final class PgBinaryColumn {
  private static final int FIRST_CAPACITY = 64;

  private final Field field;
  private final PgType type;
  private VectorBuilder values;

  PgBinaryColumn(Field field) {
    this.field = field;
    this.type = PgType.of(field.type());
    this.values = VectorBuilder.of(field.type(), FIRST_CAPACITY);
  }

  String name() {
    return field.name();
  }

  void appendNull() {
    values.appendNull();
  }

  /**
   * Reads a value at the position of a buffer that has an array, and leaves that position alone.
   */
  void append(ByteBuffer in, int length) {
    int at = in.position();
    if (field.type().isText() && !field.type().equals(DataType.JSONB)) {
      ((TextVectorBuilder) values)
          .append(in.array(), in.arrayOffset() + at, in.arrayOffset() + at + length);
    } else {
      Value value = PgBinaryFormat.toValue(type, in.slice(at, length));
      values.append(
          field.rules().fewestPlaces().isPresent()
              ? NumericLimits.coerceExactly(value, field.type())
              : field.type().kind() == DataType.Kind.DECIMAL
                  ? NumericLimits.coerce(value, field.type())
                  : value);
    }
  }

  Vector take() {
    Vector taken = values.build();
    values = VectorBuilder.of(field.type(), taken.size());
    return taken;
  }
}
