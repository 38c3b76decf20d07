package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.adaptive.PlanRunnerFixture.FinishedJob;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinBounds;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.Sort;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Common ways to write a job, whose plain reading is quadratic, against the same job in other
 * words.
 */
class ScalingIdiomsTest {
  private PlanRunnerFixture fixture;

  @BeforeEach
  void createTables(@TempDir Path folder) throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, 2, 1);
    fixture.run(
        "CREATE TABLE parcels AS SELECT i AS id, nullif(i * 7 % 101, 5) AS day, nullif(i % 13, 4) AS depot, nullif(i * 31 % 997, 0) / 10.0 AS kg, (1000 + nullif(i * 43 % 899, 1))::text AS zip FROM generate_series(1, 3000) g(i)");
  }

  @AfterEach
  void close() {
    fixture.close();
  }

  @Test
  void anyOfAnArrayOfAQueryIsASemiJoin() throws InterruptedException {
    for (String source :
        List.of(
            "depot FROM parcels",
            "depot FROM parcels WHERE depot > 0",
            "depot FROM parcels WHERE id < 0")) {
      same(
          "SELECT id, day = ANY (ARRAY(SELECT %1$s)), day > ALL (ARRAY(SELECT %1$s)) FROM parcels WHERE id < 200"
              .formatted(source),
          "SELECT id, day = ANY (a), day > ALL (a) FROM parcels, (SELECT ARRAY(SELECT %s) AS a) s WHERE id < 200"
              .formatted(source));
    }
    assertThat(
            joinsOf(
                fixture.run(
                    "SELECT id FROM parcels WHERE day = ANY (ARRAY(SELECT depot FROM parcels))")))
        .allMatch(join -> !join.keys().isEmpty());
  }

  @Test
  void aListOfRowsKeepsTheLogicOfNulls() throws InterruptedException {
    String pairs = listed(60, k -> "(%d, %d)".formatted(k * 7 % 101, k % 9));
    for (String query :
        List.of(
            "SELECT id, (day, depot) IN (%s) FROM parcels",
            "SELECT id, (day, depot) NOT IN (%s) FROM parcels",
            "SELECT id FROM parcels WHERE (day, depot) IN (%s)",
            "SELECT id FROM parcels WHERE (day, depot) NOT IN (%s)")) {
      same(query.formatted(pairs), query.formatted("VALUES " + pairs));
    }
  }

  @Test
  void aLongCaseTakesItsFirstMatchAndComputesNoOtherBranch() throws InterruptedException {
    for (String subject : List.of("day", "kg", "zip::int - 1000", "day::float8", "day::text")) {
      String branches =
          listed(
                  80,
                  k ->
                      "WHEN %s IN ('%d'%s) THEN %s"
                          .formatted(
                              subject,
                              k % 70,
                              k % 3 == 0 ? ", '90'" : "",
                              k < 70 ? "id + " + k % 9 : "1 / (id - id)"))
              .replace(", WHEN", " WHEN");
      same(
          "SELECT id, CASE %s ELSE -id END FROM parcels".formatted(branches),
          "SELECT id, CASE WHEN id < 0 THEN 0 %s ELSE -id END FROM parcels".formatted(branches));
    }
  }

  @Test
  void aLaterRowIsSoughtAmongTheLatestOfEachKey() throws InterruptedException {
    for (String test : List.of("EXISTS", "NOT EXISTS")) {
      for (String bound : List.of("b.kg > a.kg", "a.zip >= b.zip", "b.day <= a.day - 99")) {
        String query =
            "SELECT id FROM parcels a WHERE %s (SELECT FROM parcels b WHERE b.depot = a.depot AND %s)";
        FinishedJob job =
            same(
                query.formatted(test, bound),
                query.formatted(test, bound + " AND a.id + b.id > 0"));
        assertThat(job.planned().nodes())
            .anyMatch(node -> node.operator() instanceof HashAggregate);
      }
    }
  }

  @Test
  void aJoinOnPrefixesSearches() throws InterruptedException {
    fixture.run(
        "CREATE TABLE zones AS SELECT i AS zone, left((1000 + i * 3)::text, i % 5) || (ARRAY['', '_', '%7', '\\1', chr(1114111), chr(1114110), ''])[1 + i % 7] AS prefix FROM generate_series(1, 299) g(i)");
    String query =
        "SELECT zone, count(id) FROM zones LEFT JOIN (SELECT id, left(zip, 2 + id %% 3) || repeat(chr(1114111), id %% 4) AS zip FROM parcels) p ON %s GROUP BY 1";
    for (String test :
        List.of(
            "zip LIKE prefix || '%'", "zip LIKE prefix ESCAPE ''", "starts_with(zip, prefix)")) {
      FinishedJob job =
          same(query.formatted(test), query.formatted("(%s)::int > 0".formatted(test)));
      assertThat(joinsOf(job))
          .anyMatch(
              join ->
                  JoinBounds.of(join.residual(), column -> column.name().equals("prefix"))
                      .filter(JoinBounds::areTwoSided)
                      .isPresent());
    }
  }

  @Test
  void aWidePivotGroupsByItsColumnFirst() throws InterruptedException {
    List<String> cells =
        List.of(
            "sum(CASE WHEN %s THEN kg END)",
            "sum(CASE WHEN %s THEN 1 ELSE 0 END)",
            "count(*) FILTER (WHERE %s)",
            "max(CASE WHEN %s THEN zip ELSE '1500' END)",
            "avg(id) FILTER (WHERE %s)",
            "count(CASE WHEN %s THEN kg ELSE 1 END)",
            "sum(CASE WHEN %s THEN id::bigint ELSE 0::bigint END)",
            "sum(CASE WHEN %s THEN kg ELSE 0 END)");
    for (String rest : List.of("GROUP BY depot", "GROUP BY day", "WHERE id < 0")) {
      String query = "SELECT count(*), sum(kg), %s FROM parcels " + rest;
      FinishedJob job =
          same(
              query.formatted(
                  listed(64, k -> cells.get(k % cells.size()).formatted("day = " + k * 2))),
              query.formatted(
                  listed(
                      64,
                      k ->
                          cells
                              .get(k % cells.size())
                              .formatted("day BETWEEN %1$d AND %1$d.5".formatted(k * 2)))));
      assertThat(job.planned().nodes())
          .anyMatch(
              node -> node.columns().stream().anyMatch(column -> column.name().equals("pivot")));
    }
  }

  @Test
  void soDoesOneWhoseCellsAllHaveAFilter() throws InterruptedException {
    for (String cell : List.of("sum(kg)", "count(*)", "avg(id)", "max(zip)", "bool_or(kg > 90)")) {
      assertThat(filteredPivot(cell).planned().nodes())
          .as(cell)
          .anyMatch(
              node -> node.columns().stream().anyMatch(column -> column.name().equals("pivot")));
    }
    for (String cell :
        List.of(
            "string_agg(zip, ',' ORDER BY id)",
            "array_agg(kg ORDER BY id)",
            "sum(100 / (day - 99))",
            "count(DISTINCT zip)",
            "stddev(id)")) {
      filteredPivot(cell);
    }
  }

  private FinishedJob filteredPivot(String cell) throws InterruptedException {
    String query = "SELECT depot, %s FROM parcels GROUP BY depot";
    return same(
        query.formatted(listed(30, k -> "%s FILTER (WHERE day = %d)".formatted(cell, k))),
        query.formatted(
            listed(30, k -> "%s FILTER (WHERE day BETWEEN %d AND %<d.5)".formatted(cell, k))));
  }

  @Test
  void anyOneMatchOfEachRowIsFoundWithoutMakingEveryPair() throws InterruptedException {
    String pairs = "FROM parcels a JOIN parcels b ON a.depot = b.depot";
    FinishedJob job =
        same(
            "SELECT id, depot FROM (SELECT DISTINCT ON (a.id) a.id, b.depot, b.zip %s) p"
                .formatted(pairs),
            "SELECT id, depot FROM parcels WHERE depot IS NOT NULL");
    assertThat(job.executed().measured().values()).allMatch(size -> size.rows() <= 6000);

    // Here it matters which rows of the other input are kept.
    same(
        "SELECT DISTINCT ON (a.id) a.id %s AND b.id > a.id + 2000".formatted(pairs),
        "SELECT DISTINCT a.id %s AND b.id > a.id + 2000".formatted(pairs));
    same(
        "SELECT DISTINCT ON (a.day, b.id %% 2) a.day, b.id %% 2 %s".formatted(pairs),
        "SELECT DISTINCT a.day, b.id %% 2 %s".formatted(pairs));
    same(
        "SELECT DISTINCT ON (a.id) a.id, b.id %s ORDER BY a.id, b.id DESC".formatted(pairs),
        "SELECT a.id, max(b.id) %s GROUP BY 1".formatted(pairs));
  }

  @Test
  void aWidePivotDoesNotOverflowOnRowsThatNoCellAsksFor() throws InterruptedException {
    fixture.run(
        "CREATE TABLE spans AS SELECT 99 * sign(i)::int AS k, INTERVAL '170000000 years' AS v FROM generate_series(0, 2) g(i)");
    same(
        "SELECT %s FROM spans"
            .formatted(listed(24, k -> "sum(CASE WHEN k = " + k + " THEN v END)")),
        "SELECT %s FROM spans WHERE k = 0"
            .formatted(listed(24, k -> k == 0 ? "sum(v)" : "sum(v) FILTER (WHERE k < 0)")));
  }

  @Test
  void aFilterKeepsABranchOfALateralUnionFromFailing() throws InterruptedException {
    fixture.run("CREATE TABLE u AS SELECT 1 AS k, 'bad' AS t");
    String rows = "(SELECT 'a', k UNION ALL SELECT 'b', t::int) v (n, y) WHERE n = 'a'";
    same("SELECT y FROM u, LATERAL " + rows, "SELECT k FROM u");
    same(
        "SELECT m FROM u, LATERAL (SELECT max(y) AS m FROM %s) s".formatted(rows),
        "SELECT k FROM u");
  }

  @Test
  void manyDistinctCountsShareTheirColumns() throws InterruptedException {
    IntFunction<String> value =
        k -> (k % 2 == 0 ? "day %% %d" : "left(zip, %1$d %% 5) || id %% %1$d").formatted(k + 2);
    for (String rest : List.of("GROUP BY depot", "WHERE id < 0")) {
      String others =
          ", variance(kg::float8), %s FROM parcels %s"
              .formatted(listed(30, k -> "count(DISTINCT %s)".formatted(value.apply(k))), rest);
      FinishedJob job =
          same(
              "SELECT count(*)" + others,
              "SELECT count(*) + 0 * coalesce(sum(DISTINCT id), 0)" + others);
      assertThat(job.planned().nodes().filter(node -> node.operator() instanceof Expand))
          .isNotEmpty()
          .allMatch(node -> node.columns().size() < 10);
    }
  }

  @Test
  void aJobOfVeryManyLookupsSortsAtNone() throws InterruptedException {
    fixture.run(
        "CREATE TABLE days UNPARTITIONED PARTITIONS 1 SORTED BY (id) AS SELECT i AS id FROM generate_series(1, 200) g(i)");
    FinishedJob job =
        fixture.run(
            "SELECT %s FROM parcels %s"
                .formatted(
                    listed(120, k -> "sum(d%d.id)".formatted(k)),
                    listed(120, k -> "LEFT JOIN days d%1$d ON d%1$d.id = day + %1$d".formatted(k))
                        .replace(",", "")));
    assertThat(job.planned().nodes().filter(node -> node.operator() instanceof Sort))
        .hasSizeLessThan(5);
  }

  private FinishedJob same(String idiom, String inOtherWords) throws InterruptedException {
    FinishedJob job = fixture.run(idiom);
    assertThat(job.rows().stream().sorted())
        .as(idiom)
        .containsExactlyElementsOf(fixture.run(inOtherWords).rows().stream().sorted().toList());
    return job;
  }

  private static List<Join> joinsOf(FinishedJob job) {
    return job.planned()
        .nodes()
        .flatMap(
            node ->
                node.operator() instanceof PhysicalJoin joining
                    ? Stream.of(joining.join())
                    : Stream.empty())
        .toList();
  }

  private static String listed(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(", "));
  }
}
