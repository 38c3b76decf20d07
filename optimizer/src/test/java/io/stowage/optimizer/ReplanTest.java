package io.stowage.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.notation.Notation;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.type.Measure;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplanTest {
  @Test
  void aMissingReplicaAffectsOnlyStagesThatHaveNotRun() {
    Optimizer optimizer = Fixture.optimizer(Settings.DEFAULT);
    String sql =
        """
        WITH w AS (SELECT s.id, s.depot, d.region FROM shipments s JOIN depots d ON d.id = s.depot)
        SELECT a.region, d.region FROM w a JOIN w b ON b.id = a.id JOIN depots d ON d.id = b.depot""";
    JobPlan first = optimizer.plan(Fixture.bind(sql)).plan();
    Map<Integer, Measure> finished = Map.of(0, first.held(0).estimate());

    JobPlan next =
        optimizer.replan(
            first, new Progress(finished, Set.of(), Set.of("depots"), Optional.empty()));

    assertThat(Notation.tree(first)).doesNotContain("Broadcast");
    assertThat(next.held(0)).isEqualTo(first.held(0));
    assertThat(Notation.tree(next)).containsOnlyOnce("Broadcast");
  }
}
