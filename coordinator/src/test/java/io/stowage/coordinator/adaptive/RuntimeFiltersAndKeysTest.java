package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What writers and joins learn from the rows that they see, and the work that it saves. */
final class RuntimeFiltersAndKeysTest {
  private static final long EVENTS = 1_200_000;

  @TempDir Path folder;
  private PlanRunnerFixture fixture;

  @BeforeEach
  void load() throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, 2, 1);
    fixture.run(
        "CREATE TABLE orders PARTITIONED BY HASH (id) SORTED BY (id, day) AS SELECT i + 0 * i AS id, i / 1000 AS day FROM generate_series(0, 399999) g(i)");
    fixture.run(
        "CREATE TABLE events PARTITIONED BY HASH (id) SORTED BY (id, step) AS SELECT i / 3 AS id, i %% 3 AS step FROM generate_series(0, %d) g(i)"
            .formatted(EVENTS - 1));
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void writersFindTheSortKeysThatTellRowsApart() throws InterruptedException {
    fixture.run(
        "CREATE TABLE tied PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT id FROM events");
    fixture.run(
        "CREATE TABLE crosswise PARTITIONED BY RANGE (step) BOUNDS (1, 2) SORTED BY (id) AS SELECT 2 * id AS id, step FROM events");

    assertThat(keysOf("orders")).containsExactly(List.of(0));
    assertThat(keysOf("events")).containsExactly(List.of(0, 1));
    assertThat(keysOf("tied")).isEmpty();
    assertThat(keysOf("crosswise")).containsExactly(List.of(1, 0));
  }

  @Test
  void aJoinSkipsThePagesThatTheOtherInputHasNoKeysFor() throws InterruptedException {
    for (String days : List.of("day IN (5, 395)", "day >= 250")) {
      PlanRunnerFixture.FinishedJob finished =
          fixture.run(
              "SELECT sum(e.step), count(*) FROM orders o JOIN events e ON e.id = o.id WHERE "
                  + days);
      long orders = days.contains("IN") ? 2000 : 150_000;

      assertThat(finished.rows()).containsExactly(3 * orders + " " + 3 * orders);
      assertThat(finished.executed().metrics().counters().scannedRows()).isLessThan(EVENTS * 2 / 3);
    }
  }

  /** A group that lost its first or last row would have another count, and divide by zero. */
  @Test
  void aFilterBelowAnAggregateDropsWholeGroups() throws InterruptedException {
    PlanRunnerFixture.FinishedJob finished =
        fixture.run(
            """
            SELECT count(*), sum(n) FROM orders o
            LEFT JOIN (SELECT id, 2 / ((count(*) - 1) * (count(*) - 2)) AS n FROM events GROUP BY id) e ON e.id = o.id
            WHERE o.day % 8 < 7 AND o.day >= 360
            """);

    assertThat(finished.rows()).containsExactly("35000 35000");
    assertThat(finished.executed().metrics().counters().scannedRows()).isLessThan(EVENTS / 2);
  }

  @Test
  void rowsBeyondTheOtherTablesKeysDoNotMoveUnlessTheyAreReturnedAnyway()
      throws InterruptedException {
    fixture.run("CREATE TABLE recent AS SELECT id, day FROM orders WHERE day >= 360");
    fixture.run("CREATE TABLE notes UNPARTITIONED PARTITIONS 2 AS SELECT id, step FROM events");
    PlanRunnerFixture.FinishedJob left =
        fixture.run("SELECT count(*), sum(step) FROM recent r LEFT JOIN notes n ON n.id = r.id");
    PlanRunnerFixture.FinishedJob full =
        fixture.run("SELECT count(*), sum(step) FROM recent r FULL JOIN notes n ON n.id = r.id");

    assertThat(left.rows()).containsExactly("120000 120000");
    assertThat(full.rows()).containsExactly(EVENTS + " " + EVENTS);
    assertThat(left.shuffled()).isLessThan(full.shuffled() / 9);
  }

  @Test
  void keyRangesReachTheInputsOfAUnionAndNullKeysDoNotMove() throws InterruptedException {
    fixture.run("CREATE TABLE recent AS SELECT id, day FROM orders WHERE day >= 360");
    fixture.run("CREATE TABLE notes UNPARTITIONED PARTITIONS 2 AS SELECT id, step FROM events");
    fixture.run(
        "CREATE TABLE sparse UNPARTITIONED PARTITIONS 2 AS SELECT CASE WHEN step = 0 THEN id END AS id, step FROM events");
    String union =
        "SELECT count(*), sum(step * day) FROM recent r %s JOIN (TABLE notes UNION ALL TABLE notes) n ON n.id = r.id";
    String nulls = "SELECT count(*), sum(step * day) FROM orders o %s JOIN sparse n ON n.id = o.id";

    assertThat(fixture.run(union.formatted("LEFT")).shuffled())
        .isLessThan(fixture.run(union.formatted("FULL")).shuffled() / 9);
    assertThat(fixture.run(nulls.formatted("LEFT")).shuffled())
        .isLessThan(fixture.run(nulls.formatted("FULL")).shuffled() * 2 / 3);
  }

  private List<List<Integer>> keysOf(String table) {
    return Objects.requireNonNull(fixture.manifests.get(table)).table().uniqueKeys();
  }
}
