package io.stowage.optimizer.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.plan.JobPlan;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RewriteOrderVerifierTest {
  private final HandBuiltPlans plans = new HandBuiltPlans();

  @ParameterizedTest
  @ValueSource(strings = {"scattered", "single", "range(k)/4 sorted(k)"})
  void aRewriteOfAnOrderedTableMustAskForItsOrder(String layout) {
    assertThatThrownBy(() -> rewrite(layout, false)).hasMessageContaining("could lose the order");
    assertThatCode(() -> rewrite(layout, true)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hash(k)/4 sorted(k)", "range(k)/4", "range(k)/4 sorted(j)"})
  void someLayoutsCannotHoldAnOrder(String layout) {
    assertThatCode(() -> rewrite(layout, false)).doesNotThrowAnyException();
  }

  private void rewrite(String layout, boolean unordered) {
    var table =
        new Table(
            "t",
            HandBuiltPlans.FIELDS,
            plans.layout(layout),
            1,
            2,
            List.of(),
            TableStatistics.empty(3));
    var write = plans.write(layout, "ak, aj, av", List.of(), plans.scan("t", "a", "scattered"));
    PlanChecker.checkRewrite(
        new JobPlan(new LinkedHashMap<>(), write), table.withUnordered(unordered));
  }
}
