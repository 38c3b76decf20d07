package io.stowage.model.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.SqlIdentifiers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A call of a function that reads external files. Its text, such as {@code read_csv('s3://b/day',
 * header => 'false')}, is the name of the table that plans scan in its place.
 *
 * @param urls as they were written; at least one. For a table of Iceberg or PostgreSQL, they are
 *     the names of its location and of the table.
 */
public record ExternalTableName(String function, List<String> urls, Map<String, String> options) {
  public static final String READ_PARQUET = "read_parquet";
  public static final String READ_CSV = "read_csv";
  public static final String READ_JSON = "read_json";
  public static final String READ_ICEBERG = "read_iceberg";
  public static final String READ_POSTGRES = "read_postgres";
  public static final Set<String> FUNCTIONS =
      Set.of(READ_PARQUET, READ_CSV, READ_JSON, READ_ICEBERG, READ_POSTGRES);

  /** The option that lets planning take as long as the files need. */
  public static final String SLOW_PLANNING = "slow_planning";

  /**
   * No user can give this option. It names the view with whose owner's rights the files are read.
   */
  private static final String OF_VIEW = "0view";

  /** The option by which a COPY has its files read by its own, stricter rules. */
  public static final String AS_COPY = "as_copy";

  private static final String FILENAME = "filename";

  private static final List<String> OF_PARQUET =
      List.of(
          "columns", "types", "unrounded", "exclude", "hive_partitioning", FILENAME, SLOW_PLANNING);
  private static final List<String> OF_CSV =
      Stream.concat(OF_PARQUET.stream(), CsvReadOptions.NAMES.stream()).toList();
  private static final List<String> OF_ICEBERG =
      List.of("snapshot_id", "as_of", "ref", "exclude", SLOW_PLANNING);

  private static final Pattern ARGUMENT =
      Pattern.compile("\\G(?:(\\w++) => )?'((?:[^']++|'')*+)'(?:, |\\)\\z)");

  public ExternalTableName {
    urls = List.copyOf(urls);
    options = Collections.unmodifiableMap(new TreeMap<>(options));
  }

  /** The call that a table's name spells out, if it is one. */
  public static Optional<ExternalTableName> parse(String name) {
    int open = name.indexOf('(');
    if (open < 0 || !FUNCTIONS.contains(name.substring(0, open))) {
      return Optional.empty();
    }
    List<String> urls = new ArrayList<>();
    Map<String, String> options = new TreeMap<>();
    for (Matcher argument = ARGUMENT.matcher(name.substring(open + 1)); argument.find(); ) {
      String value = argument.group(2).replace("''", "'");
      if (argument.group(1) == null) {
        urls.add(value);
      } else {
        options.put(argument.group(1), value);
      }
    }
    return Optional.of(new ExternalTableName(name.substring(0, open), urls, options))
        .filter(call -> !urls.isEmpty() && call.toString().equals(name));
  }

  /** Whether a function takes the names of a location and a table, and no URLs. */
  public static boolean takesNames(String function) {
    return function.equals(READ_ICEBERG) || function.equals(READ_POSTGRES);
  }

  public Optional<String> option(String name) {
    return Optional.ofNullable(options.get(name));
  }

  /** The name of the column that has the URL of each row's file, if the call asks for one. */
  public Optional<String> filenameColumn() {
    return option(FILENAME)
        .filter(name -> !name.equals("false"))
        .map(name -> name.equals("true") ? FILENAME : name);
  }

  public ExternalTableName with(String option, String value) {
    Map<String, String> all = new TreeMap<>(options);
    all.put(option, value);
    return new ExternalTableName(function, urls, all);
  }

  /** The same call, as a view makes it. */
  public ExternalTableName inView(String view) {
    return with(OF_VIEW, view);
  }

  /** Whether an identifier could be, or be part of, the name of a view's call. */
  public static boolean imitatesViewCall(String identifier) {
    return identifier.contains(OF_VIEW + " => ");
  }

  /** The view that makes the call, if one does. */
  public Optional<String> view() {
    return option(OF_VIEW);
  }

  /** Throws if the call has an option that its function does not. */
  public void requireKnownOptions() {
    options.keySet().stream()
        .filter(name -> !name.equals(OF_VIEW))
        .forEach(name -> requireOption(function, name));
  }

  /** Throws unless one of the {@link #FUNCTIONS} has an option of this name. */
  public static void requireOption(String function, String name) {
    List<String> known =
        switch (function) {
          case READ_CSV -> OF_CSV;
          case READ_PARQUET, READ_JSON -> OF_PARQUET;
          case READ_POSTGRES -> List.of("types", "connections");
          default -> OF_ICEBERG;
        };
    if (!known.contains(name) && !(name.equals(AS_COPY) && !takesNames(function))) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s has no option \"%s\"; it has %s. Credentials belong in CREATE LOCATION"
              .formatted(function, name, String.join(", ", known)));
    }
  }

  @Override
  public String toString() {
    return Stream.concat(
            urls.stream().map(SqlIdentifiers::literal),
            options.entrySet().stream()
                .map(each -> each.getKey() + " => " + SqlIdentifiers.literal(each.getValue())))
        .collect(Collectors.joining(", ", function + "(", ")"));
  }
}
