package io.stowage.coordinator.node;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Instant;
import java.util.List;

/**
 * Plans jobs over made-up tables until the JVM has loaded and compiled the planner. After an outage
 * the first real jobs arrive all at once, when the machine is at its busiest.
 */
final class PlannerWarmUp {
  private static final ClusterShape CLUSTER = ClusterShape.even(4, 8, 64 << 20);
  private static final int ROUNDS = 4;
  private static final long ROWS = 1_000_000;
  private static final String JOBS =
      """
      CREATE TABLE c PARTITIONED BY HASH (k) SORTED BY (k) AS
        SELECT a.k, sum(b.v) AS v FROM a JOIN b ON a.k = b.k JOIN b c ON a.v = c.k WHERE a.v > 1 GROUP BY a.k;
      SELECT k, row_number() OVER (PARTITION BY v ORDER BY k) FROM a UNION ALL SELECT * FROM b ORDER BY 1 LIMIT 9;
      CREATE TABLE c AS
        WITH totals AS (SELECT v, count(*) FILTER (WHERE k > 0) AS n, avg(k * 1.5) AS mean FROM a GROUP BY v),
          firsts AS (SELECT * FROM (SELECT k, v, rank() OVER (PARTITION BY v ORDER BY k DESC) AS r FROM b) s WHERE r = 1)
        SELECT a.v, count(DISTINCT b.v), max(CASE WHEN t.n > u.n THEN t.mean / 2 ELSE coalesce(f.k, 0) END)
        FROM a JOIN b ON a.k = b.k JOIN totals t ON t.v = a.v JOIN totals u ON u.v = b.v LEFT JOIN firsts f ON f.v = a.k
        WHERE DATE '2000-01-01' + CAST(a.v AS INTEGER) < DATE '2001-01-01' AND CAST(b.v AS TEXT) IN ('1', '2')
          AND NOT EXISTS (SELECT 1 FROM b x WHERE x.v = a.k) AND b.k IN (SELECT v FROM a)
        GROUP BY a.v HAVING sum(b.k) > 0;
      """;

  private PlannerWarmUp() {}

  static void run() {
    StatementBinder.warmUp();
    TableLookup tables = TableLookup.of(List.of(table("a"), table("b")));
    for (SqlStatement job : StatementParser.parse(JOBS.repeat(ROUNDS))) {
      LogicalQuery query =
          new StatementBinder(tables, CLUSTER, Instant.EPOCH).bind((SqlStatement.Planned) job);
      for (PlannerMode planner : PlannerMode.values()) {
        new Optimizer(tables, CLUSTER, OptimizerSettings.DEFAULT.with(planner)).plan(query);
      }
    }
  }

  private static Table table(String name) {
    List<Field> fields = List.of(new Field("k", DataType.BIGINT), new Field("v", DataType.BIGINT));
    Layout layout =
        new StatementBinder(TableLookup.of(List.of()), CLUSTER, Instant.EPOCH)
            .layout(LayoutClauses.parse("PARTITIONED BY HASH (k) SORTED BY (k)"), fields);
    return new Table(
        name,
        fields,
        layout,
        1,
        1,
        List.of(),
        new TableStatistics(
            ROWS,
            ROWS / CLUSTER.slices(),
            CLUSTER.slices(),
            TableStatistics.empty(fields.size()).fields()));
  }
}
