package io.stowage.cli.transfer;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.coordinator.external.LocalFileSet;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.FileColumnNames;
import io.stowage.model.table.Field;
import io.stowage.storage.external.CsvBadLines;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Imports files as {@code read_parquet} or {@code read_csv} reads them. Under a location that is
 * one statement, which the workers run. Elsewhere this process reads them, and sends the rows.
 */
public final class ExternalFilesImport {
  private final Connection connection;
  private final List<String> urls;
  private final Map<String, String> columnOptions;
  private final Map<String, String> csvOptions;
  private final Consumer<String> progress;

  /** Empty if the workers read the files. */
  private final Optional<LocalFileSet> local;

  /**
   * Creates an import of files whose format is not yet known.
   *
   * @param files paths or URLs, as the user gave them
   * @param columnOptions the options that both functions take
   * @param progress is told each file that is read here, and what was decided about the files
   */
  public ExternalFilesImport(
      Connection connection,
      List<String> files,
      Map<String, String> columnOptions,
      Map<String, String> csvOptions,
      Consumer<String> progress)
      throws SQLException {
    this.connection = connection;
    this.urls = files.stream().map(ClusterLocations::urlOf).toList();
    this.columnOptions = columnOptions;
    this.csvOptions = csvOptions;
    this.progress = progress;
    this.local =
        ClusterLocations.areForWorkers(connection, urls, Privilege.SELECT)
            ? Optional.empty()
            : Optional.of(listHere(files, urls));
    local.ifPresent(listed -> listed.notes().forEach(progress));
  }

