package io.stowage.sql.analyzer;

import com.google.common.primitives.Doubles;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Estimates how far from zero a query's numbers get, from its constants and its tables' statistics.
 * Over 1,000 rows with prices up to 50, {@code sum(price) * 2} gets to 100,000. It is no bound: a
 * join is taken not to multiply rows, a divisor not to be a fraction unless it is a constant, and a
 * number of which nothing is known to be 1.
 */
public final class MagnitudeEstimator {
  private final LogicalQuery query;
  private final Map<String, Table> tables;
  private final Predicate<String> isClosed;
  private final Map<Column, Double> magnitudes = new HashMap<>();
  private final Map<Integer, Double> rowsOfShared = new HashMap<>();

  MagnitudeEstimator(LogicalQuery query, Map<String, Table> tables, Predicate<String> isClosed) {
    this.query = query;
    this.tables = tables;
    this.isClosed = isClosed;
    query.shared().forEach((id, plan) -> rowsOfShared.put(id, visit(plan)));
    visit(query.root());
  }

  /** For an expression over the query's columns. */
  public double of(Expr expr) {
    return switch (expr) {
      case Literal literal -> of(literal.value());
      case Column column -> magnitudes.getOrDefault(column, 1.0);
      case FunctionCall call -> ofCall(call);
    };
  }

  private double ofCall(FunctionCall call) {
    double[] arguments = call.arguments().stream().mapToDouble(this::of).toArray();
    return switch (call.function()) {
      case ADD, SUBTRACT -> arguments[0] + arguments[1];
      case MULTIPLY, ROUNDED_MULTIPLY -> arguments[0] * arguments[1];
      case DIVIDE, ROUNDED_DIVIDE ->
          call.argument(1) instanceof Literal && arguments[1] > 0
              ? arguments[0] / arguments[1]
              : arguments[0];
      case SQRT -> Math.sqrt(arguments[0]);
      case MODULO -> Math.min(arguments[0], arguments[1]);
      case CAST, EXACT_CAST, NEGATE, ABS, CEIL, FLOOR, ROUND, TRUNC, ONLY_ROW -> arguments[0];
      case CASE, COALESCE, GREATEST, LEAST -> Doubles.max(arguments);
      default -> 1;
    };
  }

  private static double of(Value value) {
    return switch (value) {
      case Value.Whole(long whole) -> Math.abs((double) whole);
      case Value.Exact(BigDecimal exact) -> exact.abs().doubleValue();
      case Value.Real(double real) when Double.isFinite(real) -> Math.abs(real);
      case Value.Real _, Value.Text _, Value.Binary _, Value.Null _ -> 1;
    };
  }

  /** Notes the columns that a plan makes, and returns its rows. */
  private double visit(LogicalPlan plan) {
    DoubleSummaryStatistics inputs =
        plan.inputs().stream().mapToDouble(this::visit).summaryStatistics();
    double rows = inputs.getSum();
    switch (plan.operator()) {
      case Scan scan -> rows = scan(scan);
      case MaterializedScan scan -> {
        List<Column> shared = Objects.requireNonNull(query.shared().get(scan.outputId())).columns();
        noteEach(scan.columns(), scan.positions().stream().map(shared::get).toList());
        rows = rowsOfShared.getOrDefault(scan.outputId(), 1.0);
      }
      case Values(List<Column> columns, List<List<Value>> values) -> {
        for (List<Value> row : values) {
          IntStream.range(0, row.size()).forEach(i -> note(columns.get(i), of(row.get(i))));
        }
        rows = values.size();
      }
      case GenerateSeries(Column column, long first, long step, long count) -> {
        note(column, Math.abs((double) first) + Math.abs((double) step) * (double) count);
        rows = (double) count;
      }
      case Project project -> project.assignments().forEach(a -> note(a.column(), of(a.value())));
      case Expand expand -> expand.variants().forEach(row -> noteEach(expand.varied(), row));
      case UnionAll union -> union.sources().forEach(source -> noteEach(union.columns(), source));
      case Aggregate aggregate -> aggregate.calls().forEach(c -> aggregate(c, inputs.getSum()));
      case Window window -> window.calls().forEach(call -> window(call, inputs.getSum()));
      case Join _ -> rows = inputs.getMax();
      case Filter _, Limit _, ResultSink _, LogicalWrite _ -> {}
    }
    return plan.operator() instanceof Aggregate whole && whole.keys().isEmpty() ? 1 : rows;
  }

  private double scan(Scan scan) {
    TableStatistics statistics = Objects.requireNonNull(tables.get(scan.table())).statistics();
    for (int i = 0; i < scan.columns().size(); i++) {
      FieldStatistics field = statistics.ofField(scan.fields().get(i));
      Column column = scan.columns().get(i);
      // The user learns the estimate from its column's type, and a view may hide the extreme rows.
      note(
          column,
          isClosed.test(scan.table())
              ? limitOf(column.type())
              : Math.max(of(field.min()), of(field.max())));
    }
    return (double) statistics.rows();
  }

  private static double limitOf(DataType type) {
    if (type.isInteger()) {
      return Math.scalb(1.0, type.width() * Byte.SIZE - 1);
    }
    return type.kind() == DataType.Kind.DECIMAL ? Math.pow(10, type.precision() - type.scale()) : 1;
  }

  private void aggregate(AggregateCall call, double rows) {
    double argument = call.argument().map(this::of).orElse(1.0);
    note(
        call.output(),
        call.function() == AggregateFunction.COUNT
            ? rows
            : call.function() == AggregateFunction.SUM ? argument * rows : argument);
  }

  private void window(WindowCall call, double rows) {
    if (call instanceof WindowCall.FramedAggregate framed) {
      aggregate(framed.aggregate(), rows);
    } else {
      note(call.output(), call.inputs().mapToDouble(this::of).max().orElse(rows));
    }
  }

  private void noteEach(List<Column> columns, List<? extends Expr> values) {
    IntStream.range(0, columns.size()).forEach(i -> note(columns.get(i), of(values.get(i))));
  }

  private void note(Column column, double magnitude) {
    magnitudes.merge(column, magnitude, Math::max);
  }
}
