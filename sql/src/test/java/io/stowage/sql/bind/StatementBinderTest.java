package io.stowage.sql.bind;

import static io.stowage.model.type.DataType.BIGINT;
import static io.stowage.model.type.DataType.DATE;
import static io.stowage.model.type.DataType.INTEGER;
import static io.stowage.model.type.DataType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.SortDirection;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.statement.LayoutClauses;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementBinderTest {
  private static final List<Field> FIELDS =
      List.of(new Field("k", INTEGER), new Field("day", DATE), new Field("Odd name", TEXT));
  private static final Layout LAYOUT =
      new StatementBinder(TableLookup.of(List.of()), SampleTables.CLUSTER, SampleTables.NOW)
          .layout(
              LayoutClauses.parse("PARTITIONED BY HASH (k) PARTITIONS 3 SORTED BY (day DESC)"),
              FIELDS);
  private static final StatementBinder BINDER =
      new StatementBinder(
          TableLookup.of(
              List.of(
                  SampleTables.table("t", FIELDS, LAYOUT),
                  SampleTables.table("system.jobs", FIELDS, LAYOUT))),
          SampleTables.CLUSTER,
          SampleTables.NOW);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLICATED SORTED BY (k DESC NULLS LAST, \"Odd name\" NULLS FIRST)",
        "UNPARTITIONED PARTITIONS 7",
        "PARTITIONED BY HASH (day, k) PARTITIONS 1",
        "PARTITIONED BY RANGE (day) PARTITIONS 5",
        "PARTITIONED BY RANGE (k DESC) BOUNDS (10, -5) SORTED BY (k DESC)",
        "PARTITIONED BY RANGE (day, \"Odd name\") BOUNDS ('2024-02-01', ('2024-02-01', 'it''s'), NULL)"
      })
  void aLayoutPrintsAsItWasDeclared(String clauses) {
    assertThat(
            LayoutClauseFormatter.of(BINDER.layout(LayoutClauses.parse(clauses), FIELDS), FIELDS))
        .isEqualTo(clauses);
  }

  @Test
  void hashLayoutsFollowTheClusterAndRangeLayoutsThemselves() {
    Scheme slices = SampleTables.CLUSTER.slicesFor(List.of(INTEGER));
    assertThat(spread("PARTITIONED BY HASH (k)"))
        .isEqualTo(new TablePartitioning.Partitioned(slices, List.of(0), slices));
    assertThat(spread("SORTED BY (k)")).isEqualTo(new TablePartitioning.Unpartitioned(4));
    Scheme open = Scheme.open(new Routing.Range(List.of(DATE), List.of(SortDirection.ASC)), 4);
    assertThat(spread("PARTITIONED BY RANGE (day)"))
        .isEqualTo(new TablePartitioning.Partitioned(open, List.of(1), open));
  }

  @Test
  void anInsertKeepsTheTablesLayout() {
    LogicalWrite write =
        (LogicalWrite)
            bind("INSERT INTO public.t (day) SELECT day FROM system.jobs ORDER BY k")
                .root()
                .operator();
    assertThat(new Layout(write.partitioning().orElseThrow(), write.sortedBy())).isEqualTo(LAYOUT);
  }

  @Test
  void parametersTakeTheTypesOfTheirPlaces() {
    StatementDescription description =
        BINDER.describe(
            SampleTables.parse("SELECT $1 + 1 AS n, $2 FROM t WHERE day > $3 AND k = $4 LIMIT $5"),
            List.of(Optional.of(BIGINT)));
    assertThat(description.parameters())
        .map(PgType::dataType)
        .containsExactly(BIGINT, TEXT, DATE, INTEGER, BIGINT);
    assertThat(description.result())
        .contains(ResultColumn.of(List.of(new Field("n", BIGINT), new Field("?column?", TEXT))));
    assertThat(BINDER.describe(SampleTables.parse("INSERT INTO t VALUES ($2, $1)"), List.of()))
        .isEqualTo(
            new StatementDescription(
                List.of(PgType.of(DATE), PgType.of(INTEGER)), Optional.empty()));
  }

  @Test
  void aParameterBindsAsTheConstantWould() {
    List<ParameterValue> values =
        List.of(
            new ParameterValue.Untyped(Optional.of("2024-02-01")),
            new ParameterValue.Typed(Literal.bigint(3)));
    assertThat(BINDER.bind(SampleTables.parse("SELECT k FROM t WHERE day > $1 LIMIT $2"), values))
        .isEqualTo(bind("SELECT k FROM t WHERE day > DATE '2024-02-01' LIMIT 3"));
  }

  @Test
  void wideQueriesBind() {
    assertThat(scans(repeated(2000, "SELECT k + %d FROM t", " UNION ALL "))).isEqualTo(2000);
    assertThat(scans("SELECT t.k FROM t " + repeated(60, "JOIN t t%1$d ON t%1$d.k = t.k", " ")))
        .isEqualTo(61);
    assertThat(scans("SELECT k FROM t WHERE k IN (" + repeated(20_000, "%d", ",") + ")"))
        .isEqualTo(1);
    assertThat(scans("SELECT k FROM t WHERE " + repeated(2000, "k = %d", " OR "))).isEqualTo(1);
    assertThat(scans("SELECT " + repeated(1000, "k || '%d'", " || ") + " FROM t")).isEqualTo(1);
    assertThat(scans("INSERT INTO t VALUES " + repeated(10_000, "(%d, '2024-01-01', NULL)", ",")))
        .isZero();
  }

  @Test
  void deepQueriesBindUpToTheLimit() {
    assertThat(scans("SELECT " + "(abs(".repeat(45) + "k" + "))".repeat(45) + " FROM t"))
        .isEqualTo(1);
    assertThat(scans("SELECT k FROM (".repeat(95) + "TABLE t" + ") s".repeat(95))).isEqualTo(1);
    assertThat(scans("SELECT " + repeated(350, "k", " + ") + " FROM t")).isEqualTo(1);
  }

  @Test
  void nestedNotInsReadEachSubqueryOnce() {
    assertThat(
            scans(
                "SELECT k FROM t WHERE k = 1 OR k NOT IN (".repeat(30)
                    + "SELECT k FROM t"
                    + ")".repeat(30)))
        .isEqualTo(32);
  }

  @Test
  void nestedCorrelatedNotInsGrowThePlanOnlyLinearly() {
    assertThat(bind(correlatedNotIns(40)).nodes().count()).isLessThan(40 * 20);
  }

  @Test
  void subqueriesThatReadEveryEnclosingQueryGrowThePlanOnlyLinearly() {
    String sql = "SELECT 1";
    for (int level = 30; level > 0; level--) {
      String all =
          IntStream.range(0, level).mapToObj("t%d.k"::formatted).collect(Collectors.joining(" + "));
      sql = "SELECT count(*) FROM t t%1$d WHERE t%1$d.k > %2$s + (%3$s)".formatted(level, all, sql);
    }
    assertThat(bind("SELECT (" + sql + ") FROM t t0").nodes().count()).isLessThan(30 * 20);
  }

  @Test
  void subqueriesThatReadTheOuterRowsAgainDoNotDoubleThem() {
    String flag = "EXISTS (SELECT 1 FROM t b WHERE b.k > a.k AND b.k < a.k + %d)";
    assertThat(scans("SELECT " + repeated(12, flag, ", ") + " FROM t a")).isLessThan(12 * 12);
  }

  @Test
  void aPlanOfTooManyOperatorsIsRefused() {
    assertThatThrownBy(() -> bind(repeated(100, correlatedNotIns(20), " UNION ALL ")))
        .hasMessageContaining("10000 operators");
  }

  private static String correlatedNotIns(int depth) {
    return IntStream.range(0, depth)
        .mapToObj(
            i ->
                "SELECT k FROM t t%d WHERE k = t%d.k AND k NOT IN ("
                    .formatted(i, Math.max(0, i - 1)))
        .collect(Collectors.joining("", "", "SELECT k FROM t" + ")".repeat(depth)));
  }

  @TestFactory
  Stream<DynamicTest> absurdNestingIsRefused() {
    return Stream.of(
            "SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000),
            "SELECT " + "CASE WHEN true THEN ".repeat(5000) + "1" + " END".repeat(5000),
            "SELECT " + "NOT ".repeat(5000) + "k > 0 FROM t",
            "SELECT k" + "::int".repeat(5000) + " FROM t",
            "SELECT " + repeated(5000, "k", " + ") + " FROM t",
            "SELECT 1 FROM " + repeated(5000, "t t%d", " CROSS JOIN "),
            "SELECT (WITH w0 AS (SELECT a.k)"
                + IntStream.range(0, 40)
                    .mapToObj(
                        i -> ", w%d AS (SELECT x.k FROM w%2$d x, w%2$d y)".formatted(i + 1, i))
                    .collect(Collectors.joining())
                + " TABLE w40) FROM t a",
            "SELECT "
                + "nullif(".repeat(45)
                + "k > 0"
                + ", true) IN (SELECT k > 1 FROM t)".repeat(45)
                + " FROM t",
            "SELECT " + "nullif(".repeat(60) + "k" + ", 1)".repeat(60) + " FROM t",
            "SELECT "
                + "CASE ".repeat(60)
                + "k"
                + " WHEN 1 THEN 2 WHEN 2 THEN 1 END".repeat(60)
                + " FROM t",
            "SELECT 2 FROM t GROUP BY ROLLUP (" + repeated(1000, "k + %d", ",") + ")",
            "SELECT "
                + repeated(300, "(SELECT max(k) FROM t WHERE k = a.k + %d)", ",")
                + " FROM t a",
            "SELECT "
                + repeated(1000, "k IN (SELECT k FROM t WHERE k > a.k + %d)", ",")
                + " FROM t a",
            "SELECT 1 FROM t GROUP BY CUBE (" + repeated(40, "k + %d", ",") + ")")
        .map(
            sql ->
                DynamicTest.dynamicTest(
                    sql.substring(0, 40),
                    () ->
                        assertThatThrownBy(() -> bind(sql))
                            .isInstanceOfSatisfying(
                                StowageException.class,
                                e ->
                                    assertThat(e.state())
                                        .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX))));
  }

  @Test
  void warmsUp() {
    assertThatCode(StatementBinder::warmUp).doesNotThrowAnyException();
  }

  private static TablePartitioning spread(String clauses) {
    return BINDER.layout(LayoutClauses.parse(clauses), FIELDS).partitioning();
  }

  private static LogicalQuery bind(String sql) {
    return BINDER.bind(SampleTables.parse(sql));
  }

  private static long scans(String sql) {
    return bind(sql).nodes().filter(node -> node.operator() instanceof Scan).count();
  }

  private static String repeated(int times, String pattern, String separator) {
    return IntStream.range(0, times)
        .mapToObj(pattern::formatted)
        .collect(Collectors.joining(separator));
  }
}
