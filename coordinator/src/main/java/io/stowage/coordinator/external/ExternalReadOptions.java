package io.stowage.coordinator.external;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The options of {@code read_parquet}, {@code read_csv} and {@code read_json}.
 *
 * @param columns the columns to return, in order; all if there are none
 * @param types the types that the user gave, in {@code columns} or in {@code types}
 * @param unrounded the columns that are a NUMERIC without a scale, or are read for one
 * @param excluded the columns to leave out
 */
record ExternalReadOptions(
    ExternalFileFormat format,
    List<String> columns,
    Map<String, DataType> types,
    Set<String> unrounded,
    Set<String> excluded,
    boolean hivePartitioning,
    boolean isOfCopy) {
  static ExternalReadOptions of(ExternalTableName call) {

    call.requireKnownOptions();
    Map<String, DataType> types = new LinkedHashMap<>();
    List<String> columns = namesIn(call, "columns", types);
    if (!types.keySet().containsAll(namesIn(call, "types", types))) {
      throw CsvReadOptions.invalid("types", "a type after each name");
    }
    Set<String> unrounded = new HashSet<>(namesIn(call, "unrounded", new HashMap<>()));
    if (!unrounded.stream()
        .allMatch(
            name ->
                types.containsKey(name)
                    && (types.get(name).kind() == DataType.Kind.DECIMAL
                        || ExternalColumn.holdsIntegers(types.get(name))))) {
      throw CsvReadOptions.invalid(
          "unrounded", "columns that are given a DECIMAL type or one of integers");
    }
    return new ExternalReadOptions(
        switch (call.function()) {
          case ExternalTableName.READ_CSV ->
              csv(call, columns).withDeclaredNames(Sets.union(Set.copyOf(columns), types.keySet()));
          case ExternalTableName.READ_JSON -> ExternalFileFormat.JSON_LINES;
          default -> ExternalFileFormat.PARQUET;
        },
        columns,
        types,
        unrounded,
        excludedBy(call),
        truth(call, "hive_partitioning"),
        call.option(ExternalTableName.AS_COPY).isPresent());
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

  boolean isJson() {
    return format instanceof ExternalFileFormat.JsonLines;
  }

  Optional<CsvReadOptions> csv() {
    return format instanceof CsvReadOptions csv ? Optional.of(csv) : Optional.empty();
  }

  /** Whether {@code columns} has names for the columns of files that name none. */
  boolean givesNames() {
    return !columns.stream().allMatch(name -> name.matches("column\\d+"));
  }

  /** One column without a header is read as COPY writes it, whatever its values hold. */
  private static CsvReadOptions csv(ExternalTableName call, List<String> columns) {
    Map<String, String> given =
        new HashMap<>(Maps.filterKeys(call.options(), CsvReadOptions.NAMES::contains));
    if (call.option(ExternalTableName.AS_COPY).isPresent()) {
      return new CsvReadOptions(given).forCopy().checked();
    }
    if (columns.size() == 1 && new CsvReadOptions(given).deniesHeader()) {
      given.putIfAbsent("delimiter", ",");
    }
    return new CsvReadOptions(given).checked();
  }

  /** Parses a list such as {@code id BIGINT, "Name"}, and adds the types in it to {@code types}. */
  static List<String> namesIn(ExternalTableName call, String option, Map<String, DataType> types) {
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
          types.put(name.value(), TypeNameParser.parse(tokens));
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
}
