package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.adaptive.PlanRunnerFixture.FinishedJob;
import io.stowage.model.plan.Fold;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.transform.TransformationMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few customers have many rows in each table, which no count of distinct values shows. */
class FoldedJoinsTest {
  private PlanRunnerFixture fixture;

  @AfterEach
  void close() {
    fixture.close();
  }

  @BeforeEach
  void createTables(@TempDir Path folder) throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, 4, 1);
    for (String table : List.of("shipments", "invoices", "claims")) {
      fixture.run(
          "CREATE TABLE %s PARTITIONED BY HASH (id) AS SELECT i AS id, CASE WHEN i %% 200 = 0 THEN -1 WHEN i %% 97 > 0 THEN i / 3 END AS customer, nullif(i %% 5, 2) AS kind, i %% 1009 AS amount FROM generate_series(1, 20000) g(i)"
              .formatted(table));
    }
    fixture.settings = OptimizerSettings.DEFAULT.with(TransformationMode.OFF);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max(i.amount), min(c.amount)",
        "count(*)",
        "count(c.kind), sum(i.kind), max(c.kind)",
        "count(DISTINCT i.kind), max(c.amount)"
      })
  void noJoinPairsAllTheirRows(String results) throws InterruptedException {
    for (String join : List.of("JOIN", "LEFT JOIN")) {
      FinishedJob job =
          fixture.runWithinBound(
              "SELECT s.kind, %1$s FROM shipments s %2$s invoices i USING (customer) %2$s claims c USING (customer) GROUP BY 1"
                  .formatted(results, join));
      assertThat(job.executed().measured().values()).allMatch(size -> size.rows() < 400_000);
    }
  }

  @Test
  void nothingIsFoldedWhereSeveralColumnsAreUniqueTogether() throws InterruptedException {
    fixture.run(
        "CREATE TABLE rates PARTITIONED BY HASH (amount) SORTED BY (amount, kind) AS SELECT i / 5 AS amount, i % 5 AS kind FROM generate_series(0, 4999) g(i)");
    String query = "SELECT count(*) FROM invoices JOIN rates USING (%s)";

    assertThat(folds(query.formatted("amount"))).isTrue();
    assertThat(folds(query.formatted("amount, kind"))).isFalse();
  }

  private boolean folds(String query) throws InterruptedException {
    return fixture
        .runWithinBound(query)
        .executed()
        .plan()
        .nodes()
        .anyMatch(node -> node.operator() instanceof Fold);
  }
}
