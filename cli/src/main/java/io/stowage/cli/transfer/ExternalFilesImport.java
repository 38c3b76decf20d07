package io.stowage.cli.transfer;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.limit.ListingLimit;
import io.stowage.model.table.Field;
import java.io.IOException;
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
  private final List<String> files;
  private final List<String> urls;
  private final boolean onWorkers;
  private final Map<String, String> columnOptions;
  private final Map<String, String> csvOptions;

  /**
   * Creates an import of files whose format is not yet known.
   *
   * @param files paths or URLs, as the user gave them
   * @param columnOptions the options that both functions take
   */
  public ExternalFilesImport(
      Connection connection,
      List<String> files,
      Map<String, String> columnOptions,
      Map<String, String> csvOptions)
      throws SQLException {
    this.connection = connection;
    this.files = files;
    this.urls = files.stream().map(ClusterLocations::urlOf).toList();
    this.onWorkers = ClusterLocations.areForWorkers(connection, urls, Privilege.SELECT);
    this.columnOptions = columnOptions;
    this.csvOptions = csvOptions;
  }

  public boolean isOnWorkers() {
    return onWorkers;
  }

  /** Makes a table, and returns its number of rows. */
  public long create(String table, String layout, Consumer<Path> progress)
      throws SQLException, IOException {
    return howeverSlow(call -> create(call, table, layout, progress));
  }

  private long create(ExternalTableName call, String table, String layout, Consumer<Path> progress)
      throws SQLException, IOException {
    return onWorkers
        ? update("CREATE TABLE %s %s AS SELECT * FROM %s".formatted(table, layout, call))
        : new SplitReadingImporter(localFiles(call)).into(connection, table, layout, progress);
  }

  /**
   * Adds the rows to a table, in its types. Columns are matched by name, or by position if the
   * files have no header. Those that the files lack get their defaults.
   */
  public long append(String table, Consumer<Path> progress) throws SQLException, IOException {
    return howeverSlow(call -> append(call, table, progress));
  }

  private long append(ExternalTableName call, String table, Consumer<Path> progress)
      throws SQLException, IOException {
    List<String> found = fieldsOf(call).stream().map(Field::name).toList();
    List<Field> target = TableExporter.fieldsOf(connection, "SELECT * FROM " + table);
    boolean hasNoHeader = call.option("header").equals(Optional.of("false"));
    List<Field> filled = new ArrayList<>();
    for (String name : found) {
      // A column that a folder adds has a real name even then.
      boolean byPosition = hasNoHeader && name.matches("column\\d+");
      filled.add(
          target.stream()
              .skip(byPosition ? filled.size() : 0)
              .filter(field -> byPosition || field.name().equals(name))
              .findFirst()
              .orElseThrow(
                  () ->
                      new StowageException(
                          SqlState.UNDEFINED_COLUMN,
                          "the files have a column \"%s\", which %s lacks; add it to the table, or use --exclude"
                              .formatted(name, table))));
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
        .filter(c -> withoutScale.contains(filled.get(c).name()))
        .forEach(
            c -> options.merge("unrounded", SqlQuoting.name(found.get(c)), (a, b) -> a + ", " + b));
    ExternalTableName typed = new ExternalTableName(call.function(), urls, options);
    String into =
        filled.stream()
            .map(field -> SqlQuoting.name(field.name()))
            .collect(Collectors.joining(", ", table + " (", ")"));
    return onWorkers
        ? update("INSERT INTO %s SELECT * FROM %s".formatted(into, typed))
        : new SplitReadingImporter(localFiles(typed)).append(connection, into, progress);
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

  private interface Load {
    long from(ExternalTableName call) throws SQLException, IOException;
  }

  /** The option is sent only when it is asked for, because older coordinators do not know it. */
  private long howeverSlow(Load load) throws SQLException, IOException {
    try {
      return load.from(callForFormat(columnOptions));
    } catch (SQLException e) {
      if (!SqlState.PROGRAM_LIMIT_EXCEEDED.code().equals(e.getSQLState())
          || !String.valueOf(e.getMessage()).contains(ListingLimit.OR_WAIT)) {
        throw e;
      }
    }
    Map<String, String> options = new TreeMap<>(columnOptions);
    options.put(ExternalTableName.SLOW_PLANNING, "true");
    return load.from(callForFormat(options));
  }

  /** Files are CSV if they are neither Parquet nor called so. */
  private ExternalTableName callForFormat(Map<String, String> common) throws SQLException {
    var parquet = new ExternalTableName(ExternalTableName.READ_PARQUET, urls, common);
    try {
      var _ = fieldsOf(parquet);
      return parquet;
    } catch (SQLException | StowageException e) {
      if (!String.valueOf(e.getMessage())
          .matches("(?s).*(?<!\\.parquet) cannot be read as Parquet.*")) {
        throw e;
      }
    }
    Map<String, String> options = new TreeMap<>(common);
    options.putAll(csvOptions);
    return new ExternalTableName(ExternalTableName.READ_CSV, urls, options);
  }

  private ExternalTable localFiles(ExternalTableName call) {
    return ExternalTable.ofLocalFiles(
        call, files.stream().map(ClusterLocations::startOf).distinct().toList());
  }

  private List<Field> fieldsOf(ExternalTableName call) throws SQLException {
    return onWorkers
        ? TableExporter.fieldsOf(connection, "SELECT * FROM " + call)
        : localFiles(call).table().fields();
  }

  private long update(String sql) throws SQLException {
    try (java.sql.Statement statement = connection.createStatement()) {
      return statement.executeLargeUpdate(sql);
    }
  }
}
