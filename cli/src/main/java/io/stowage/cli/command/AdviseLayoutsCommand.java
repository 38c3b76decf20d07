package io.stowage.cli.command;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code stowage advise}, which prints {@code system.advice} as a script. */
@Command(
    name = "advise",
    description = {
      "Prints the ALTER TABLE statements that would save the most bytes, and changes nothing.",
      "It plans the latest jobs again as if each had been run. The output can be piped into stowage sql."
    })
public final class AdviseLayoutsCommand extends CliSubcommand {
  @Mixin ConnectionOptions target;

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = target.coordinators().connect();
        java.sql.Statement query = connection.createStatement();
        ResultSet advice = query.executeQuery("SELECT * FROM system.advice ORDER BY rank")) {
      if (!advice.next()) {
        out().println("-- No change of layout would save more than it costs on the recorded jobs.");
        return OK;
      }
      out()
          .println(
              "-- Predicted for one more run of the recorded jobs, before compression. Each statement assumes those above it.");
      do {
        print(advice);
      } while (advice.next());
    }
    return OK;
  }

  private void print(ResultSet advice) throws SQLException {
    out()
        .printf(
            Locale.ROOT,
            "%n-- Net saving %,.1f MB: saves %,.1f MB in %,d jobs, adds %,.1f MB to %,d jobs, and costs %,.1f MB once. Stores %,.1f MB more.%n%s;%n",
            advice.getLong("net_bytes") / 1e6,
            advice.getLong("saved_bytes") / 1e6,
            advice.getLong("jobs_helped"),
            advice.getLong("added_bytes") / 1e6,
            advice.getLong("jobs_hurt"),
            advice.getLong("cost_bytes") / 1e6,
            advice.getLong("stored_bytes") / 1e6,
            advice.getString("statement"));
  }
}
