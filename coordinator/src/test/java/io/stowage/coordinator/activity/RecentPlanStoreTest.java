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
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  private final RecentPlanStore store = new RecentPlanStore(10_000);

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
}
