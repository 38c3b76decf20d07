package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** An array of one dimension, whose first index is 1. {@link ArrayWriter} shows how it is held. */
public record ArrayType(DataType element) implements DataType {
  public static final ArrayType OF_TEXT = new ArrayType(DataType.of(Kind.TEXT));

  public ArrayType {
    if (element instanceof ArrayType) {
      throw severalDimensions();
    }
  }

  public static StowageException severalDimensions() {
    return new StowageException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "an array of several dimensions is not supported; use jsonb");
  }

  @Override
  public Kind kind() {
    return Kind.ARRAY;
  }

  @Override
  public DataType heldAs() {
    return new ArrayType(element.heldAs());
  }

  @Override
  public DataType unmodified() {
    return new ArrayType(element.unmodified());
  }

  @Override
  public String toString() {
    return element + "[]";
  }
}
