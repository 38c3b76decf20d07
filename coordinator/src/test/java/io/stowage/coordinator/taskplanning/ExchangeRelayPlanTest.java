package io.stowage.coordinator.taskplanning;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Column;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ExchangeRelayPlanTest {
  private static final Column KEY = new Column(1, "k", DataType.BIGINT);
  private static final ExchangeRelayPlan.Limits LARGE_WORKERS =
      ExchangeRelayPlan.Limits.of(64, 1 << 29);

  @Test
  void aFewWorkersNeedNoRelaysForHundredsOfTasks() {
    assertThat(relaysBetween(300)).isEmpty();
  }

  @Test
  void thousandsOfTasksDoNotEachAskAllTheOthers() {
    assertThat(relaysBetween(4000))
        .hasValueSatisfying(
            relays -> {
              assertThat(relays.assignments()).hasSizeLessThan(10);
              assertThat(relays.readBy()).hasSize(4000).allMatch(own -> own.size() < 10);
            });
  }

  @Test
  void smallWorkersAndManyExchangesAtOnceNeedRelaysSooner() {
    assertThat(relaysBetween(300, ExchangeRelayPlan.Limits.of(64, 50 << 20))).isPresent();
    assertThat(relaysBetween(300, LARGE_WORKERS.sharedBy(8))).isPresent();
    assertThat(relaysBetween(30, LARGE_WORKERS.sharedBy(1000))).isEmpty();
  }

  private static Optional<ExchangeRelayPlan> relaysBetween(int tasks) {
    return relaysBetween(tasks, LARGE_WORKERS);
  }

  /** For so many senders and as many receivers, on three workers. */
  private static Optional<ExchangeRelayPlan> relaysBetween(
      int tasks, ExchangeRelayPlan.Limits limits) {
    Scheme cuts = Scheme.hash(List.of(DataType.BIGINT), tasks);
    return ExchangeRelayPlan.of(
        node(
            new Exchange(new ExchangeKind.Repartition(cuts, List.of(KEY))),
            node(MaterializedScan.whole(0, List.of(KEY)))),
        IntStream.range(0, tasks)
            .mapToObj(i -> new TaskOutput(i, workerOf(i), RoutingInterval.ALL, new DataSize(2, 32)))
            .toList(),
        IntStream.range(0, tasks)
            .mapToObj(i -> new TaskAssignment(Optional.of(cuts), i, Map.of(), List.of(workerOf(i))))
            .toList(),
        limits,
        _ -> true,
        TaskPlacementTest.homesOf("a0", "a1", "a2"));
  }

  private static WorkerId workerOf(int task) {
    return new WorkerId("a" + task % 3);
  }

  private static PhysicalPlan node(PhysicalOperator operator, PhysicalPlan... inputs) {
    var any = new DeliveredProperties(Distribution.SCATTERED, List.of());
    return new PhysicalPlan(operator, List.of(inputs), any, DataSize.ZERO);
  }
}
