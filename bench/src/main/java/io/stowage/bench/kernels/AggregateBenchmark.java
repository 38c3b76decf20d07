package io.stowage.bench.kernels;

import io.stowage.execution.aggregate.PartialAggregateOperator;
import io.stowage.execution.aggregate.StreamAggregateOperator;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.type.DataType;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/**
 * {@code COUNT(*)}, a SUM of BIGINTs and a SUM of DOUBLEs by keys of several shapes, in ns a row.
 */
@State(Scope.Benchmark)
@OperationsPerInvocation(AggregateBenchmark.ROWS)
@SuppressWarnings("NullAway.Init")
public class AggregateBenchmark {
  static final int ROWS = 4_000_000;

  /** The keys, from the row's number {@code i} and a random {@code r}. */
  public enum Keys {
    DENSE_100("r % 100"),
    DENSE_1M("r % 1000000"),
    SPARSE_10K("(hash(r % 10000) >> 1)::BIGINT"),
    SPARSE_1M("(hash(r % 1000000) >> 1)::BIGINT"),
    TWO_PACKED("r % 1000 * 977, r // 1000 % 100 * 1009"),
    TWO_WORDS("(hash(r % 1000) >> 1)::BIGINT, (hash(r // 1000 % 100) >> 1)::BIGINT"),
    TEXT_100K("'customer-' || r % 100000"),
    SORTED("(i + r % 4) // 4 * 31");

    private final String sql;

    Keys(String sql) {
      this.sql = sql;
    }
  }

  @Param public Keys keys;
  private DuckDbComparisonTables tables;
  private DuckDbComparisonTables.Input input;
  private Aggregate aggregate;

  @Setup
  public void load() throws SQLException {
    tables = new DuckDbComparisonTables();
    String order = keys == Keys.SORTED ? "ORDER BY 3" : "";
    input =
        tables.create(
            "t",
            "SELECT r %% 1000 AS v, (r %% 1000000 / 100)::DOUBLE AS d, %s FROM (SELECT i, (hash(i) >> 1)::BIGINT AS r FROM range(%d) t(i)) %s"
                .formatted(keys.sql, ROWS, order));
    List<Column> columns = input.columns();
    aggregate =
        Aggregate.of(
            columns.subList(2, columns.size()),
            List.of(
                call(AggregateFunction.COUNT, DataType.BIGINT, Optional.empty()),
                call(AggregateFunction.SUM, DataType.decimal(38, 0), Optional.of(columns.get(0))),
                call(AggregateFunction.SUM, DataType.DOUBLE, Optional.of(columns.get(1)))));
  }

  @TearDown
  public void close() throws SQLException {
    tables.close();
  }

  @Benchmark
  public long stowage() {
    StreamAggregate plan =
        new StreamAggregate(aggregate, keys == Keys.SORTED ? aggregate.keys() : List.of());
    return DuckDbComparisonTables.compute(
        context -> new StreamAggregateOperator(context, plan, input.read()));
  }

  /** Only the part that runs before an exchange, which may give up and pass rows through. */
  @Benchmark
  public long partial() {
    List<Column> states =
        aggregate.calls().stream().map(call -> tables.column(call.stateType())).toList();
    Aggregate.PartialStates carried =
        new Aggregate.PartialStates(tables.column(DataType.BOOLEAN), states);
    PartialAggregate plan =
        new PartialAggregate(
            new Aggregate(aggregate.keys(), aggregate.calls(), Optional.of(carried)));
    return DuckDbComparisonTables.compute(
        context -> new PartialAggregateOperator(context, plan, input.read()));
  }

  @Benchmark
  public boolean duckDb() throws SQLException {
    return tables.compute("SELECT * EXCLUDE (v, d), count(*), sum(v), sum(d) FROM t GROUP BY ALL");
  }

  private AggregateCall call(AggregateFunction function, DataType type, Optional<Column> argument) {
    return new AggregateCall(tables.column(type), function, argument, Optional.empty());
  }
}
