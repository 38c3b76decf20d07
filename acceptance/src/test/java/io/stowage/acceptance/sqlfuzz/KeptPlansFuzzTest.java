package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.optimizer.search.KeptSearchChoices;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * The same texts mean other things as a session changes, and must never get an earlier meaning's
 * plan.
 */
class KeptPlansFuzzTest {
  private static final int STEPS = Integer.getInteger("steps", 80);

  private static final List<String> CHANGES =
      List.of(
          "SET search_path = north, public",
          "SET search_path = south, public",
          "SET TimeZone = 'Asia/Tokyo'",
          "SET TimeZone = 'America/Lima'",
          "CREATE OR REPLACE VIEW public.wanted AS SELECT id, depot FROM north.trips WHERE depot = #",
          "CREATE OR REPLACE VIEW public.wanted AS SELECT id, depot FROM south.trips WHERE depot = #");

  private static final List<String> QUERIES =
      List.of(
          "SELECT at::date, count(*) FROM trips t JOIN wanted w USING (id) WHERE t.id > # GROUP BY 1",
          "SELECT a.depot, max(b.at) FROM trips a JOIN trips b ON a.depot = b.id WHERE a.id = # GROUP BY 1",
          "SELECT id FROM trips WHERE at < '2024-01-03 0#:00' EXCEPT SELECT id FROM wanted",
          "SELECT t.id, w.id FROM trips t ASOF JOIN wanted w ON w.id < t.id WHERE t.depot = #");

  @Test
  void keptChoicesGiveThePlansAndRowsOfAFreshSearch() {
    long followedBefore = KeptSearchChoices.SHARED.followed();
    List<String> kept = history(() -> {});
    assertThat(KeptSearchChoices.SHARED.followed()).isGreaterThan(followedBefore + 3 * STEPS / 2);
    assertThat(kept).containsExactlyElementsOf(history(KeptSearchChoices.SHARED::clear));
  }

  private static List<String> history(Runnable beforeEachStatement) {
    Random random = new Random(Long.getLong("seed", 1));
    Function<List<String>, String> any =
        texts ->
            texts.get(random.nextInt(texts.size())).replace("#", String.valueOf(random.nextInt(7)));
    List<String> statements = new ArrayList<>(List.of("CREATE TABLE first_job AS SELECT 1"));
    for (String schema : List.of("north", "south")) {
      statements.add("CREATE SCHEMA " + schema);
      statements.add(
          """
          CREATE TABLE %s.trips PARTITIONED BY HASH (id) AS
          SELECT i AS id, i * %d %% 7 AS depot, TIMESTAMPTZ '2024-01-01 00:00+00' + i * INTERVAL '1 hour' AS at
          FROM generate_series(0, 199) g(i)"""
              .formatted(schema, statements.size()));
    }
    Collections.addAll(statements, CHANGES.getFirst(), any.apply(List.of(CHANGES.getLast())));
    for (int step = 0; step < STEPS; step++) {
      String query = any.apply(QUERIES);
      Collections.addAll(statements, any.apply(CHANGES), "EXPLAIN " + query, query);
    }
    List<String> history = new ArrayList<>();
    try (InProcessCluster cluster = new InProcessCluster(3)) {
      for (String sql : statements) {
        beforeEachStatement.run();
        QueryAnswer answer = cluster.run(sql).answer();
        assertThat(answer).as(sql).isInstanceOf(QueryAnswer.Rows.class);
        history.add(sql + " gives " + ((QueryAnswer.Rows) answer).sorted().rows());
      }
    }
    return history;
  }
}
