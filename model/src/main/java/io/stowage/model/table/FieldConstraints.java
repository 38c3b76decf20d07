package io.stowage.model.table;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The constraints and default of a column, and what its type leaves unsaid. Writers check the first
 * two for every row.
 *
 * @param required NOT NULL
 * @param length the most characters of a VARCHAR(n) or CHAR(n)
 * @param fallback its DEFAULT
 * @param padded whether it is a CHAR(n). Its values are stored without trailing spaces, and shown
 *     with them.
 * @param fewestPlaces present for a DECIMAL whose scale the user did not write. No value is rounded
 *     to that scale, and trailing zeros are shown only up to so many places.
 * @param zonedDefault present if it takes a time zone to convert the DEFAULT. Each write then does
 *     that in its own zone, and {@code fallback} is the result in the zone that declared it.
 * @param rounded whether such a DECIMAL was made of a quotient or a root, so that what is computed
 *     from it may be rounded too. A DOUBLE with it is a NUMERIC in PostgreSQL, such as a variance.
 * @param jsonb whether a TEXT was made of a jsonb, and is compared and written as one
 */
public record FieldConstraints(
    boolean required,
    OptionalInt length,
    Value fallback,
    boolean padded,
    OptionalInt fewestPlaces,
    Optional<ZonedDefault> zonedDefault,
    boolean rounded,
    boolean jsonb) {
  /** A DEFAULT as it was written, in another type than its column's. */
  public record ZonedDefault(Value value, DataType type) {}

  public static final FieldConstraints NONE =
      new FieldConstraints(false, OptionalInt.empty(), Value.NULL);

  public static final FieldConstraints JSONB =
      new FieldConstraints(
          false,
          OptionalInt.empty(),
          Value.NULL,
          false,
          OptionalInt.empty(),
          Optional.empty(),
          false,
          true);

  /** The length of a plain VARCHAR, which unlike a TEXT is compared with a CHAR(n) as one. */
  public static final OptionalInt ANY_LENGTH = OptionalInt.of(Integer.MAX_VALUE);

  /** Whether a text can be too long for this length. */
  public static boolean limits(OptionalInt length) {
    return length.isPresent() && !length.equals(ANY_LENGTH);
  }

  public FieldConstraints(boolean required, OptionalInt length, Value fallback) {
    this(required, length, fallback, false, OptionalInt.empty());
  }

  public FieldConstraints(
      boolean required,
      OptionalInt length,
      Value fallback,
      boolean padded,
      OptionalInt fewestPlaces) {
    this(
        required,
        length,
        fallback,
        padded,
        fewestPlaces,
        Optional.empty(),
        isUsuallyRounded(fewestPlaces),
        false);
  }

  public FieldConstraints withRequired(boolean other) {
    return new FieldConstraints(
        other, length, fallback, padded, fewestPlaces, zonedDefault, rounded, jsonb);
  }

  public FieldConstraints withFallback(Value other) {
    return new FieldConstraints(
        required, length, other, padded, fewestPlaces, Optional.empty(), rounded, jsonb);
  }

  public FieldConstraints withZonedDefault(Optional<ZonedDefault> other) {
    return new FieldConstraints(
        required, length, fallback, padded, fewestPlaces, other, rounded, jsonb);
  }

  public FieldConstraints withRounded(boolean other) {
    return new FieldConstraints(
        required, length, fallback, padded, fewestPlaces, zonedDefault, other, jsonb);
  }

  /**
   * What {@link #rounded} is unless it is stored. Nearly every column that shows just the places of
   * a quotient was made of one.
   */
  public static boolean isUsuallyRounded(OptionalInt fewestPlaces) {
    return fewestPlaces.equals(OptionalInt.of(16));
  }
}
