package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.optimizer.OptimizerSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitsTest {
  private static final int SLICES = 3;
  private static final AdaptiveThresholds WHOLE = AdaptiveThresholds.of(256 << 20);
  private static final AdaptiveThresholds SMALL_SPLITS =
      new AdaptiveThresholds(
          250,
          WHOLE.replicatedBytes(),
          WHOLE.workerMemory(),
          WHOLE.maxExchangePeers(),
          WHOLE.replanning());
  private static PlanRunnerFixture fixture;
  private final AtomicInteger mostTasks = new AtomicInteger();

  /**
   * Table {@code b} has repeated keys, keys that {@code a} lacks, and so many NULLs that some
   * bounds are NULL.
   */
  @BeforeAll
  static void load(@TempDir Path folder) throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, SLICES, 1);
    fixture.settings = OptimizerSettings.DEFAULT.withBroadcast(false);
    String create =
        "CREATE TABLE %s PARTITIONED BY HASH (k) SORTED BY (%s) AS SELECT %s AS k, i %% 7 AS v FROM generate_series(1, 30000) g(i)";
    fixture.run(create.formatted("a", "k", "nullif(i, 5)"));
    fixture.run(create.formatted("b", "k, v", "CASE WHEN i % 4 > 0 THEN 25000 + i / 3 END"));
    fixture.run(create.formatted("texts", "k", "'key' || i / 2"));
    fixture.run(create.formatted("by_v", "v", "i / 2"));
  }

  @AfterAll
  static void close() {
    fixture.close();
  }

  private List<String> run(String sql, AdaptiveThresholds limits) throws InterruptedException {
    Map<Integer, Integer> tasks = new ConcurrentHashMap<>();
    fixture.limits = limits;
    fixture.interceptor =
        (stage, sent, send) -> {
          mostTasks.accumulateAndGet(tasks.merge(stage.id(), sent.size(), Integer::sum), Math::max);
          return send.get();
        };
    return fixture.run(sql).rows().stream().sorted().toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM a JOIN b USING (k)",
        "SELECT * FROM a FULL JOIN b ON a.k = b.k",
        "SELECT * FROM b WHERE NOT EXISTS (SELECT 1 FROM a WHERE a.k = b.k)",
        "SELECT k, count(*) FROM b GROUP BY k",
        "SELECT k, sum(v) FROM texts GROUP BY k",
        "SELECT k, rank() OVER (PARTITION BY k ORDER BY v) FROM b",
        "SELECT a.k, b.v FROM a JOIN b ON a.k + 1 = b.k"
      })
  void splitsGiveTheRowsOfWholeTasks(String sql) throws InterruptedException {
    assertThat(run(sql, SMALL_SPLITS)).isEqualTo(run(sql, WHOLE));
    assertThat(mostTasks).hasValueGreaterThanOrEqualTo(2 * SLICES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT k, sum(v) FROM by_v GROUP BY k", "SELECT * FROM a JOIN by_v USING (k)"})
  void rowsThatMustMeetAreNotSplitByAnotherKey(String sql) throws InterruptedException {
    assertThat(run(sql, SMALL_SPLITS)).isEqualTo(run(sql, WHOLE));
    assertThat(mostTasks).hasValue(SLICES);
  }

  @Test
  void receiversThatSortAreSplitUntilTheirRowsFitMemory() throws InterruptedException {
    var tooFewRowsToSplit =
        new AdaptiveThresholds(
            5000,
            WHOLE.replicatedBytes(),
            WHOLE.workerMemory(),
            WHOLE.maxExchangePeers(),
            WHOLE.replanning());
    run("CREATE TABLE wide AS SELECT k, repeat(v::text, 6000) AS t FROM a", WHOLE);
    run(
        "CREATE TABLE ranked AS SELECT t, rank() OVER (PARTITION BY k / 2 ORDER BY k) FROM wide",
        tooFewRowsToSplit);

    assertThat(mostTasks).hasValueGreaterThanOrEqualTo(2 * SLICES);
  }

  @Test
  void aLongWriteIsCutIntoAFewFilesHoweverLittleItWrites() throws InterruptedException {
    var longTasks =
        new AdaptiveThresholds(
            25,
            WHOLE.replicatedBytes(),
            WHOLE.workerMemory(),
            WHOLE.maxExchangePeers(),
            WHOLE.replanning());
    String query = "SELECT k FROM a JOIN b USING (k) WHERE a.v = 1";
    run("CREATE TABLE slow AS " + query, longTasks);

    assertThat(mostTasks).hasValueBetween(4 * SLICES, 8 * SLICES);
    assertThat(run("SELECT k FROM slow", WHOLE)).isEqualTo(run(query, WHOLE));
  }

  @Test
  void heavyRowsAreCutSoonerThanLightOnes() throws InterruptedException {
    var fewerThanFourSplitsOfRows =
        new AdaptiveThresholds(
            1000,
            WHOLE.replicatedBytes(),
            WHOLE.workerMemory(),
            WHOLE.maxExchangePeers(),
            WHOLE.replanning());
    run("SELECT sum(v) FROM a", fewerThanFourSplitsOfRows);
    assertThat(mostTasks).hasValue(SLICES);

    run(
        "SELECT sum(%sv%s) FROM a".formatted("abs(k - ".repeat(30), ")".repeat(30)),
        fewerThanFourSplitsOfRows);
    assertThat(mostTasks).hasValueGreaterThanOrEqualTo(5 * SLICES);
  }

  @Test
  void aSmallOutputGetsNoMoreFiles() throws InterruptedException {
    run("CREATE TABLE few AS SELECT k FROM a JOIN b USING (k) WHERE a.v = 1", SMALL_SPLITS);
    assertThat(mostTasks).hasValue(SLICES);
  }
}
