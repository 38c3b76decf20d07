package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker's own blocks are packed, and those of others encoded, so more workers mix the two. */
final class BucketedExchangeTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aGroupIsWholeWhenItsRowsAreReadBucketByBucket(int workers) throws InterruptedException {
    String groups =
        "SELECT nullif(i % 100000, 7) k, (i % 100000 % 3)::text t, count(*) n, sum(i) s FROM generate_series(1, 600000) g(i) GROUP BY 1, 2";
    try (var fixture = new PlanRunnerFixture(folder, workers, 3)) {
      assertThat(
              fixture
                  .run(
                      "SELECT count(*) || ' ' || min(n) || ' ' || sum(s) FROM (%s) x"
                          .formatted(groups))
                  .rows())
          .containsExactly("100000 6 180000300000");
    }
  }
}
