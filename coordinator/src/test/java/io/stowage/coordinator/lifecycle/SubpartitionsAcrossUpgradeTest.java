package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.coordinator.taskplanning.SubpartitionPruning;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subpartitions are declared at cluster version 4, whose functions differ from those of 5. */
class SubpartitionsAcrossUpgradeTest {
  private InMemoryTestCluster cluster;
  private SessionTestClient client;

  @BeforeEach
  void startAtVersion4(@TempDir Path folder) {
    var founder =
        new MembershipCatalogCommand.RegisterCoordinator(
            "c0", NodeAddress.loopback(1), "m", "founder", new SoftwareRelease("old", 3, 4));
    cluster = new InMemoryTestCluster(folder, 3, catalog -> catalog.call(founder));
    client = cluster.connect();
    client.run(
        """
        CREATE TABLE t AS
        SELECT i AS k, i::text AS doc, i::float8 AS kg, DATE '2024-03-01' + 31 * i AS day
        FROM generate_series(1, 2) i
        """);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void finalizeUpgrade() {
    cluster.catalog().call(new MembershipCatalogCommand.RaiseClusterVersion(5));
    cluster.first().tick();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t SET SUBPARTITIONED BY (kg::numeric)",
        "ALTER TABLE t ADD LAYOUT l SUBPARTITIONED BY (ln(k::numeric))",
        "CREATE TABLE u (doc text) SUBPARTITIONED BY (doc::jsonb ->> 0)",
        "CREATE TABLE u SUBPARTITIONED BY (sqrt(k * 1.5)) AS TABLE t"
      })
  void aFunctionThatTheReleaseBeforeLacksWaitsForVersion5(String statement) {
    assertThat(client.error(statement)).startsWith("0A000").contains("upgrade --finalize");
    finalizeUpgrade();
    client.run(statement);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          substring(doc FROM '(1|2).*') => doc = '1'
          round(kg, 2)::int => round(kg, 2)::int = 1
          to_char(day, 'RM') => day = '2024-04-01'
          (day::timestamp AT TIME ZONE 'MSK')::date => day = '2024-04-01'
          """)
  void valuesOfACorrectedFunctionAreNotTrustedUntilTheyAreDeclaredAgain(
      String expression, String filter) {
    String declare = "ALTER TABLE t SET SUBPARTITIONED BY (%s)".formatted(expression);
    client.run(declare);
    finalizeUpgrade();
    assertThat(filesRead(filter)).isEqualTo(2);
    assertThat(client.error("ALTER TABLE t DROP SUBPARTITION (NULL)")).startsWith("55000");

    client.run(declare);

    assertThat(filesRead(filter)).isEqualTo(1);
    client.run("ALTER TABLE t DROP SUBPARTITION (NULL)");
  }

  /** Version 4 recorded 2401-01-05 for the text 240115. */
  @ParameterizedTest
  @ValueSource(strings = {"doc::date", "date_trunc('month', doc::date)", "doc::timestamp"})
  void datesOfTextsAreTrustedUnlessOneMayHaveHadSixDigits(String expression) {
    String declare = "ALTER TABLE t SET SUBPARTITIONED BY (%s)".formatted(expression);
    client.run("UPDATE t SET doc = day::text");
    client.run(declare);
    finalizeUpgrade();
    assertThat(filesRead("doc = '2024-04-01'")).isEqualTo(1);
    client.run("ALTER TABLE t DROP SUBPARTITION (NULL)");

    client.run("INSERT INTO t (k, doc) VALUES (3, '2401-01-05')");

    assertThat(filesRead("doc = '2024-04-01'")).isEqualTo(3);
    assertThat(client.error("ALTER TABLE t DROP SUBPARTITION (NULL)")).startsWith("55000");
    client.run(declare);
    assertThat(filesRead("doc = '2024-04-01'")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"to_char(day, 'YYYY-MM')", "date_trunc('month', day)", "day"})
  void theUsualExpressionsStayTrusted(String expression) {
    client.run("ALTER TABLE t SET SUBPARTITIONED BY (%s)".formatted(expression));
    assertThat(filesRead("day = '2024-04-01'")).isEqualTo(1);
    client.run("ALTER TABLE t DROP SUBPARTITION (NULL)");
  }

  private long filesRead(String filter) {
    TableManifest table = cluster.manifest("t");
    var binder =
        new StatementBinder(
            TableLookup.of(List.of(table.table())), ClusterShape.even(1, 1, 1), Instant.EPOCH);
    var query = (SqlStatement.Planned) StatementParser.parseOne("SELECT * FROM t WHERE " + filter);
    Scan scan = (Scan) binder.bind(query).root().inputs().getFirst().operator();
    return table.files().stream().filter(SubpartitionPruning.mayPass(scan, table)).count();
  }
}
