package io.stowage.coordinator.adaptive;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The coordinator keeps every task of a job, so their number must not grow with its statement. */
final class TasksOfOneJobTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "count(*) | SELECT (%s)                 | ), (",
        "i        | SELECT count(*) FROM (%s) u | ' UNION ALL '"
      })
  void eightyLongScansShareTheTasksOfOneJob(
      String column, String query, String separator, @TempDir Path folder) {
    String scans =
        IntStream.range(0, 80)
            .mapToObj(
                n ->
                    "SELECT %s FROM generate_series(%d, 1000000000000) i WHERE md5(i::text) < '1'"
                        .formatted(column, n))
            .collect(joining(separator));
    try (var fixture = new PlanRunnerFixture(folder, 3, 1)) {
      fixture.interceptor =
          (_, _, _) ->
              CompletableFuture.failedFuture(
                  new StowageException(SqlState.DIVISION_BY_ZERO, "planned"));

      assertThatThrownBy(() -> fixture.run(query.formatted(scans))).hasMessageContaining("planned");

      assertThat(
              fixture.lastAttempt.orElseThrow().stages().stream()
                  .mapToInt(it -> it.assignments().size())
                  .sum())
          .isBetween(10_000, 72_000);
    }
  }
}
