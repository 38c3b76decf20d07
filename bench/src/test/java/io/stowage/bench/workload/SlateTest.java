package io.stowage.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.freight.Freight;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SlateTest {
  private static final Workload FREIGHT = new Freight(1, 1);

  @Test
  void aWholeNightNeedsNoPreparation() {
    Slate slate = Slate.of(FREIGHT, _ -> true, "j", 60, 3);

    assertThat(slate.timed()).isEqualTo(FREIGHT.jobs("j", 60, 3));
    assertThat(slate.preparation()).isEmpty();
  }

  @Test
  void inputsThatAreNotWantedRunBeforehandWithTheirOwn() {
    Set<String> wanted = Set.of("shipment_loads", "revenue_leaks");

    Slate slate = Slate.of(FREIGHT, job -> wanted.contains(job.template()), "j", 2, 3);

    assertThat(slate.preparation())
        .extracting(Job::name)
        .containsExactly("j0_shipment_loads", "j0_rated_shipments");
    assertThat(slate.timed())
        .allMatch(job -> job.inputs().isEmpty())
        .extracting(Job::name)
        .containsExactly("j0_shipment_loads", "j0_revenue_leaks");
  }

  @Test
  void dealsAsManyRoundsAsARareTemplateTakes() {
    assertThat(Slate.of(FREIGHT, job -> job.template().equals("visits"), "j", 9, 3).timed())
        .hasSize(9);
    assertThat(Slate.of(FREIGHT, _ -> false, "j", 9, 3).timed()).isEmpty();
  }
}
