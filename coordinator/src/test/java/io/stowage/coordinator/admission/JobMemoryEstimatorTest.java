package io.stowage.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.DataSize;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobMemoryEstimatorTest {
  private static final PhysicalOperator SORT = new Sort(List.of(), 0);

  private static PhysicalPlan node(
      PhysicalOperator operator, Distribution spread, long bytes, PhysicalPlan... inputs) {
    return new PhysicalPlan(
        operator, List.of(inputs), DeliveredProperties.unordered(spread), new DataSize(1, bytes));
  }

  private static PhysicalPlan over(PhysicalPlan input, PhysicalOperator operator) {
    return node(operator, input.distribution(), input.estimate().bytes(), input);
  }

  private static PhysicalPlan scan(long bytes) {
    return node(MaterializedScan.whole(0, List.of()), Distribution.SCATTERED, bytes);
  }

  private static long onFourWorkers(PhysicalPlan root) {
    return new JobMemoryEstimator(4).of(new JobPlan(new LinkedHashMap<>(), root));
  }

  @Test
  void rowsThatStreamWeighNothingAndThoseKeptAreSharedAmongTheWorkers() {
    assertThat(onFourWorkers(over(scan(400), new Sort(List.of(), 1)))).isZero();
    assertThat(onFourWorkers(over(scan(400), SORT))).isEqualTo(100);
  }

  @Test
  void gatheredRowsAreHeldWhereTheyWereMadeAndThenByOneWorkerOfTheFour() {
    PhysicalPlan gathered =
        node(new Exchange(new ExchangeKind.Gather()), Distribution.SINGLE, 400, scan(400));
    assertThat(onFourWorkers(over(gathered, SORT))).isEqualTo(100 + 400 / 4);
  }

  @Test
  void aWildEstimateDoesNotWrap() {
    PhysicalPlan huge = node(SORT, Distribution.REPLICATED, Long.MAX_VALUE, scan(1));
    assertThat(onFourWorkers(over(huge, SORT))).isEqualTo(Long.MAX_VALUE);
  }
}
