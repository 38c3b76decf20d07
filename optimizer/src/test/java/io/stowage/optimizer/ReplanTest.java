package io.stowage.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.type.DataSize;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplanTest {
  @Test
  void aMissingReplicaAffectsOnlyStagesThatHaveNotRun() {
    Optimizer optimizer = PlannerTestTables.optimizer(OptimizerSettings.DEFAULT);
    String sql =
        """
        WITH w AS (SELECT s.id, s.depot, d.region FROM shipments s JOIN depots d ON d.id = s.depot)
        SELECT a.region, d.region FROM w a JOIN w b ON b.id = a.id JOIN depots d ON d.id = b.depot""";
    JobPlan first = optimizer.plan(PlannerTestTables.bind(sql)).plan();
    Map<Integer, DataSize> finished = Map.of(0, first.materialized(0).estimate());

    JobPlan next =
        optimizer.replan(
            first, new RuntimeFeedback(finished, Set.of(), Set.of("depots"), Optional.empty()));

    assertThat(PlanPrinter.tree(first)).doesNotContain("Broadcast");
    assertThat(next.materialized(0)).isEqualTo(first.materialized(0));
    assertThat(PlanPrinter.tree(next)).containsOnlyOnce("Broadcast");
  }
}
