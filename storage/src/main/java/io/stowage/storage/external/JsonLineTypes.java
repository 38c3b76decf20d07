package io.stowage.storage.external;

import io.stowage.model.json.JsonSpan;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.math.BigInteger;
import java.util.Optional;

/** The types that the keys of JSON Lines get. A string stays a TEXT, whatever it looks like. */
public final class JsonLineTypes {
  /** Any whole number of so many characters fits a BIGINT. */
  private static final int SHORT_NUMBER = 18;

  private JsonLineTypes() {}

  /** A type that holds the values of both. A jsonb holds any. */
  public static DataType union(DataType one, DataType other) {
    return one.equals(other)
        ? one
        : FileTypeUnion.of(one, other).filter(NumericType.PLAIN::equals).orElse(DataType.JSONB);
  }

  /** Empty for null. */
  static Optional<DataType> of(JsonSpan value) {
    return Optional.ofNullable(
        switch (value.bytes()[value.from()]) {
          case 'n' -> null;
          case '"' -> DataType.TEXT;
          case 't', 'f' -> DataType.BOOLEAN;
          case '{', '[' -> DataType.JSONB;
          default -> isBigint(value) ? DataType.BIGINT : NumericType.PLAIN;
        });
  }

  private static boolean isBigint(JsonSpan number) {
    for (int at = number.from() + 1; at < number.to(); at++) {
      if (number.bytes()[at] < '0' || number.bytes()[at] > '9') {
        return false;
      }
    }
    return number.to() - number.from() <= SHORT_NUMBER
        || new BigInteger(number.toString()).bitLength() < Long.SIZE;
  }
}
