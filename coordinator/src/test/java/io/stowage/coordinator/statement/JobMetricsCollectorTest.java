package io.stowage.coordinator.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.request.CatalogRequest;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class JobMetricsCollectorTest {
  private final AtomicLong nanos = new AtomicLong();
  private final Catalog electing =
      new Catalog() {
        @Override
        public <R> R call(CatalogRequest<R> request) {
          nanos.addAndGet(Duration.ofSeconds(10).toNanos());
          return new InMemoryCatalog(Clock.systemUTC()).call(request);
        }
      };

  @Test
  void parsingCountsAsPlanningAndTakesNothingFromRunning() {
    JobMetricsCollector metrics = new JobMetricsCollector(nanos::get, Duration.ofMillis(30));
    metrics.admitted();
    nanos.addAndGet(Duration.ofMillis(100).toNanos());

    assertThat(metrics.total().planningMs()).isEqualTo(30);
    assertThat(metrics.total().runningMs()).isEqualTo(100);
  }

  @Test
  void aWaitForTheCatalogCountsAsRunningAndNotAsPlanning() {
    JobMetricsCollector metrics = new JobMetricsCollector(nanos::get, Duration.ZERO);
    metrics.admitted();
    metrics.planning(
        () -> {
          nanos.addAndGet(Duration.ofMillis(7).toNanos());
          return metrics.excludedFromPlanningTime(electing).topology();
        });

    assertThat(metrics.total().planningMs()).isEqualTo(7);
    assertThat(metrics.total().runningMs()).isEqualTo(10_000);
  }

  @Test
  void aFaultInAdviceIsReportedAndFailsNoJob() {
    JobMetricsCollector metrics = new JobMetricsCollector(nanos::get, Duration.ZERO);
    metrics.recordLayoutUsage(
        () -> {
          throw new IllegalStateException("planted");
        });
    assertThat(metrics.total().fallback().orElseThrow()).contains("planted");
    assertThat(metrics.total().retries()).isZero();
  }
}
