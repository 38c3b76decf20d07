package io.stowage.sql.planbuilder;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Window;
import io.stowage.model.type.SortDirection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Turns "the latest row at or before a time" into a join on an interval. A rate is the latest at a
 * time exactly if the next rate of its lane is not yet in force, and a window finds that next rate
 * in the order in which such tables are stored.
 *
 * <pre>
 * the first of the rates r                       the rates r, with next := lead(since) in each lane
 *   where r.lane = s.lane and r.since &lt;= s.at  =>   where r.lane = s.lane and r.since &lt;= s.at
 *   by r.since descending                           and (next is null or next > s.at)
 * </pre>
 */
public final class NearestRowPlanner {
  private NearestRowPlanner() {}

  /**
   * Adds the window to the inner rows. Returns a condition that, together with the bound and equal
   * keys, holds for the first {@code count} rows.
   *
   * @param bound on the first column of the order, or on a cast of it that keeps its order
   * @param order in which the rows nearest to the bound come first
   */
  public static Expr amongFirst(
      LogicalPlanBuilder inner,
      List<Column> keys,
      CorrelatedComparison bound,
      List<SortKey> order,
      long count) {
    Column time = order.getFirst().column();
    boolean latest = bound.isUpperBound();
    Stream<SortKey> amongTies = order.stream().skip(1).map(key -> latest ? reversed(key) : key);
    Column nearer = inner.ids().fresh((latest ? "next_" : "previous_") + time.name(), time.type());
    inner
        .filter(List.of(FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, time)))
        .add(
            new Window(
                keys,
                Stream.concat(Stream.of(SortKey.ascending(time)), amongTies).toList(),
                List.of(
                    new WindowCall.LeadOrLag(
                        nearer, time, latest ? count : -count, Literal.nullOf(time.type()))),
                Optional.empty()));
    return FunctionCall.predicate(
        ScalarFunction.OR,
        FunctionCall.predicate(ScalarFunction.IS_NULL, nearer),
        FunctionCall.predicate(
            ScalarFunction.NOT, bound.with(bound.inner().substitute(_ -> nearer))));
  }

  /** The order of a column in which the values nearest to a bound on it come first. */
  public static SortKey nearestFirst(Column time, boolean isUpperBound) {
    return new SortKey(time, isUpperBound ? SortDirection.DESC : SortDirection.ASC);
  }

  private static SortKey reversed(SortKey key) {
    SortDirection direction = key.direction();
    return new SortKey(
        key.column(), new SortDirection(!direction.descending(), !direction.nullsFirst()));
  }
}
