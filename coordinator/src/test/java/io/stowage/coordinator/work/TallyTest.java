package io.stowage.coordinator.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.request.Request;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class TallyTest {
  private final AtomicLong nanos = new AtomicLong();
  private final Catalog electing =
      new Catalog() {
        @Override
        public <R> R call(Request<R> request) {
          nanos.addAndGet(Duration.ofSeconds(10).toNanos());
          return new InMemoryCatalog(Clock.systemUTC()).call(request);
        }
      };

  @Test
  void parsingCountsAsPlanningAndTakesNothingFromRunning() {
    Tally tally = new Tally(nanos::get, Duration.ofMillis(30));
    tally.admitted();
    nanos.addAndGet(Duration.ofMillis(100).toNanos());

    assertThat(tally.figures().planningMs()).isEqualTo(30);
    assertThat(tally.figures().runningMs()).isEqualTo(100);
  }

  @Test
  void aWaitForTheCatalogCountsAsRunningAndNotAsPlanning() {
    Tally tally = new Tally(nanos::get, Duration.ZERO);
    tally.admitted();
    tally.planning(
        () -> {
          nanos.addAndGet(Duration.ofMillis(7).toNanos());
          return tally.offTheClock(electing).topology();
        });

    assertThat(tally.figures().planningMs()).isEqualTo(7);
    assertThat(tally.figures().runningMs()).isEqualTo(10_000);
  }
}
