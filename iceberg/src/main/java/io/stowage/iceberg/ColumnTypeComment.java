package io.stowage.iceberg;

import io.stowage.model.table.FieldConstraints;
import io.stowage.model.type.Value;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * Iceberg has neither CHAR(n) nor a NUMERIC without a scale, so such a column says what it is in
 * its comment. That is part of the schema, and so follows the column through renames and snapshots.
 */
final class ColumnTypeComment {
  private static final Pattern NUMERIC =
      Pattern.compile("Stowage: NUMERIC, shown with (\\d\\d?) or more places(, exact|, rounded)?");
  private static final Pattern CHAR = Pattern.compile("Stowage: CHAR\\(([1-9]\\d{0,8})\\)");
  private static final String ANY_CHAR = "Stowage: BPCHAR";

  private ColumnTypeComment() {}

  static Optional<String> of(FieldConstraints rules) {
    if (rules.padded()) {
      return Optional.of(
          rules.length().isPresent()
              ? "Stowage: CHAR(" + rules.length().getAsInt() + ")"
              : ANY_CHAR);
    }
    boolean isUsual = rules.rounded() == FieldConstraints.isUsuallyRounded(rules.fewestPlaces());
    String origin = isUsual ? "" : rules.rounded() ? ", rounded" : ", exact";
    return rules.fewestPlaces().stream()
        .mapToObj(places -> "Stowage: NUMERIC, shown with " + places + " or more places" + origin)
        .findAny();
  }

  /** What the column's comment says of its type, if anything. */
  static FieldConstraints read(Types.NestedField column) {
    String comment = column.doc() == null ? "" : column.doc();
    boolean isString = column.type().typeId() == Type.TypeID.STRING;
    OptionalInt length = isString ? number(CHAR, comment) : OptionalInt.empty();
    var rules =
        new FieldConstraints(
            false,
            length,
            Value.NULL,
            length.isPresent() || (isString && comment.equals(ANY_CHAR)),
            column.type() instanceof Types.DecimalType decimal
                ? number(NUMERIC, comment).stream()
                    .filter(places -> places <= decimal.scale())
                    .findAny()
                : OptionalInt.empty());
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
