package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.taskplanning.SubpartitionPruning;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster version 4 computed some functions otherwise, so its files may record other values. */
class SubpartitionsAcrossUpgradeTest {
  private InMemoryTestCluster cluster;
  private SessionTestClient client;

  @BeforeEach
  void start(@TempDir Path folder) {

    cluster = new InMemoryTestCluster(folder, 3);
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
    client.run("ALTER TABLE t SET SUBPARTITIONED BY (%s)".formatted(expression));
    assertThat(filesRead(asAtVersion4(), filter)).isEqualTo(2);
    assertThat(filesRead(cluster.manifest("t"), filter)).isEqualTo(1);
  }

  /** Version 4 recorded 2401-01-05 for the text 240115. */
  @ParameterizedTest
  @ValueSource(strings = {"doc::date", "date_trunc('month', doc::date)", "doc::timestamp"})
  void datesOfTextsAreTrustedUnlessOneMayHaveHadSixDigits(String expression) {
    String declare = "ALTER TABLE t SET SUBPARTITIONED BY (%s)".formatted(expression);
    client.run("UPDATE t SET doc = day::text");
    client.run(declare);
    String filter = "doc = '2024-04-01'";
    assertThat(filesRead(asAtVersion4(), filter)).isEqualTo(1);

    client.run("INSERT INTO t (k, doc) VALUES (3, '2401-01-05')");
    assertThat(filesRead(asAtVersion4(), filter)).isEqualTo(3);
    assertThat(filesRead(cluster.manifest("t"), filter)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"to_char(day, 'YYYY-MM')", "date_trunc('month', day)", "day"})
  void theUsualExpressionsStayTrusted(String expression) {
    client.run("ALTER TABLE t SET SUBPARTITIONED BY (%s)".formatted(expression));
    assertThat(filesRead(asAtVersion4(), "day = '2024-04-01'")).isEqualTo(1);
    client.run("ALTER TABLE t DROP SUBPARTITION (NULL)");
  }

  private TableManifest asAtVersion4() {
    TableManifest now = cluster.manifest("t");
    Layout layout = now.table().layout();
    Optional<Subpartitioning> unmarked =
        layout
            .subpartitioning()
            .map(by -> new Subpartitioning(by.fields(), by.expression(), by.text(), false));
    return new TableManifest(
        now.table().with(new Layout(layout.partitioning(), layout.order(), unmarked)),
        now.files(),
        now.layouts());
  }

  private static long filesRead(TableManifest table, String filter) {
    var binder =
        new StatementBinder(
            TableLookup.of(List.of(table.table())), ClusterShape.even(1, 1, 1), Instant.EPOCH);
    var query = (SqlStatement.Planned) StatementParser.parseOne("SELECT * FROM t WHERE " + filter);
    Scan scan = (Scan) binder.bind(query).root().inputs().getFirst().operator();
    return table.files().stream().filter(SubpartitionPruning.mayPass(scan, table)).count();
  }
}
