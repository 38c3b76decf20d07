package io.stowage.model.table;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The constraints and default of a column, and what its type leaves unsaid.
 *
 * @param required NOT NULL, which writers check for every row
 * @param fallback its DEFAULT
 * @param fewestPlaces present for a DECIMAL whose scale the user did not write. No value is rounded
 *     to that scale, and trailing zeros are shown only up to so many places.
 * @param zonedDefault present if it takes a time zone to convert the DEFAULT. Each write then does
 *     that in its own zone, and {@code fallback} is the result in the zone that declared it. Also
 *     present if a change of type has rounded the DEFAULT, so that the next one starts from all its
 *     digits.
 * @param rounded whether such a DECIMAL was made of a quotient or a root, so that what is computed
 *     from it may be rounded too. A DOUBLE with it is a NUMERIC in PostgreSQL, such as a variance.
 * @param neverRounds whether such a DECIMAL refuses even a quotient that it would have to round
 * @param computedDefault the SQL of a DEFAULT that is no literal, which each write computes
 */
public record FieldConstraints(
    boolean required,
    Value fallback,
    OptionalInt fewestPlaces,
    Optional<ZonedDefault> zonedDefault,
    boolean rounded,
    boolean neverRounds,
    Optional<String> computedDefault) {
  /** A DEFAULT as it was written, in another type than its column's. */
  public record ZonedDefault(Value value, DataType type) {}

  public static final FieldConstraints NONE = new FieldConstraints(false, Value.NULL);

  public FieldConstraints(boolean required, Value fallback) {
    this(required, fallback, OptionalInt.empty());
  }

  public FieldConstraints(boolean required, Value fallback, OptionalInt fewestPlaces) {
    this(
        required,
        fallback,
        fewestPlaces,
        Optional.empty(),
        isUsuallyRounded(fewestPlaces),
        false,
        Optional.empty());
  }

  /** Those of a DECIMAL that stands in for a plain NUMERIC in another system. */
  public static FieldConstraints ofExactValues(int fewestPlaces) {
    return new FieldConstraints(
        false,
        Value.NULL,
        OptionalInt.of(fewestPlaces),
        Optional.empty(),
        false,
        true,
        Optional.empty());
  }

  public FieldConstraints withRequired(boolean other) {
    return new FieldConstraints(
        other, fallback, fewestPlaces, zonedDefault, rounded, neverRounds, computedDefault);
  }

  public FieldConstraints withFallback(Value other) {
    return new FieldConstraints(
        required, other, fewestPlaces, Optional.empty(), rounded, neverRounds, Optional.empty());
  }

  public FieldConstraints withComputedDefault(String sql) {
    return new FieldConstraints(
        required,
        Value.NULL,
        fewestPlaces,
        Optional.empty(),
        rounded,
        neverRounds,
        Optional.of(sql));
  }

  public FieldConstraints withZonedDefault(Optional<ZonedDefault> other) {
    return new FieldConstraints(
        required, fallback, fewestPlaces, other, rounded, neverRounds, computedDefault);
  }

  public FieldConstraints withRounded(boolean other) {
    return new FieldConstraints(
        required, fallback, fewestPlaces, zonedDefault, other, neverRounds, computedDefault);
  }

  /**
   * What {@link #rounded} is unless it is stored. Nearly every column that shows just the places of
   * a quotient was made of one.
   */
  public static boolean isUsuallyRounded(OptionalInt fewestPlaces) {
    return fewestPlaces.equals(OptionalInt.of(16));
  }
}
