package io.stowage.cli.command;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.cli.transfer.TableImporter;
import io.stowage.storage.external.TextFileDialect;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stowage import}, which loads files into a new table. */
@Command(name = "import", description = "Loads Parquet or CSV files into a new table, atomically.")
public final class ImportTableCommand extends CliSubcommand {
  @Mixin ConnectionOptions target;

  @Parameters(index = "0", paramLabel = "TABLE", description = "The table to make.")
  String table;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE|FOLDER",
      description =
          "Files with the same columns, or folders of them. Each folder called name=value adds a column.")
  List<Path> files;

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

  @Override
  public Integer call() throws IOException, SQLException {
    TableImporter importer =
        TableImporter.of(
            files,
            new TextFileDialect.Csv(delimiter, '"', '"', nullText, !noHeader, Set.of(), Set.of()));
    try (Connection connection = target.coordinators().connect()) {
      long rows =
          importer.into(
              connection,
              SqlQuoting.table(table),
              layout,
              file -> out().println("Reading " + file));
      out().printf("Imported %d rows into %s.%n", rows, table);
    }
    return OK;
  }
}
