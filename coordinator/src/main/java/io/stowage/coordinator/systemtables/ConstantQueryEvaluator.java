package io.stowage.coordinator.systemtables;

import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Values;
import io.stowage.model.type.Value;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Evaluates, on the coordinator, a query that only projects, sorts and limits constant rows. So
 * {@code SELECT 1} and a simple query of a system table need no worker, and still work when none is
 * up.
 */
public final class ConstantQueryEvaluator {
  /** A larger answer is left to the workers, whose memory is bounded. */
  private static final long MOST_VALUES = 1 << 22;

  private static final long MOST_ROW_CHARACTERS = 1 << 20;
  private static final long MOST_COMPUTED_CHARACTERS = 8 << 20;

  private ConstantQueryEvaluator() {}

  /** The rows of a plan; empty if it takes a worker to find them. */
  public static Optional<List<List<Value>>> rows(LogicalPlan plan) {
    if (plan.operator() instanceof Values values) {
      return Optional.of(values.rows());
    }
    if (plan.inputs().size() != 1) {
      return Optional.empty();
    }
    return rows(plan.input()).flatMap(rows -> apply(plan.operator(), plan.input().columns(), rows));
  }

  /** An expression with one row's values in place of its columns. */
  private static Expr at(Expr expr, List<Column> columns, List<Value> row) {
    return expr.substitute(column -> new Literal(row.get(columns.indexOf(column)), column.type()));
  }

  private static Optional<List<List<Value>>> apply(
      LogicalOperator operator, List<Column> columns, List<List<Value>> rows) {
    if (operator instanceof Project project) {
      return evaluate(
          project.assignments().stream().map(Project.Assignment::value).toList(), columns, rows);
    }
    if (operator instanceof Limit limit) {
      return Optional.of(
          sorted(limit.order(), columns, rows).skip(limit.offset()).limit(limit.count()).toList());
    }
    if (operator instanceof ResultSink result) {
      return evaluate(result.columns(), columns, sorted(result.order(), columns, rows).toList());
    }
    return Optional.empty();
  }

  private static Optional<List<List<Value>>> evaluate(
      List<? extends Expr> exprs, List<Column> columns, List<List<Value>> rows) {
    if ((long) rows.size() * exprs.size() > MOST_VALUES) {
      return Optional.empty();
    }
    List<List<Value>> results = new ArrayList<>();
    long computed = 0;
    for (List<Value> row : rows) {
      RowSizeAndCancellationGuard.checkCancelled();
      List<Value> result = new ArrayList<>();
      for (Expr expr : exprs) {
        if (!(ExpressionSimplifier.value(at(expr, columns, row)) instanceof Literal literal)) {
          return Optional.empty();
        }
        computed += expr instanceof Column ? 0 : Value.characters(literal.value());
        if (computed > MOST_COMPUTED_CHARACTERS) {
          return Optional.empty();
        }
        result.add(literal.value());
      }
      if (RowPageCodec.charactersOf(result) > MOST_ROW_CHARACTERS) {
        return Optional.empty();
      }
      results.add(result);
    }
    return Optional.of(results);
  }

  static Stream<List<Value>> sorted(
      List<SortKey> order, List<Column> columns, List<List<Value>> rows) {
    Comparator<List<Value>> comparator = (_, _) -> 0;
    for (SortKey key : order) {
      int position = columns.indexOf(key.column());
      comparator = comparator.thenComparing(row -> row.get(position), key.direction()::compare);
    }
    return rows.stream().sorted(comparator);
  }
}
