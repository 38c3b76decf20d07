package io.stowage.model.expr;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;

/** A constant. */
public record Literal(Value value, DataType type) implements ColumnOrLiteral {
  public static final Literal TRUE = new Literal(Value.TRUE, DataType.BOOLEAN);
  public static final Literal FALSE = new Literal(Value.FALSE, DataType.BOOLEAN);

  public static Literal bigint(long value) {
    return new Literal(new Value.Whole(value), DataType.BIGINT);
  }

  public static Literal text(String value) {
    return new Literal(new Value.Text(value), DataType.TEXT);
  }

  public static Literal nullOf(DataType type) {
    return new Literal(Value.NULL, type);
  }
}
