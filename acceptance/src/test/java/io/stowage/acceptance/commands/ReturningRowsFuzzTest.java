package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.replay.MembersAgree;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes a table in all the ways that take rows away or bring them back: DELETE, mends, RESTORE
 * and CLONE, between appends and compactions. After each, a patched output, a second layout and a
 * stored join must have the rows of a model. {@code -DreturningRows=N} runs more seeds.
 */
@ExtendWith(MembersAgree.class)
final class ReturningRowsFuzzTest {
  private static final int ROWS = 200;

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  private final List<String> script = new ArrayList<>();
  @TempDir Path folder;

  private List<Integer> rows = IntStream.range(0, ROWS).boxed().toList();
  private int nextKey = ROWS;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("returningRows", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsDerivedFromATableHasItsRows(int seed) throws Exception {
    var random = new SplittableRandom(seed);
    execute("CREATE TABLE t PARTITIONED BY HASH (k) AS " + rowsBetween(0, ROWS));
    execute("CREATE TABLE u PARTITIONED BY HASH (v) AS SELECT generate_series(0, 6) AS v");
    execute("ALTER TABLE u ADD LAYOUT joined (v, t.k) JOIN t USING (v) PARTITIONED BY HASH (v)");
    check(random);
    for (int round = 0; round < 5; round++) {
      if (random.nextInt(3) > 0) {
        mendDeletion("night" + round, random);
      } else {
        deleteAndTakeBack(random);
      }
    }
    assertThat(cluster.column("SELECT id FROM system.jobs WHERE reused_rows > 0")).isNotEmpty();
  }

  /** Each correction deletes other rows, and often as many as the last. */
  private void mendDeletion(String night, SplittableRandom random) throws Exception {
    List<Integer> found = rows;
    int firstAppended = nextKey;
    for (int run = 0; run < 3; run++) {
      int from = random.nextInt(ROWS);
      int to = Math.min(ROWS, from + List.of(1, 1, 8, 30).get(random.nextInt(4)));
      String sql = "DELETE FROM t WHERE k >= %d AND k < %d".formatted(from, to);
      script.add("-- %s: %s".formatted(night, sql));
      Path file = Files.writeString(folder.resolve(night + ".sql"), sql);
      cluster.stowage("run", "--night", night, file).succeeded();
      List<Integer> left = new ArrayList<>(without(found, k -> k >= from && k < to));
      IntStream.range(firstAppended, nextKey).forEach(left::add);
      rows = left;
      check(random);
      changeOtherwise(random);
    }
  }

  private void deleteAndTakeBack(SplittableRandom random) throws SQLException {
    List<Integer> found = rows;
    String version =
        cluster.column("SELECT max(version) FROM system.table_history WHERE name = 't'").getFirst();
    int rest = random.nextInt(20);
    execute("DELETE FROM t WHERE k % 20 = " + rest);
    rows = without(found, k -> k % 20 == rest);
    check(random);
    changeOtherwise(random);
    execute(
        (random.nextBoolean()
                ? "ALTER TABLE t RESTORE FOR VERSION AS OF "
                : "CREATE OR REPLACE TABLE t CLONE t FOR VERSION AS OF ")
            + version);
    int other = random.nextInt(20);
    execute("DELETE FROM t WHERE k % 20 = " + other);
    rows = without(found, k -> k % 20 == other);
    check(random);
  }

  private void changeOtherwise(SplittableRandom random) throws SQLException {
    switch (random.nextInt(4)) {
      case 0 -> {
        execute("INSERT INTO t " + rowsBetween(nextKey, nextKey + 3));
        rows =
            IntStream.concat(rows.stream().mapToInt(k -> k), IntStream.range(nextKey, nextKey + 3))
                .boxed()
                .toList();
        nextKey += 3;
      }
      case 1 -> execute("ALTER TABLE t COMPACT MINOR");
      default -> {}
    }
  }

  /** What is derived is brought up to date only now and then, so that it spans several changes. */
  private void check(SplittableRandom random) throws SQLException {
    expect("SELECT k FROM t");
    expect(
        "SELECT k FROM (SELECT k, rank() OVER (PARTITION BY v ORDER BY k) AS n FROM t) x WHERE n > 0");
    expect("SELECT t.k FROM u JOIN t ON t.v = u.v");
    if (random.nextInt(4) > 0) {
      execute(
          "SET incremental = always; CREATE OR REPLACE TABLE totals AS SELECT k, count(*) AS n FROM t GROUP BY k");
      expect("SELECT k * n FROM totals");
    }
    if (random.nextBoolean()) {
      execute(
          cluster.column("SELECT name FROM system.layouts WHERE name = 'by_v'").isEmpty()
              ? "ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)"
              : "ALTER TABLE t REFRESH LAYOUT by_v");
      execute("ALTER TABLE u REFRESH LAYOUT joined");
    }
  }

  private void expect(String query) throws SQLException {
    assertThat(cluster.column(query))
        .as("%s, after%n%s", query, String.join(";\n", script))
        .isEqualTo(rows.stream().map(String::valueOf).sorted().toList());
  }

  private void execute(String sql) throws SQLException {
    script.add(sql);
    cluster.execute(sql);
  }

  private static List<Integer> without(List<Integer> all, Predicate<Integer> deleted) {
    return all.stream().filter(deleted.negate()).toList();
  }

  private static String rowsBetween(int from, int to) {
    return "SELECT k, k %% 7 AS v FROM generate_series(%d, %d) g (k)".formatted(from, to - 1);
  }
}
