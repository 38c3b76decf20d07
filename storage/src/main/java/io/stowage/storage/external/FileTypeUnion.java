package io.stowage.storage.external;

import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.util.Optional;

/** The type of a column that files store with different types. */
public final class FileTypeUnion {
  private FileTypeUnion() {}

  /** A type that holds all values of both exactly, if there is one. */
  public static Optional<DataType> of(DataType one, DataType other) {
    if (one instanceof ArrayType(DataType a) && other instanceof ArrayType(DataType b)) {
      return of(a, b).map(ArrayType::new);
    }
    return widened(one, other).or(() -> widened(other, one));
  }

  static boolean holds(DataType type, DataType other) {
    return type.equals(other) || of(type, other).equals(Optional.of(type));
  }

  /** A type that holds all values of both exactly, if it is of the second one's kind. */
  private static Optional<DataType> widened(DataType from, DataType to) {
    if (to.kind() == DataType.Kind.DECIMAL && (from.isInteger() || from.kind() == to.kind())) {
      int scale = Math.max(from.scale(), to.scale());
      int precision = scale + Math.max(wholeDigits(from), wholeDigits(to));
      boolean isPlain =
          precision > DataType.MAX_PRECISION
              || from.equals(NumericType.PLAIN)
              || to.equals(NumericType.PLAIN);
      return Optional.of(isPlain ? NumericType.PLAIN : DataType.decimal(precision, scale));
    }
    boolean fits =
        from.equals(to)
            || (from.isInteger()
                && (to.isInteger() || to.equals(DataType.DOUBLE))
                && from.width() < to.width())
            || (from.equals(DataType.REAL) && to.equals(DataType.DOUBLE))
            || ((from.equals(DataType.BYTEA) || from.isJson()) && to.equals(DataType.TEXT))
            || (from.equals(DataType.DATE) && to.equals(DataType.TIMESTAMP))
            || (from.isDateOrTime() && to.equals(DataType.TIMESTAMPTZ));
    return fits ? Optional.of(to) : Optional.empty();
  }

  private static int wholeDigits(DataType type) {
    return type.isInteger()
        ? Long.toString(Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.width())).length()
        : type.precision() - type.scale();
  }
}
