package io.stowage.cli.command;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.cli.transfer.ClusterLocations;
import io.stowage.cli.transfer.TableExporter;
import io.stowage.model.access.Privilege;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stowage export}, which writes a table as Parquet. */
@Command(
    name = "export",
    description = "Writes a table as standard Parquet, in its order if it has one.")
public final class ExportTableCommand extends CliSubcommand {
  private static final Pattern UNSAFE_IN_FILE_NAME = Pattern.compile("[^\\p{L}\\p{N}_.-]");
  private static final HexFormat ESCAPES = HexFormat.of().withPrefix("%").withUpperCase();

  @Mixin ConnectionOptions target;

  @Parameters(paramLabel = "TABLE", description = "The table to write.")
  String table;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "FOLDER|URL",
      description =
          "Under a location, an empty folder that the workers fill. Elsewhere, the folder to write TABLE.parquet to.")
  String folder;

  // On, it lets an export be repeated into one folder; there is no gain to measure. It is off
  // because it deletes the earlier export. Turn it on when nobody needs that any more. See
  // journal/external-output.md and journal/bugs/external-concurrent-overwrites.md.
  @Option(
      names = "--overwrite",
      description = "Under a location, replaces an earlier export in the folder.")
  boolean overwrite;

  @Override
  public Integer call() throws IOException, SQLException {
    String url = ClusterLocations.urlOf(folder);
    String quoted = SqlQuoting.table(table);
    try (Connection connection = target.coordinators().connect()) {
      if (ClusterLocations.areForWorkers(connection, List.of(url), Privilege.INSERT)) {
        out()
            .printf(
                "Exported %d rows to %s.%n",
                TableExporter.exportOnWorkers(connection, quoted, url, overwrite), url);
      } else {
        Path file = ClusterLocations.pathOf(folder).resolve(fileNameOf(table));
        out()
            .printf(
                "Exported %d rows to %s.%n", TableExporter.export(connection, quoted, file), file);
      }
    }
    return OK;
  }

  /** Two tables never get one name, or the export of one would replace that of the other. */
  static String fileNameOf(String table) {
    return UNSAFE_IN_FILE_NAME
            .matcher(table)
            .replaceAll(
                unsafe -> ESCAPES.formatHex(unsafe.group().getBytes(StandardCharsets.UTF_8)))
        + ".parquet";
  }
}
