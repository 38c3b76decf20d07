package io.stowage.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.freight.FreightWorkload;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class BenchmarkJobListTest {
  private static final Workload FREIGHT = new FreightWorkload(1, 1);

  @Test
  void aWholeNightNeedsNoPreparation() {
    BenchmarkJobList jobList = BenchmarkJobList.of(FREIGHT, _ -> true, "j", 60, 3);

    assertThat(jobList.timed()).isEqualTo(FREIGHT.jobs("j", 60, 3));
    assertThat(jobList.preparation()).isEmpty();
  }

  @Test
  void inputsThatAreNotWantedRunBeforehandWithTheirOwn() {
    Set<String> wanted = Set.of("shipment_loads", "revenue_leaks");

    BenchmarkJobList jobList =
        BenchmarkJobList.of(FREIGHT, job -> wanted.contains(job.template()), "j", 2, 3);

    assertThat(jobList.preparation())
        .extracting(WorkloadJob::name)
        .containsExactly("j0_shipment_loads", "j0_rated_shipments");
    assertThat(jobList.timed())
        .allMatch(job -> job.inputs().isEmpty())
        .extracting(WorkloadJob::name)
        .containsExactly("j0_shipment_loads", "j0_revenue_leaks");
  }

  @Test
  void dealsAsManyRoundsAsARareTemplateTakes() {
    assertThat(
            BenchmarkJobList.of(FREIGHT, job -> job.template().equals("visits"), "j", 9, 3).timed())
        .hasSize(9);
    assertThat(BenchmarkJobList.of(FREIGHT, _ -> false, "j", 9, 3).timed()).isEmpty();
  }
}
