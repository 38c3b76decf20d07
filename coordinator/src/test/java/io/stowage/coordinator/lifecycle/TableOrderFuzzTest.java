package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A statement that adds no row and names no layout keeps the order of a table that was made with
 * ORDER BY. {@code -Dseeds=200} runs more seeds.
 */
final class TableOrderFuzzTest extends InMemoryClusterTestBase {
  private static final String HIDDEN = "i * 7919 % 1000003";

  /** Each has a layout, and an ORDER BY without ties. */
  private static final List<List<String>> TABLES =
      List.of(
          List.of("", HIDDEN + " DESC"),
          List.of("", "day, " + HIDDEN),
          List.of("", "day DESC, code"),
          List.of("PARTITIONED BY RANGE (day, code) PARTITIONS 4", "day, code"),
          List.of("PARTITIONED BY RANGE (code) PARTITIONS 3", "code"),
          List.of("UNPARTITIONED PARTITIONS 1", "day, code"),
          List.of("REPLICATED", "code DESC"));

  private static final List<String> CHANGES =
      List.of(
          "ALTER TABLE t ALTER id TYPE bigint",
          "ALTER TABLE t ALTER id TYPE numeric(12, 0)",
          "ALTER TABLE t ALTER day TYPE bigint",
          "ALTER TABLE t ALTER day TYPE text",
          "ALTER TABLE t ALTER day TYPE int USING day::int / 7",
          "ALTER TABLE t ALTER code TYPE numeric USING -(code::numeric)",
          "ALTER TABLE t ADD token uuid UNIQUE DEFAULT gen_random_uuid()",
          "ALTER TABLE t DROP COLUMN note, ALTER id TYPE int",
          "CREATE UNIQUE INDEX ON t (id, day)",
          "ALTER TABLE t SPLIT PARTITION 0",
          "ALTER TABLE t SPLIT LARGE PARTITIONS TARGET 500 ROWS",
          "ALTER TABLE t REGROUP SLICES 2",
          "DELETE FROM t WHERE id % 3 = 0",
          "ALTER TABLE t COMPACT");

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", TABLES.size()));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theOrderLasts(long seed) {
    Random random = new Random(seed * 7919);
    List<String> table = TABLES.get((int) (seed % TABLES.size()));
    List<String> done = new ArrayList<>(table);
    client.run(
        """
        CREATE TABLE t %s AS SELECT i::int AS id, (i * 31 %% 40)::int AS day, %s + 1 AS code, md5(i::text) AS note
        FROM generate_series(1, %d) g(i) ORDER BY %s;
        ALTER TABLE t ADD PRIMARY KEY (id), ADD UNIQUE (code)"""
            .formatted(
                table.getFirst(),
                "i * 4931 % 999983",
                seed % 5 == 0 ? 70_000 : 3_000,
                table.getLast()));
    List<Integer> expected = new ArrayList<>(ids());
    List<String> changes = new ArrayList<>(CHANGES);
    Collections.shuffle(changes, random);
    changes.add(random.nextInt(changes.size()), "ALTER TABLE t ALTER id TYPE numeric");
    for (String change : changes) {
      var layout = cluster.manifest("t").table().layout();
      if ((change.matches(".*(LARGE|REGROUP).*") && layout.ranges().isEmpty())
          || (change.endsWith("day TYPE bigint")
              && cluster.manifest("t").table().fields().get(1).type().isText())
          || (change.contains("SPLIT") && table.getFirst().equals("REPLICATED"))) {
        continue;
      }
      String planner = "SET planner = " + (random.nextInt(4) == 0 ? "naive" : "aware");
      done.add(planner + "; " + change);
      client.run(done.getLast());
      client.run("RESET planner");
      expected.removeIf(id -> change.startsWith("DELETE") && id % 3 == 0);
      assertThat(ids().equals(expected)).as("the order after %s", done).isTrue();
    }
  }

  /** As may any sorted table of an earlier version, which is taken to have an order. */
  @ParameterizedTest
  @ValueSource(strings = {"PARTITIONED BY RANGE (k) PARTITIONS 3", "UNPARTITIONED PARTITIONS 1"})
  void aTableThatHasGainedRowsCanStillBeRewritten(String layout) {
    String rows = "SELECT i AS id, i %% 50 AS k FROM generate_series(%d, %d) g(i)";
    client.run("CREATE TABLE t %s AS %s ORDER BY k".formatted(layout, rows.formatted(1, 2000)));
    client.run("INSERT INTO t " + rows.formatted(2001, 3000));
    client.run("ALTER TABLE t SPLIT PARTITION 0; ALTER TABLE t ALTER k TYPE numeric");

    assertThat(cluster.manifest("t").table().layout().ranges()).isPresent();
    assertThat(ids()).hasSize(3000).doesNotHaveDuplicates();
  }

  private List<Integer> ids() {
    return client.run("SELECT id FROM t").lines().map(Integer::valueOf).toList();
  }
}
