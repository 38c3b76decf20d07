package io.stowage.cli.command;

import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.cli.progress.JobProgressBar;
import io.stowage.cli.transfer.ClusterLocations;
import io.stowage.cli.transfer.ExternalFilesImport;
import io.stowage.cli.transfer.TableImporter;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.external.TextFileDialect;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stowage import}, which loads files into a table. */
@Command(
    name = "import",
    description = {
      "Loads Parquet or CSV files into a table, atomically.",
      "Files under a location are read by all workers at once. Any others are sent from here."
    })
public final class ImportTableCommand extends CliSubcommand {
  @Mixin ConnectionOptions target;

  @Parameters(index = "0", paramLabel = "TABLE", description = "The table to make, or to add to.")
  String table;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE|FOLDER|URL",
      description =
          "Files, folders of them, or globs. Each folder called name=value adds a column.")
  List<String> files;

  @Option(
      names = "--append",
      description = "Adds the rows to an existing table. Columns are matched by name.")
  boolean append;

  @Option(
      names = "--exclude",
      paramLabel = "COLUMNS",
      description = "Columns to leave out, as in SQL: 'tags, photo'.")
  String exclude = "";

  @Option(
      names = "--types",
      paramLabel = "COLUMNS",
      description =
          "Types in place of the files' own or the inferred ones: 'zip TEXT, price DECIMAL(9, 2)'.")
  String types = "";

  @Option(
      names = "--layout",
      paramLabel = "CLAUSES",
      description = "As in SQL: 'PARTITIONED BY HASH (id) SORTED BY (id)'.")
  String layout = "";

  @Option(
      names = "--no-header",
      description = "The first line of a CSV file is a row, and not the columns' names.")
  boolean noHeader;

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      description = "Between CSV fields. Default: a comma.")
  char delimiter = ',';

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "Stands for NULL in CSV, unless quoted. Default: nothing.")
  String nullText = "";

  @Mixin ProgressOption progressOption;

  @Override
  public Integer call() throws IOException, SQLException {
    require(
        !append || (layout.isEmpty() && types.isEmpty()),
        "With --append, the table has its layout and its types already.");
    CoordinatorConnector coordinators = target.coordinators();
    String quoted = SqlQuoting.table(table);
    try (Connection connection = coordinators.connect()) {
      long rows =
          new JobProgressBar(coordinators, progressOption.line(spec))
              .follow(text -> text.contains(quoted), () -> load(connection, quoted));
      out().printf("Imported %d rows into %s.%n", rows, table);
    }
    return OK;
  }

  private long load(Connection connection, String quoted) throws IOException, SQLException {
    Map<String, String> columnOptions = new HashMap<>(Map.of("exclude", exclude, "types", types));
    columnOptions.values().removeIf(String::isEmpty);
    ExternalFilesImport general =
        new ExternalFilesImport(
            connection,
            files,
            columnOptions,
            Map.of(
                "header",
                Boolean.toString(!noHeader),
                "delimiter",
                String.valueOf(delimiter),
                "null",
                nullText));
    Consumer<Path> progress = file -> out().println("Reading " + file);
    if (append) {
      return general.append(quoted, progress);
    }
    Optional<TableImporter> uniform =
        general.isOnWorkers() || !columnOptions.isEmpty() ? Optional.empty() : uniformImporter();
    return uniform.isPresent()
        ? uniform.get().into(connection, quoted, layout, progress)
        : general.create(quoted, layout, progress);
  }

  /**
   * The importer for uncompressed files that all have the same columns, which infers the types of
   * CSV from every row. Empty for any other files, and for a glob.
   */
  private Optional<TableImporter> uniformImporter() {
    try {
      return Optional.of(
          TableImporter.of(
              files.stream().map(ClusterLocations::pathOf).toList(),
              new TextFileDialect.Csv(
                  delimiter, '"', '"', nullText, !noHeader, Set.of(), Set.of())));
    } catch (StowageException e) {
      if (!Set.of(
              SqlState.FEATURE_NOT_SUPPORTED, SqlState.DATATYPE_MISMATCH, SqlState.UNDEFINED_FILE)
          .contains(e.state())) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
