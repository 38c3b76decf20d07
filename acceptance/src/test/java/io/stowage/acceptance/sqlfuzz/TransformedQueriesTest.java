package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queries that a transformation rule could get wrong in ways that the fuzzer seldom tries. In most,
 * only a join keeps an expression from the rows with key 9, for which it would fail.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TransformedQueriesTest {
  @AutoClose private final InProcessCluster cluster = new InProcessCluster(3);

  @BeforeAll
  void createTables() {
    rows(
        "CREATE TABLE facts (k int, n int, big numeric(38), s text, z float8) PARTITIONED BY HASH (s)");
    rows(
        """
        INSERT INTO facts VALUES (1, 2, 1, '1', '0'), (1, 5, 2, '2', '-0'), (2, 1, 3, '3', '0'), (NULL, 1, 4, '4', '0'),
          (9, 0, 9e37, 'x', '0'), (9, 2147483647, 9e37, 'y', '0')""");
    rows("CREATE TABLE wanted (k int, g int) PARTITIONED BY HASH (g)");
    rows("INSERT INTO wanted VALUES (1, 1), (2, 1), (2, 2), (3, 3), (10, 4)");
    rows("CREATE TABLE banned AS SELECT 9 AS k");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT g, sum(10 / n) FROM facts JOIN wanted USING (k) GROUP BY g",
        "SELECT g, max(n + 1), min(s::int) FROM facts JOIN wanted USING (k) GROUP BY g",
        "SELECT g, sum(big) FROM facts JOIN wanted USING (k) GROUP BY g",
        "SELECT g, max(big * 10) FROM facts JOIN wanted USING (k) GROUP BY g",
        "SELECT g, n * n > 3, 10 / n > 3, s::int > 1 FROM facts JOIN wanted USING (k)",
        "SELECT f.n, x.g FROM facts f JOIN wanted w USING (k) LEFT JOIN wanted x ON x.k >= f.n AND x.g < 10 / f.n",
        """
        SELECT f.n FROM (SELECT * FROM facts WHERE NOT EXISTS (SELECT FROM banned WHERE k = facts.k)) f
        LEFT JOIN wanted w ON w.g < 10 / f.n""",
        "SELECT z::text || g, count(*) FROM facts JOIN wanted USING (k) GROUP BY 1",
        "SELECT g FROM wanted WHERE EXISTS (SELECT FROM facts WHERE k = wanted.k AND z::text || g = '-01')",
        "SELECT count(*), sum(n) FROM facts, wanted WHERE n < 0",
        "SELECT g, count(*), count(n), count(coalesce(n, 0)) FROM wanted LEFT JOIN facts USING (k) GROUP BY g"
      })
  void forcedTransformationsChangeNoAnswerAndAddNoError(String sql) {
    cluster.set("transformations", "off");
    List<String> asWritten = rows(sql);
    cluster.set("transformations", "always");
    assertThat(rows(sql)).containsExactlyInAnyOrderElementsOf(asWritten);
  }

  private List<String> rows(String sql) {
    InProcessCluster.StatementResult result = cluster.run(sql);
    assertThat(result.fallback()).isEmpty();
    assertThat(result.answer()).isInstanceOf(QueryAnswer.Rows.class);
    return ((QueryAnswer.Rows) result.answer()).rows();
  }
}
