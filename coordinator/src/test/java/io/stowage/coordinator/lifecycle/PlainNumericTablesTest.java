package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** NUMERICs without a declared scale, as keys of tables and in files for other systems. */
class PlainNumericTablesTest extends ExternalFilesTestBase {
  @BeforeEach
  void makeTable() {
    run("SET broadcast = off");
    run(
        """
        CREATE TABLE sales PARTITIONED BY HASH (k) AS
        SELECT i % 200 AS k, (i % 200 / 4.0)::numeric(12,2) AS price FROM generate_series(1, 1000) g(i)""");
  }

  @Test
  void aKeyMadeByMaxJoinsInPlaceWithKeysOfAnyScale() {
    run(
        "CREATE TABLE dearest PARTITIONED BY HASH (p) AS SELECT max(price) AS p FROM sales GROUP BY k");
    run("CREATE TABLE fine PARTITIONED BY HASH (p) AS SELECT price::numeric(20,5) AS p FROM sales");

    assertThat(run("SELECT * FROM dearest JOIN fine USING (p)").lines()).hasSize(1000);
    assertThat(client.lastJob("shuffled_bytes")).isEqualTo("0");
  }

  @Test
  void equalNumbersAreOneGroupAndOneSubpartition() {
    run("CREATE TABLE n (x NUMERIC) PARTITIONED BY HASH (x) SUBPARTITIONED BY (x + 1)");
    run("INSERT INTO n VALUES (1.5), (1.500), (1e50), ('NaN')");
    run("INSERT INTO n VALUES (1.50), (1e50 + 0.0), ('NaN')");

    assertThat(run("SELECT right(x::text, 5), count(*) FROM n GROUP BY x ORDER BY x"))
        .isEqualTo("1.500|3\n000.0|2\nNaN|2");
    assertThat(run("SELECT count(*), min(x), max(x) FROM n WHERE x = 1.5000"))
        .isEqualTo("3|1.500|1.500");
    run("ALTER TABLE n COMPACT");
    run("ALTER TABLE n DROP SUBPARTITION (2.50)");
    assertThat(run("SELECT count(*) FROM n")).isEqualTo("4");
  }

  @Test
  void aSumIsExportedAsADecimalOfItsScale() {
    run("COPY (SELECT k, sum(price) AS total FROM sales GROUP BY k) TO '@/out' (FORMAT parquet)");

    assertThat(client.lastJob("shuffled_bytes")).isEqualTo("0");
    assertThat(duckDb("SELECT any_value(typeof(total)), sum(total) FROM '@/out/*.parquet'"))
        .isEqualTo("DECIMAL(38,2)|" + run("SELECT sum(price) FROM sales"));
  }

  @Test
  void allFilesHaveTheLargestScaleOfAnyRow() {
    String query = "SELECT k, CASE WHEN k = 7 THEN 0.00125 WHEN k > 9 THEN 1 END AS x FROM sales";
    run("COPY (%s) TO '@/out' (FORMAT parquet)".formatted(query));
    run("COPY (%s ORDER BY k) TO '@/one.parquet'".formatted(query));

    assertThat(
            duckDb("SELECT DISTINCT scale FROM parquet_schema('@/out/*.parquet') WHERE name = 'x'"))
        .isEqualTo("5");
    for (String files : new String[] {"out/*.parquet", "one.parquet"}) {
      assertThat(duckDb("SELECT sum(x) FROM '@/%s'".formatted(files))).isEqualTo("950.00625");
    }
  }

  @Test
  void whatNoDecimalHoldsIsRefusedWithTheCastToAdd() throws IOException {
    String copy = "COPY (SELECT %s AS x FROM sales) TO '@/out' (FORMAT parquet)";

    assertThat(error(copy.formatted("CASE WHEN k = 7 THEN 1e-30 ELSE 1e12 END")))
        .startsWith("22003")
        .contains("CAST(\"x\" AS numeric(38,19))");
    assertThat(error(copy.formatted("CASE WHEN k = 7 THEN 'NaN' ELSE price END")))
        .startsWith("22003")
        .contains("double precision");
    assertThat(namesIn("out")).isEmpty();
    assertThat(run(copy.formatted("CAST(1e12 + 1e-30 AS numeric(38,19))"))).isEqualTo("COPY 1000");
  }

  @Test
  void aJoinOnKeysOfTwoScalesIsExplainedAndCanBeStored() {
    run(
        "CREATE TABLE orders PARTITIONED BY HASH (id) AS SELECT i::numeric(12, 0) AS id, i % 5000 AS customer FROM generate_series(1, 20000) g(i)");
    run(
        "CREATE TABLE refunds PARTITIONED BY HASH (order_id) AS SELECT i * 1.0 AS order_id, i % 97 AS amount FROM generate_series(1, 20000) g(i)");
    String query =
        "SELECT customer, max(amount), max(id), max(order_id) FROM orders JOIN refunds ON order_id = id GROUP BY customer";
    List<String> joined = run(query).lines().sorted().toList();
    assertThat(client.lastJob("exchanges")).as("only the groups are exchanged").isEqualTo("1");
    assertThat(cluster.fallbacks()).isEmpty();
    assertThat(run("EXPLAIN " + query)).contains("Join");
    run("SET second_layouts = on");
    run(
        "ALTER TABLE orders ADD LAYOUT paid (id, customer, refunds.order_id, refunds.amount) JOIN refunds ON id = refunds.order_id PARTITIONED BY HASH (customer)");
    assertThat(run("EXPLAIN " + query)).contains("layout paid").doesNotContain("Join [");
    assertThat(run(query).lines().sorted().toList()).isEqualTo(joined);
    run("ALTER TABLE refunds ALTER order_id TYPE numeric(14, 2)");
    run("ALTER TABLE orders REFRESH LAYOUT paid");
    assertThat(run(query + " HAVING customer = 0")).endsWith("|20000|20000.00");
    run("ALTER TABLE refunds ALTER order_id TYPE numeric");
    run("ALTER TABLE orders REFRESH LAYOUT paid");
    assertThat(run("EXPLAIN " + query)).contains("layout paid");
  }
}
