package io.stowage.coordinator.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.progress.PlanProgress;
import io.stowage.coordinator.progress.PlanReport;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Values;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecentPlanStoreTest {
  private static final PlanReport PLAN = reportOf(new Values(List.of(), List.of()));

  private static PhysicalPlan node(PhysicalOperator operator, PhysicalPlan... inputs) {
    return new PhysicalPlan(
        operator,
        List.of(inputs),
        new DeliveredProperties(new Distribution.Single(), List.of()),
        DataSize.ZERO);
  }

  private static PlanReport reportOf(PhysicalOperator root, PhysicalPlan... inputs) {
    return new PlanProgress(
            new JobPlan(new LinkedHashMap<>(), node(root, inputs)),
            TableLookup.of(List.of()),
            _ -> {})
        .report();
  }

  private final RecentPlanStore store = new RecentPlanStore(10_000, Optional.empty());

  @Test
  void theOldestPlansMakeRoomForNewOnes() {
    for (long job = 1; job <= 1000; job++) {
      store.add(job, PLAN);
      store.compressPending(() -> true);
    }

    assertThat(store.jobs()).hasSizeBetween(10, 100).endsWith(1000L);
    assertThat(store.json(1000)).hasValue(PLAN.json());
    assertThat(store.json(1)).isEmpty();
  }

  @Test
  void plansThatThereIsNoTimeToCompressDoNotPileUp() {
    for (long job = 1; job <= 1000; job++) {
      store.add(job, PLAN);
      store.compressPending(() -> false);
    }

    assertThat(store.jobs()).hasSize(64);
    assertThat(store.json(1000)).hasValue(PLAN.json());
  }

  @Test
  void constantsStayOffTheDiskSinceTheyMayComeFromRows(@TempDir Path folder) {
    Column k = new Column(1, "k", DataType.BIGINT);
    var first = new RecentPlanStore(10_000, Optional.of(new PlanArchive(folder)));
    first.add(
        1,
        reportOf(
            new Filter(FunctionCall.predicate(ScalarFunction.LESS, k, Literal.bigint(987654))),
            node(new GenerateSeries(k, 456789, 1, 5))));
    first.compressPending(() -> true);

    assertThat(first.json(1).orElseThrow()).contains("k < 987654", "from 456789");
    var restarted = new RecentPlanStore(10_000, Optional.of(new PlanArchive(folder)));
    assertThat(restarted.json(1).orElseThrow())
        .contains("k < ?")
        .doesNotContain("987654", "456789");
  }

  @Test
  void plansOutlastARestartWithATornFileUntilTheirJobsAreForgotten(@TempDir Path folder)
      throws IOException {
    Supplier<RecentPlanStore> start =
        () -> new RecentPlanStore(0, Optional.of(new PlanArchive(folder)));
    RecentPlanStore first = start.get();
    LongStream.of(1, 1000, 1001).forEach(job -> first.add(job, PLAN));
    first.compressPending(() -> true);
    try (var files = Files.newDirectoryStream(folder, "768-*")) {
      Path file = files.iterator().next();
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 9));
    }
    RecentPlanStore second = start.get();
    second.add(1002, PLAN);
    second.compressPending(() -> true);
    assertThat(second.json(1)).hasValue(PLAN.json());
    second.archive().orElseThrow().keepFrom(1000);

    RecentPlanStore third = start.get();
    assertThat(LongStream.of(1, 1000, 1001, 1002).filter(job -> third.json(job).isPresent()))
        .containsExactly(1000L, 1002L);
  }
}
