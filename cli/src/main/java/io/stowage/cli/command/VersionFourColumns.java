package io.stowage.cli.command;

import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the columns that may have been declared with a type that cluster version 4 did not store.
 * Only their owners know whether they were, so no migration may change them.
 */
final class VersionFourColumns {
  static final int VERSION = 4;

  /** The digits of its plain and its computed NUMERICs. */
  private static final int PRECISION = 38;

  private VersionFourColumns() {}

  /** A line for each such column of a table of that version. */
  static Stream<String> of(Table table) {
    return IntStream.range(0, table.fields().size())
        .boxed()
        .flatMap(
            i -> {
              var field = table.fields().get(i);
              return meantType(field.type(), table.statistics().fields().get(i))
                  .map(
                      meant ->
                          "%s.%s is %s, and may be meant as %s"
                              .formatted(table.name(), field.name(), field.type(), meant))
                  .stream();
            });
  }

  private static Optional<String> meantType(DataType stored, FieldStatistics values) {
    if (stored instanceof NumericType numeric) {
      return numeric.declared().filter(it -> it.precision() == PRECISION).map(_ -> "NUMERIC");
    }
    if (stored instanceof CharacterType text && text.length().isPresent()) {
      return Optional.of("CHAR(%d)".formatted(text.length().getAsInt()));
    }
    return stored.equals(DataType.TEXT) && (isDocument(values.min()) || isDocument(values.max()))
        ? Optional.of("JSONB")
        : Optional.empty();
  }

  private static boolean isDocument(Value value) {
    return value instanceof Value.Text(String text)
        && (text.startsWith("{") || text.startsWith("["));
  }
}
