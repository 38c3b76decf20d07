package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.JoinKind;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.planbuilder.ValuesAndSeriesPlanner;
import io.stowage.sql.typing.BoundExpression;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a call of generate_series in a select list as one more item of FROM. The two are equivalent
 * only if there is a single series, and the query has no aggregates or window functions.
 */
final class SelectListGenerateSeries {
  static final String FUNCTION = "generate_series";

  private final LogicalPlanBuilder plan;
  private @Nullable SeriesCall selected;

  private record SeriesCall(
      SqlToken token, List<BoundExpression> arguments, BoundExpression value) {}

  SelectListGenerateSeries(LogicalPlanBuilder plan) {
    this.plan = plan;
  }

  static RelationPlan rows(
      SqlToken function, String column, List<BoundExpression> arguments, ColumnIdAllocator ids) {
    if (!arguments.stream().allMatch(BoundExpression::isConstant)) {
      throw function.unsupported("generate_series of anything but constants");
    }
    return function.locateErrors(() -> new ValuesAndSeriesPlanner(ids).series(column, arguments));
  }

  BoundExpression call(SqlToken function, List<BoundExpression> arguments) {
    if (selected == null) {
      RelationPlan series = rows(function, FUNCTION, arguments, plan.ids());
      plan.join(JoinKind.INNER, series.plan(), List.of());
      selected = new SeriesCall(function, arguments, series.fields().getFirst());
    } else if (!selected.arguments().equals(arguments)) {
      throw refusal(function);
    }
    return selected.value();
  }

  /** Fails if the select list has a series. Called for queries that aggregate or use windows. */
  void requireAbsent() {
    if (selected != null) {
      throw refusal(selected.token());
    }
  }

  /** Likewise, unless one of these keys reads the series. */
  void requireAbsentOrAmong(Stream<BoundExpression> keys) {
    if (selected != null) {
      List<Column> values = selected.value().columns().toList();
      if (keys.flatMap(BoundExpression::columns).noneMatch(values::contains)) {
        requireAbsent();
      }
    }
  }

  private static SqlTextException refusal(SqlToken function) {
    return function.unsupported(
        "generate_series beside an aggregate, a window, DISTINCT ON or another series",
        "put it in FROM");
  }
}
