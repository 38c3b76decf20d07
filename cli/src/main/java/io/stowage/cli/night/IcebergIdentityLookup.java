package io.stowage.cli.night;

import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.night.IcebergIdentities.Identity;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.model.error.SqlState;
import io.stowage.model.external.ExternalTableName;
import io.stowage.sql.lexer.IcebergTableReference;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Asks the cluster for the UUID of an Iceberg table, which EXPLAIN shows. */
public record IcebergIdentityLookup(CoordinatorConnector coordinators)
    implements Function<IcebergTableReference, Identity> {
  @Override
  public Identity apply(IcebergTableReference table) {
    var call =
        new ExternalTableName(
            ExternalTableName.READ_ICEBERG, List.of(table.location(), table.path()), Map.of());
    String start = ExternalTable.NOTE + ExternalTable.UUID_NOTE;
    try (Connection connection = coordinators.connect();
        Statement statement = connection.createStatement();
        ResultSet plan = statement.executeQuery("EXPLAIN SELECT 1 FROM " + call + " WHERE false")) {
      while (plan.next()) {
        if (plan.getString(1).startsWith(start)) {
          return new Identity.Known(plan.getString(1).substring(start.length()));
        }
      }
      return new Identity.Unknown();
    } catch (SQLException e) {
      return SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())
          ? new Identity.Missing()
          : new Identity.Unknown();
    }
  }
}
