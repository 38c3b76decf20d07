package io.stowage.coordinator.external;

import com.google.common.collect.Maps;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.lexer.ParsedTypeName;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The options of {@code read_parquet} and {@code read_csv}.
 *
 * @param columns the columns to return, in order; all if there are none
 * @param types the types that the user gave, in {@code columns} or in {@code types}
 * @param unrounded the columns that are a NUMERIC without a scale, or are read for one
 * @param excluded the columns to leave out
 */
record ExternalReadOptions(
    ExternalFileFormat format,
    List<String> columns,
    Map<String, ParsedTypeName> types,
    Set<String> unrounded,
    Set<String> excluded,
    boolean hivePartitioning) {
  static ExternalReadOptions of(ExternalTableName call) {
    boolean isCsv = call.function().equals(ExternalTableName.READ_CSV);
    call.requireKnownOptions();
    Map<String, ParsedTypeName> types = new LinkedHashMap<>();
    List<String> columns = namesIn(call, "columns", types);
    if (!types.keySet().containsAll(namesIn(call, "types", types))) {
      throw invalid("types", "a type after each name");
    }
    Set<String> unrounded = new HashSet<>(Maps.filterValues(types, ParsedTypeName::bare).keySet());
    unrounded.addAll(namesIn(call, "unrounded", new HashMap<>()));
    if (!unrounded.stream()
        .allMatch(
            name ->
                types.containsKey(name)
                    && types.get(name).type().kind() == DataType.Kind.DECIMAL)) {
      throw invalid("unrounded", "columns that are given a DECIMAL type");
    }
    return new ExternalReadOptions(
        isCsv ? csv(call) : ExternalFileFormat.PARQUET,
        columns,
        types,
        unrounded,
        excludedBy(call),
        truth(call, "hive_partitioning"));
  }

  static Set<String> excludedBy(ExternalTableName call) {
    return Set.copyOf(namesIn(call, "exclude", new HashMap<>()));
  }

  // On, slow_planning reads files that would be refused as too slow to open; it makes nothing
  // faster. It is off because planning must end within 3 s, and 3,000 files behind 50 ms each took
  // 15 s. Turn it on if the query is refused and its columns cannot be declared. See
  // journal/bugs/external-planning-many-files.md and external-slow-planning-refuses-import.md.
  static boolean allowsSlowPlanning(ExternalTableName call) {
    return call.option(ExternalTableName.SLOW_PLANNING).isPresent()
        && truth(call, ExternalTableName.SLOW_PLANNING);
  }

  /** Whether the table's fields follow from the options alone. */
  boolean declaresAllColumns() {
    return !columns.isEmpty() && types.keySet().containsAll(columns);
  }

  /** Whether {@code columns} names a file's columns by position, since the file does not. */
  boolean namesByPosition() {
    return format instanceof ExternalFileFormat.Csv csv
        && !csv.header()
        && !columns.stream().allMatch(name -> name.matches("column\\d+"));
  }

  private static ExternalFileFormat csv(ExternalTableName call) {
    char delimiter = character(call, "delimiter", ',');
    char quote = character(call, "quote", '"');
    if (delimiter == quote) {
      throw invalid("delimiter", "another character than the quote");
    }
    return new ExternalFileFormat.Csv(
        delimiter,
        quote,
        character(call, "escape", quote),
        call.option("null").orElse(""),
        truth(call, "header"));
  }

  /** Parses a list such as {@code id BIGINT, "Name"}, and adds the types in it to {@code types}. */
  private static List<String> namesIn(
      ExternalTableName call, String option, Map<String, ParsedTypeName> types) {
    if (call.option(option).isEmpty()) {
      return List.of();
    }
    try {
      TokenCursor tokens = TokenCursor.of(call.option(option).get());
      Set<String> names = new LinkedHashSet<>();
      do {
        SqlToken name = tokens.name();
        if (!names.add(name.value())) {
          throw name.error(SqlState.DUPLICATE_COLUMN, name + " is named twice");
        }
        if (!tokens.atEnd() && !tokens.peek().is(",")) {
          types.put(name.value(), ParsedTypeName.parse(tokens));
        }
      } while (tokens.accept(","));
      tokens.expectEnd();
      return List.copyOf(names);
    } catch (StowageException e) {
      throw new StowageException(
          e.state(), "in the option %s: %s".formatted(option, e.getMessage()), e);
    }
  }

  private static boolean truth(ExternalTableName call, String option) {
    return ValueTextFormat.parse(DataType.BOOLEAN, call.option(option).orElse("true"))
        .equals(Value.TRUE);
  }

  private static char character(ExternalTableName call, String option, char usual) {
    String text = call.option(option).orElse(String.valueOf(usual)).replace("\\t", "\t");
    if (!text.matches("[\\p{ASCII}&&[^\\r\\n]]")) {
      throw invalid(option, "one ASCII character that is not a line break");
    }
    return text.charAt(0);
  }

  private static StowageException invalid(String option, String expected) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE, "the option %s needs %s".formatted(option, expected));
  }
}
