package io.stowage.model.type;

import java.util.Optional;

/**
 * NUMERIC, which is also called DECIMAL.
 *
 * @param declared absent for a plain NUMERIC, each of whose values has its own scale
 */
public record NumericType(Optional<Digits> declared) implements DataType {
  /** The greatest precision that can be declared, and the greatest magnitude of a scale. */
  public static final int MAX_DECLARED_DIGITS = 1000;

  public static final NumericType PLAIN = new NumericType(Optional.empty());

  /** As in PostgreSQL, the scale may be negative, or greater than the precision. */
  public record Digits(int precision, int scale) {
    public Digits {
      if (precision < 1
          || precision > MAX_DECLARED_DIGITS
          || scale < -MAX_DECLARED_DIGITS
          || scale > MAX_DECLARED_DIGITS) {
        throw new IllegalArgumentException("no type DECIMAL(%d,%d)".formatted(precision, scale));
      }
    }
  }

  public static NumericType of(int precision, int scale) {
    return new NumericType(Optional.of(new Digits(precision, scale)));
  }

  @Override
  public Kind kind() {
    return Kind.DECIMAL;
  }

  @Override
  public int precision() {
    return declared.isPresent() ? declared.get().precision() : 0;
  }

  @Override
  public int scale() {
    return declared.isPresent() ? declared.get().scale() : 0;
  }

  @Override
  public DataType keyType() {
    return PLAIN;
  }

  /** If the type is not {@link #isFixedWidth}, a value that needs more than a long counts more. */
  @Override
  public int width() {
    return isFixedWidth() && precision() > 18 ? 16 : 8;
  }

  @Override
  public boolean equalValuesMayDiffer() {
    return declared.isEmpty();
  }

  /** Whether it is also a DECIMAL of Parquet and Iceberg, whose numbers fit 128 bits. */
  public boolean isFixedWidth() {
    return declared.isPresent()
        && precision() <= MAX_PRECISION
        && 0 <= scale()
        && scale() <= precision();
  }

  @Override
  public String toString() {
    return declared.isPresent() ? "DECIMAL(%d,%d)".formatted(precision(), scale()) : "DECIMAL";
  }
}
