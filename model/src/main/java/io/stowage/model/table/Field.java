package io.stowage.model.table;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A column of a table or of a result.
 *
 * @param identity present in all fields of a table that ALTER TABLE has changed. In any other
 *     table, a field's id is its position.
 */
public record Field(
    String name, DataType type, FieldConstraints rules, Optional<FieldIdentity> identity) {
  /** As in PostgreSQL. */
  private static final int MOST_PER_TABLE = 1600;

  public Field(String name, DataType type) {
    this(name, type, FieldConstraints.NONE);
  }

  public Field(String name, DataType type, FieldConstraints rules) {
    this(name, type, rules, Optional.empty());
  }

  public Field withName(String other) {
    return new Field(other, type, rules, identity);
  }

  public Field withType(DataType other) {
    return new Field(name, other, rules, identity);
  }

  public Field withRules(FieldConstraints other) {
    return new Field(name, type, other, identity);
  }

  public Field withIdentity(Optional<FieldIdentity> other) {
    return new Field(name, type, rules, other);
  }

  /** One of its values, which is not NULL, as clients see it. */
  public String format(Value value) {
    return value instanceof Value.Exact(BigDecimal number) && rules.fewestPlaces().isPresent()
        ? ValueTextFormat.formatDecimal(number, rules.fewestPlaces().getAsInt())
        : ValueTextFormat.format(type, value);
  }

  /** Its identity, given its position in its table. */
  public FieldIdentity identityAt(int position) {
    return identity.orElseGet(() -> FieldIdentity.original(position));
  }

  /** A table's fields, each with the identity that it has there. */
  public static List<Field> identified(List<Field> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(at -> fields.get(at).withIdentity(Optional.of(fields.get(at).identityAt(at))))
        .toList();
  }

  /** The ids of a table's fields, or none if they are identified by position. */
  public static List<Long> idsOf(List<Field> fields) {
    return fields.stream()
        .flatMap(field -> field.identity().stream())
        .map(FieldIdentity::id)
        .toList();
  }

  /** Throws unless one table may have all these. */
  public static void requireFewEnough(List<?> fields) {
    if (fields.size() > MOST_PER_TABLE) {
      throw new StowageException(
          SqlState.TOO_MANY_COLUMNS,
          "a table may have %d columns at most; split it".formatted(MOST_PER_TABLE));
    }
  }
}
