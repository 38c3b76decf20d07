package io.stowage.cli.command;

import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.cli.progress.JobProgressBar;
import io.stowage.cli.transfer.ExternalFilesImport;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stowage import}, which loads files into a table. */
@Command(
    name = "import",
    description = {
      "Loads files of Parquet, CSV or JSON Lines into a table, atomically.",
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
      names = "--bad-lines-table",
      paramLabel = "TABLE",
      description = "Where --max-bad-lines adds them. Default: TABLE_bad_lines.")
  String badLinesTable = "";

  @Mixin CsvFileOptions csv;

  @Mixin ProgressOption progressOption;

  @Override
  public Integer call() throws IOException {
    require(
        !append || (layout.isEmpty() && types.isEmpty()),
        "With --append, the table has its layout and its types already.");
    CoordinatorConnector coordinators = target.coordinators();
    String quoted = SqlQuoting.table(table);
    try (Connection connection = coordinators.connect()) {
      Map<String, String> columnOptions = new HashMap<>(Map.of("exclude", exclude, "types", types));
      columnOptions.values().removeIf(String::isEmpty);
      Consumer<String> say = line -> out().println(CsvFileOptions.asFlags(line));
      var load = new ExternalFilesImport(connection, files, columnOptions, csv.given(), say);
      String aside =
          badLinesTable.isEmpty()
              ? quoted.replaceFirst("\"?$", "_bad_lines$0")
              : SqlQuoting.table(badLinesTable);
      long rows =
          new JobProgressBar(coordinators, progressOption.line(spec))
              .follow(
                  text -> text.contains(quoted),
                  () -> append ? load.append(quoted, aside) : load.create(quoted, layout, aside));
      out().printf("Imported %d rows into %s.%n", rows, table);
      return OK;
    } catch (StowageException e) {
      throw new StowageException(e.state(), CsvFileOptions.asFlags(e.getMessage()), e);
    } catch (SQLException e) {
      throw new IOException(CsvFileOptions.asFlags(SqlErrorClassifier.describe(e)), e);
    }
  }
}
