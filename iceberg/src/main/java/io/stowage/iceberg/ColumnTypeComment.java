package io.stowage.iceberg;

import io.stowage.model.table.Field;
import io.stowage.model.table.FieldConstraints;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.RoundedTimeType;
import io.stowage.model.type.Value;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Types;

/**
 * Iceberg has no CHAR(n), VARCHAR(n), json, jsonb, TIMESTAMP(p) or NUMERIC without a scale, so such
 * a column says what it is in its comment. That is part of the schema, and so follows the column
 * through renames and snapshots.
 */
final class ColumnTypeComment {
  private static final Pattern NUMERIC =
      Pattern.compile(
          "Stowage: NUMERIC, shown with (\\d\\d?) or more places(, exact|, rounded|, never rounded)?");
  private static final Pattern CHAR = Pattern.compile("Stowage: (?:VAR)?CHAR\\(([1-9]\\d{0,8})\\)");
  private static final String NEVER_ROUNDED = ", never rounded";
  private static final String PREFIX = "Stowage: ";

  private ColumnTypeComment() {}

  static Optional<String> of(Field field) {
    DataType type = field.type();
    if (!type.equals(type.heldAs()) && !type.equals(CharacterType.VARCHAR)) {
      return Optional.of(PREFIX + type);
    }
    FieldConstraints rules = field.rules();
    boolean isUsual = rules.rounded() == FieldConstraints.isUsuallyRounded(rules.fewestPlaces());
    String origin =
        rules.neverRounds()
            ? NEVER_ROUNDED
            : isUsual ? "" : rules.rounded() ? ", rounded" : ", exact";
    return rules.fewestPlaces().stream()
        .mapToObj(places -> "Stowage: NUMERIC, shown with " + places + " or more places" + origin)
        .findAny();
  }

  /** A field of the column's own type, with what the column's comment says of that. */
  static Field applyTo(Field field, Types.NestedField column) {
    String comment = column.doc() == null ? "" : column.doc();
    return field
        .withType(
            typesHeldAs(field.type(), comment)
                .filter(type -> comment.equals(PREFIX + type))
                .findAny()
                .orElse(field.type()))
        .withRules(rulesOf(column, comment));
  }

  private static Stream<DataType> typesHeldAs(DataType held, String comment) {
    if (held.equals(DataType.TEXT)) {
      return Stream.concat(
          Stream.of(CharacterType.BPCHAR, DataType.JSON, DataType.JSONB),
          number(CHAR, comment).stream()
              .boxed()
              .flatMap(n -> Stream.of(CharacterType.character(n), CharacterType.varchar(n))));
    }
    return IntStream.rangeClosed(0, RoundedTimeType.MOST_PLACES)
        .filter(_ -> RoundedTimeType.hasSeconds(held.kind()))
        .mapToObj(places -> new RoundedTimeType(held.kind(), places));
  }

  private static FieldConstraints rulesOf(Types.NestedField column, String comment) {
    var rules =
        new FieldConstraints(
            false,
            Value.NULL,
            column.type() instanceof Types.DecimalType decimal
                ? number(NUMERIC, comment).stream()
                    .filter(places -> places <= decimal.scale())
                    .findAny()
                : OptionalInt.empty());
    if (rules.fewestPlaces().isPresent() && comment.endsWith(NEVER_ROUNDED)) {
      return FieldConstraints.ofExactValues(rules.fewestPlaces().getAsInt());
    }
    return rules.fewestPlaces().isEmpty() || comment.endsWith("places")
        ? rules
        : rules.withRounded(comment.endsWith("rounded"));
  }

  private static OptionalInt number(Pattern pattern, String comment) {
    var matcher = pattern.matcher(comment);
    return matcher.matches()
        ? OptionalInt.of(Integer.parseInt(matcher.group(1)))
        : OptionalInt.empty();
  }
}
