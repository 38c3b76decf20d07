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
import java.util.function.IntFunction;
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

  /** The invariant: an exchange of few bytes makes far fewer calls than there are pairs. */
  @Test
  void callsFollowTheBytesAndRelaysMeetNoFurtherWorker() {
    for (int workers = 2; workers <= 600; workers++) {
      for (int pairBits = 0; pairBits <= 14; pairBits++) {
        requireFewCalls(workers, (1L << pairBits) / 2);
      }
    }
  }

  private static void requireFewCalls(int workers, long pairBytes) {
    var fleet = new PlanningFleet(2 * workers, 1);
    Optional<ExchangeRelayPlan> relays =
        relaysBetween(workers, pairBytes * workers, fleet::worker, LARGE_WORKERS, fleet);

    long calls =
        relays
            .map(plan -> plan.readBy().stream().mapToLong(List::size).sum() * 2)
            .orElse((long) workers * workers);
    // Passing on 8 KB costs half a call. Up to 60 workers, relays then save less than a stage
    // costs.
    boolean mayGoDirectly = pairBytes == 8 << 10 && workers <= 60 && relays.isEmpty();
    if (!mayGoDirectly) {
      assertThat((double) calls)
          .as("%d workers, %d bytes", workers, pairBytes)
          .isLessThan(1000 + 2.5 * workers * Math.sqrt(workers));
    }
    relays.ifPresent(
        plan -> {
          for (int receiver = 0; receiver < workers; receiver++) {
            for (int relay : plan.readBy().get(receiver)) {
              assertThat(plan.assignments().get(relay).preferred().getFirst())
                  .isLessThan(fleet.worker(workers));
            }
          }
        });
  }

  @Test
  void anExchangeOfManyBytesCrossesTheNetworkOnceAndSoDoesOneOfFewOnFullLinks() {
    var fleet = new PlanningFleet(40, 1);
    assertThat(relaysBetween(40, 40 << 15, fleet::worker, LARGE_WORKERS, fleet)).isEmpty();
    assertThat(relaysBetween(40, 40 << 12, fleet::worker, LARGE_WORKERS, fleet)).isPresent();
    fleet.hasFullLinks = true;
    assertThat(relaysBetween(40, 40 << 12, fleet::worker, LARGE_WORKERS, fleet)).isEmpty();
  }

  @Test
  void aLaggingWorkerIsNoRelay() {
    var fleet = new PlanningFleet(400, 1);
    IntStream.range(0, 200).forEach(i -> fleet.lagging.add(fleet.worker(2 * i)));

    assertThat(
            relaysBetween(400, 400, fleet::worker, LARGE_WORKERS, fleet)
                .orElseThrow()
                .assignments())
        .noneMatch(relay -> fleet.lagging.contains(relay.preferred().getFirst()));
  }

  private static Optional<ExchangeRelayPlan> relaysBetween(int tasks) {
    return relaysBetween(tasks, LARGE_WORKERS);
  }

  /** For so many senders and as many receivers, on three workers. */
  private static Optional<ExchangeRelayPlan> relaysBetween(
      int tasks, ExchangeRelayPlan.Limits limits) {
    var fleet = new PlanningFleet(3, 1);
    return relaysBetween(tasks, 32, fleet::worker, limits, fleet);
  }

  private static Optional<ExchangeRelayPlan> relaysBetween(
      int tasks,
      long bytesOfEach,
      IntFunction<WorkerId> workerOf,
      ExchangeRelayPlan.Limits limits,
      PlanningFleet fleet) {
    JobFootprint footprint = fleet.footprint(1, tasks);
    IntStream.range(0, tasks).mapToObj(workerOf).forEach(footprint::markUsed);
    Scheme cuts = Scheme.hash(List.of(DataType.BIGINT), tasks);
    return ExchangeRelayPlan.of(
        node(
            new Exchange(new ExchangeKind.Repartition(cuts, List.of(KEY))),
            node(MaterializedScan.whole(0, List.of(KEY)))),
        IntStream.range(0, tasks)
            .mapToObj(
                i ->
                    new TaskOutput(
                        i, workerOf.apply(i), RoutingInterval.ALL, new DataSize(2, bytesOfEach)))
            .toList(),
        IntStream.range(0, tasks)
            .mapToObj(
                i -> new TaskAssignment(Optional.of(cuts), i, Map.of(), List.of(workerOf.apply(i))))
            .toList(),
        limits,
        _ -> true,
        new TaskPlacement(fleet.topology(), footprint));
  }

  private static PhysicalPlan node(PhysicalOperator operator, PhysicalPlan... inputs) {
    var any = new DeliveredProperties(Distribution.SCATTERED, List.of());
    return new PhysicalPlan(operator, List.of(inputs), any, DataSize.ZERO);
  }
}
