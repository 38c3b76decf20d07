package io.stowage.bench.kernels;

import io.stowage.execution.join.HashJoinOperator;
import io.stowage.execution.join.MergeJoinOperator;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.type.SortDirection;
import java.sql.SQLException;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/**
 * An inner join that returns one BIGINT of each side, build included, in ns a row of the larger.
 */
@State(Scope.Benchmark)
@OperationsPerInvocation(JoinBenchmark.ROWS)
@SuppressWarnings("NullAway.Init")
public class JoinBenchmark {
  static final int ROWS = 4_000_000;
  private static final int SMALL_ROWS = 500_000;

  /** Each side's key, from the row's number {@code i} and a random {@code r}. */
  public enum Keys {
    DENSE("r % 500000", "i"),
    /** One probe row in twenty matches. */
    THIN("r % 10000000", "i * 20 + r % 20"),
    SPARSE("(hash(r % 500000) >> 1)::BIGINT", "r"),
    /** Likewise. */
    SPARSE_MISSES("(hash(r % 10000000) >> 1)::BIGINT", "r"),
    REPEATED("r % 500000", "r % 500000"),
    TEXT("'customer-' || r % 500000", "'customer-' || i"),
    SORTED_MANY_TO_ONE("r % 500000 * 601", "i * 601"),
    SORTED_ONE_TO_MANY("r % 500000 * 601", "i * 601");

    private final String large;
    private final String small;

    Keys(String large, String small) {
      this.large = large;
      this.small = small;
    }

    boolean areSorted() {
      return this == SORTED_MANY_TO_ONE || this == SORTED_ONE_TO_MANY;
    }
  }

  @Param public Keys keys;
  private DuckDbComparisonTables tables;
  private DuckDbComparisonTables.Input left;
  private DuckDbComparisonTables.Input right;
  private Join join;

  @Setup
  public void load() throws SQLException {
    tables = new DuckDbComparisonTables();
    DuckDbComparisonTables.Input large = create("large", keys.large, ROWS);
    DuckDbComparisonTables.Input small = create("small", keys.small, SMALL_ROWS);
    left = keys == Keys.SORTED_ONE_TO_MANY ? small : large;
    right = keys == Keys.SORTED_ONE_TO_MANY ? large : small;
    Join.Key key = new Join.Key(left.columns().get(0), right.columns().get(0), false);
    join =
        new Join(
            JoinKind.INNER,
            List.of(key),
            Literal.TRUE,
            List.of(left.columns().get(1), right.columns().get(1)));
  }

  @TearDown
  public void close() throws SQLException {
    tables.close();
  }

  @Benchmark
  public long stowage() {
    return DuckDbComparisonTables.compute(
        context ->
            keys.areSorted()
                ? new MergeJoinOperator(
                    context,
                    new MergeJoin(join, List.of(SortDirection.ASC)),
                    left.read(),
                    right.read())
                : new HashJoinOperator(
                    context, new HashJoin(join, JoinSide.RIGHT), left.read(), right.read(), false));
  }

  @Benchmark
  public boolean duckDb() throws SQLException {
    return tables.compute("SELECT large.v AS a, small.v AS b FROM large JOIN small USING (k)");
  }

  private DuckDbComparisonTables.Input create(String name, String key, int rows)
      throws SQLException {
    return tables.create(
        name,
        "SELECT %s AS k, r AS v FROM (SELECT i, (hash(i) >> 1)::BIGINT AS r FROM range(%d) t(i)) %s"
            .formatted(key, rows, keys.areSorted() ? "ORDER BY k" : ""));
  }
}