  private static LocalFileSet listHere(List<String> files, List<String> urls) {
    for (Path path : files.stream().map(ClusterLocations::pathOf).toList()) {
      if (Files.exists(path) && !Files.isDirectory(path) && !Files.isRegularFile(path)) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT,
            path
                + " is a pipe or device, which cannot be read twice; save it to a file, or use COPY");
      }
    }
    return LocalFileSet.list(
        urls, files.stream().map(ClusterLocations::startOf).distinct().toList());
  }

  /** Makes a table, and returns its number of rows. */
  public long create(String table, String layout, String badLines) throws SQLException {
    requireHidesNothing(table);
    ExternalTableName call = callHoweverSlow();
    return loadSettingAside(
        call,
        "CREATE TABLE %s %s AS".formatted(table, layout),
        importer -> importer.create(connection, table, layout),
        badLines);
  }

  /** The bad lines are read by a second statement, which must see the same files. */
  private long loadSettingAside(
      ExternalTableName call, String write, LocalLoad here, String badLines) throws SQLException {
    int most = new CsvReadOptions(call.options()).maxBadLines();
    if (most == 0) {
      return load(call, write, here);
    }
    try (java.sql.Statement statement = connection.createStatement()) {
      List<String> versions = fingerprintOf(call);
      statement.execute("BEGIN");
      statement.execute(
          "CREATE TABLE IF NOT EXISTS %s (%s)"
              .formatted(badLines, TableImporter.declared(CsvBadLines.FIELDS)));
      long rows = load(call, write, here);
      Map<String, String> options = new TreeMap<>(call.options());
      options.put("bad_lines", "true");
      String into = withColumns(badLines, CsvBadLines.FIELDS);
      long bad =
          load(
              new ExternalTableName(call.function(), urls, options),
              "INSERT INTO " + into,
              importer -> importer.append(connection, into));
      if (!fingerprintOf(call).equals(versions)) {
        statement.execute("ROLLBACK");
        throw new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the files changed while they were imported; run the import again once they are complete");
      }
      if (bad > most) {
        statement.execute("ROLLBACK");
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "the files have %d bad lines, which is more than max_bad_lines => %d allows"
                .formatted(bad, most));
      }
      statement.execute("COMMIT");
      progress.accept("Set %d bad lines aside in %s.".formatted(bad, badLines));
      return rows;
    }
  }

  private long load(ExternalTableName call, String write, LocalLoad here) throws SQLException {
    return local.isEmpty() ? loadOnWorkers(call, write) : loadHere(call, here);
  }

  private static String withColumns(String table, List<Field> fields) {
    return fields.stream()
        .map(field -> SqlQuoting.name(field.name()))
        .collect(Collectors.joining(", ", table + " (", ")"));
  }

  /** Files that are read here were pinned when they were listed. */
  private List<String> fingerprintOf(ExternalTableName call) throws SQLException {
    return local.isPresent()
        ? List.of()
        : explain(call).stream()
            .filter(line -> line.startsWith(ExternalTable.FINGERPRINT))
            .toList();
  }

  private List<String> explain(ExternalTableName call) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (java.sql.Statement statement = connection.createStatement();
        ResultSet plan = statement.executeQuery("EXPLAIN SELECT 1 FROM " + call)) {
      while (plan.next()) {
        lines.add(plan.getString(1));
      }
    }
    return lines;
  }

  private long loadOnWorkers(ExternalTableName call, String write) throws SQLException {
    try (java.sql.Statement statement = connection.createStatement()) {
      List<String> notes =
          explain(call).stream().flatMap(line -> ExternalTable.noteIn(line).stream()).toList();
      long rows = statement.executeLargeUpdate(write + " SELECT * FROM " + call);
      notes.forEach(progress);
      return rows;
    }
  }

  private interface LocalLoad {
    long with(TableImporter importer) throws SQLException;
  }

  /**
   * Nearly all CSV is what its first rows suggest, and is then read only once. If a later row is
   * not, the load starts again with the types that suit all rows.
   */
  private long loadHere(ExternalTableName call, LocalLoad load) throws SQLException {
    // A line that only defies the sample is not bad.
    var csv = new CsvReadOptions(call.options());
    if (csv.maxBadLines() > 0) {
      return loadHere(
          local.orElseThrow().openThoroughly(call),
          load,
          csv.returnsBadLines() ? _ -> {} : progress);
    }
    try {
      return loadHere(local.orElseThrow().openQuickly(call), load, progress);
    } catch (StowageException e) {
      boolean mayBeGuess =
          e.state() == SqlState.FALSE_FILE_CLAIM
              || e.state() == SqlState.INVALID_TEXT_REPRESENTATION;
      if (!mayBeGuess || !call.function().equals(ExternalTableName.READ_CSV)) {
        throw e;
      }
    }
    return loadHere(local.orElseThrow().openThoroughly(call), load, _ -> {});
  }

  private long loadHere(ExternalTable table, LocalLoad load, Consumer<String> reading)
      throws SQLException {
    long rows = load.with(new TableImporter(table, reading));
    table.notes().forEach(progress);
    return rows;
  }

  /**
   * Adds the rows to a table, in its types. Columns are matched by name, or by position if the
   * files have no header. Those that the files lack get their defaults.
   */
  public long append(String table, String badLines) throws SQLException {
    ExternalTableName call = callHoweverSlow();
    List<String> found = fieldsOf(call).stream().map(Field::name).toList();
    List<Field> target = TableExporter.fieldsOf(connection, "SELECT * FROM " + table);
    List<String> names = target.stream().map(Field::name).toList();
    boolean hasNoHeader =
        call.option("header")
            .map("false"::equals)
            .orElse(
                call.function().equals(ExternalTableName.READ_CSV)
                    && !names.contains(found.getFirst())
                    && found.stream().limit(2).allMatch(name -> name.matches("column\\d+")));
    List<Field> filled = new ArrayList<>();
    for (String name : new FileColumnNames(names).respell(found)) {
      // A column that a folder adds has a real name even then.
      int position =
          hasNoHeader && name.matches("column\\d+") ? filled.size() : names.indexOf(name);
      if (position < 0 || position >= target.size()) {
        throw new StowageException(
            SqlState.UNDEFINED_COLUMN,
            "the files have a column \"%s\", which %s lacks; add it to the table, or use --exclude"
                .formatted(name, table));
      }
      filled.add(target.get(position));
    }
    Map<String, String> options = new TreeMap<>(call.options());
    options.put(
        "types",
        TableImporter.declared(
            IntStream.range(0, found.size())
                .mapToObj(c -> new Field(found.get(c), filled.get(c).type()))
                .toList()));
    Set<String> withoutScale = columnsWithoutScale(table);
    IntStream.range(0, found.size())
        .filter(
            c ->
                withoutScale.contains(filled.get(c).name())
                    || ExternalColumn.holdsIntegers(filled.get(c).type()))
        .forEach(
            c -> options.merge("unrounded", SqlQuoting.name(found.get(c)), (a, b) -> a + ", " + b));
    ExternalTableName typed = new ExternalTableName(call.function(), urls, options);
    String into = withColumns(table, filled);
    return loadSettingAside(
        typed, "INSERT INTO " + into, importer -> importer.append(connection, into), badLines);
  }

  /** Those that are a NUMERIC without a scale, whose values must not be rounded on their way. */
  private Set<String> columnsWithoutScale(String table) throws SQLException {
    Set<String> names = new HashSet<>();
    try (java.sql.Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT attname FROM pg_attribute WHERE attrelid = %s::regclass AND format_type(atttypid, atttypmod) = 'numeric'"
                    .formatted(SqlQuoting.literal(table)))) {
      while (rows.next()) {
        names.add(rows.getString(1));
      }
    } catch (SQLException e) {
      // The catalogs do not list Iceberg tables, whose columns all have a scale.
      if (!SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())) {
        throw e;
      }
    }
    return names;
  }

  /** An import gives planning all the time that it needs. */
  private ExternalTableName callHoweverSlow() throws SQLException {
    Map<String, String> options = new TreeMap<>(columnOptions);
    options.put(ExternalTableName.SLOW_PLANNING, "true");
    return callForFormat(options);
  }

  /** Files are CSV unless they are Parquet, or called so, or the reader of CSV finds JSON. */
  private ExternalTableName callForFormat(Map<String, String> common) throws SQLException {
    var parquet = new ExternalTableName(ExternalTableName.READ_PARQUET, urls, common);
    if (isParquet(parquet)) {
      return parquet;
    }
    Map<String, String> options = new TreeMap<>(common);
    options.putAll(csvOptions);
    var csv = new ExternalTableName(ExternalTableName.READ_CSV, urls, options);
    return csvOptions.isEmpty() && holdsJson(csv)
        ? new ExternalTableName(ExternalTableName.READ_JSON, urls, common)
        : csv;
  }

  /** Any other error is left for the load to report. */
  private boolean holdsJson(ExternalTableName csv) {
    try {
      var _ = local.isPresent() ? local.get().openQuickly(csv) : fieldsOf(csv);
      return false;
    } catch (SQLException | StowageException e) {
      return String.valueOf(e.getMessage()).contains("; use " + ExternalTableName.READ_JSON);
    }
  }

  private boolean isParquet(ExternalTableName call) throws SQLException {
    if (local.isPresent()) {
      return local.get().isParquet();
    }
    try {
      var _ = fieldsOf(call);
      return true;
    } catch (SQLException e) {
      if (!String.valueOf(e.getMessage())
          .matches("(?s).*(?<!\\.parquet) cannot be read as Parquet.*")) {
        throw e;
      }
      return false;
    }
  }

  private List<Field> fieldsOf(ExternalTableName call) throws SQLException {
    return local.isEmpty()
        ? TableExporter.fieldsOf(connection, "SELECT * FROM " + call)
        : local.get().openQuickly(call).table().fields();
  }

  /** A new table in the user's own schema would hide a shared one of its name. */
  private void requireHidesNothing(String table) throws SQLException {
    if (table.contains(".")) {
      return;
    }
    try (java.sql.Statement statement = connection.createStatement();
        ResultSet found =
            statement.executeQuery("SELECT to_regclass(%s)".formatted(SqlQuoting.literal(table)))) {
      if (found.next() && found.getString(1) != null) {
        throw new SQLException(
            "table %s already exists; use --append, or write the schema of the new one"
                .formatted(table),
            SqlState.DUPLICATE_TABLE.code());
      }
    }
  }
}
