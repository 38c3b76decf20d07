package io.stowage.cli.command;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.cli.transfer.TableExporter;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stowage export}, which writes a table as a Parquet file. */
@Command(
    name = "export",
    description = "Writes a table as standard Parquet, in its order if it has one.")
public final class ExportTableCommand extends CliSubcommand {
  @Mixin ConnectionOptions target;

  @Parameters(paramLabel = "TABLE", description = "The table to write.")
  String table;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "FOLDER",
      description = "The folder to write TABLE.parquet to.")
  Path folder;

  @Override
  public Integer call() throws IOException, SQLException {
    Path file = folder.resolve(table.replaceAll("[^\\p{L}\\p{N}_-]", "_") + ".parquet");
    try (Connection connection = target.coordinators().connect()) {
      out()
          .printf(
              "Exported %d rows to %s.%n",
              TableExporter.export(connection, SqlQuoting.table(table), file), file);
    }
    return OK;
  }
}
