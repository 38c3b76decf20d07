package io.stowage.coordinator.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.progress.PlanProgress;
import io.stowage.coordinator.progress.PlanReport;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Values;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataSize;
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
  private static final PlanReport PLAN =
      new PlanProgress(
              new JobPlan(
                  new LinkedHashMap<>(),
                  new PhysicalPlan(
                      new Values(List.of(), List.of()),
                      List.of(),
                      new DeliveredProperties(new Distribution.Single(), List.of()),
                      DataSize.ZERO)),
              TableLookup.of(List.of()),
              _ -> {})
          .report();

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
