package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.protocol.rpc.ClusterConnectionUrl;
import java.math.BigDecimal;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks values that depend on what a connection has done before, with JDBC's defaults. */
final class SessionValuesTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();

  @Test
  void aStatementThatHasRunOftenDoesNotRoundToAnEarlierScale() throws SQLException {
    cluster.execute("CREATE TABLE t AS SELECT 1.25::numeric(9, 2) AS rate");
    try (Connection connection = connect();
        PreparedStatement product = connection.prepareStatement("SELECT rate * ? FROM t");
        PreparedStatement column = connection.prepareStatement("SELECT rate FROM t")) {
      product.setBigDecimal(1, BigDecimal.TWO);
      for (int run = 0; run < 7; run++) {
        assertThat(valueOf(product)).isEqualTo(new BigDecimal("2.50"));
        assertThat(valueOf(column)).isEqualTo(new BigDecimal("1.25"));
      }

      product.setBigDecimal(1, new BigDecimal("0.125"));
      assertThat(valueOf(product)).isEqualTo(new BigDecimal("0.15625"));
      cluster.execute("CREATE OR REPLACE TABLE t AS SELECT 1.2345::numeric(9, 4) AS rate");
      assertThat(valueOf(column)).isEqualTo(new BigDecimal("1.2345"));
    }
  }

  @Test
  void aStatementWithoutParametersIsDescribedWithItsScales() throws SQLException {
    cluster.execute("CREATE TABLE t AS SELECT 1.25::numeric(9, 2) AS rate");
    try (Connection connection = connect();
        PreparedStatement column = connection.prepareStatement("SELECT rate FROM t")) {
      for (int run = 0; run < 7; run++) {
        assertThat(column.getMetaData().getScale(1)).isEqualTo(2);
        assertThat(valueOf(column)).isEqualTo(new BigDecimal("1.25"));
      }
    }
  }

  @Test
  void aStatementThatHasRunOftenDoesNotPadToAnEarlierScale() throws SQLException {
    for (String value : List.of("1.125::numeric(9, 3)", "1.125")) {
      cluster.execute("CREATE OR REPLACE TABLE t AS SELECT %s AS rate".formatted(value));
      try (Connection connection = connect();
          PreparedStatement plain = connection.prepareStatement("SELECT rate FROM t");
          PreparedStatement filtered =
              connection.prepareStatement("SELECT rate FROM t WHERE rate > ?")) {
        filtered.setInt(1, 0);
        for (int run = 0; run < 8; run++) {
          assertThat(valueOf(plain)).isEqualTo(valueOf(filtered));
        }
        cluster.execute(
            "CREATE OR REPLACE TABLE t AS SELECT %s AS rate"
                .formatted(value.replace("125", "5").replace('3', '1')));
        assertThat(List.of(valueOf(plain), valueOf(filtered))).containsOnly(new BigDecimal("1.5"));
      }
    }
  }

  @Test
  void aStatementThatWasOnlyDescribedDoesNotRoundEither() throws SQLException {
    cluster.execute("CREATE TABLE t AS SELECT 1.1::numeric(9, 1) AS rate");
    try (Connection connection = connect();
        PreparedStatement column = connection.prepareStatement("SELECT rate FROM t")) {
      assertThat(column.getMetaData().getScale(1)).isEqualTo(1);
      cluster.execute("CREATE OR REPLACE TABLE t AS SELECT 1.125::numeric(9, 3) AS rate");
      assertThat(valueOf(column)).isEqualTo(new BigDecimal("1.125"));
    }
  }

  @Test
  void aClientsOwnSettingIsKnownInAnyCaseOnceItHasBeenSet() throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      String read = "SELECT current_setting('app.tenantId')";
      assertThatThrownBy(() -> statement.execute(read))
          .hasFieldOrPropertyWithValue("SQLState", "42704");

      statement.execute("SET app.tenantId = '5'");
      assertThat(CommandTestbed.column(connection, read)).containsExactly("5");
      statement.execute("RESET app.tenantId");
      assertThat(CommandTestbed.column(connection, read)).containsExactly("");
    }
  }

  private Connection connect() throws SQLException {
    var url = new ClusterConnectionUrl(URI.create(cluster.url()));
    return DriverManager.getConnection(url.forJdbc(), url.jdbcProperties());
  }

  private static Object valueOf(PreparedStatement query) throws SQLException {
    try (ResultSet row = query.executeQuery()) {
      row.next();
      return row.getObject(1);
    }
  }
}
