package io.stowage.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.LogicalWrite.ReaderKeys;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An output that is exchanged anyway is partitioned for its readers, and no other is. */
final class OutputForReadersTest {
  private static final String GROUPED = "SELECT a, b, c, sum(v) AS v FROM imports GROUP BY a, b, c";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        GROUPED + " | hash(b)",
        "SELECT a, b, rank() OVER (PARTITION BY a, b ORDER BY v) AS r FROM imports | hash(b)",
        "SELECT i.v, l.km AS k FROM imports i JOIN legs l ON l.vehicle = i.a AND l.km = i.v | hash(v)"
      })
  void anExchangeIsNarrowedToTheKeyThatReadersWant(String query, String layout) {
    JobPlan plan = plan(query, new ReaderKeys(List.of(1), 100));
    assertThat(PlanPrinter.tree(plan)).contains(" as " + layout);
    assertThat(exchangedBytes(plan)).isEqualTo(exchangedBytes(plan(query)));
  }

  @Test
  void theKeyThatServesMostBytesWins() {
    JobPlan plan =
        plan(
            GROUPED,
            new ReaderKeys(List.of(0), 100),
            new ReaderKeys(List.of(1), 60),
            new ReaderKeys(List.of(1, 2), 60));
    assertThat(PlanPrinter.tree(plan)).contains(" as hash(b)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // No exchange is needed.
        "SELECT a, b FROM imports",
        "SELECT shipment, depot, count(*) AS n FROM scans GROUP BY shipment, depot",
        // The exchange does not have the wanted key.
        "SELECT a, max(b) AS b FROM imports GROUP BY a",
        // The wanted key has too few values to keep 100 workers busy.
        "SELECT at, code, rank() OVER (PARTITION BY at, code ORDER BY depot) AS r FROM scans"
      })
  void readersChangeNothingWhereThatWouldCostSomething(String query) {
    assertThat(PlanPrinter.tree(plan(query, new ReaderKeys(List.of(1), Long.MAX_VALUE))))
        .isEqualTo(PlanPrinter.tree(plan(query)));
  }

  private static JobPlan plan(String query, ReaderKeys... readers) {
    LogicalQuery bound = PlannerTestTables.bind("CREATE TABLE t AS " + query);
    LogicalWrite write = ((LogicalWrite) bound.root().operator()).withReaderKeys(List.of(readers));
    return PlannerTestTables.optimizer(OptimizerSettings.DEFAULT)
        .plan(new LogicalQuery(bound.shared(), new LogicalPlan(write, bound.root().inputs())))
        .plan();
  }

  private static long exchangedBytes(JobPlan plan) {
    return plan.nodes()
        .filter(node -> node.operator() instanceof Exchange)
        .mapToLong(node -> node.estimate().bytes())
        .sum();
  }
}
