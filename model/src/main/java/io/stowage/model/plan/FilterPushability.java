package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/** Whether a filter on one column of an operator's output may be applied to an input instead. */
public enum FilterPushability {
  CLOSED,
  /** The operator treats rows independently, so any filter on the column can be pushed down. */
  ROWS,
  /**
   * The operator groups rows by the column, so the filter must drop all of a value's rows or none.
   */
  GROUPS;

  /** Whether a filter on a column can be pushed to the operator's input at the given position. */
  public static FilterPushability through(PhysicalOperator operator, int input, Column column) {
    return switch (operator) {
      case Filter _, Project _, Expand _, Unnest _, Sort _, Exchange _ -> ROWS;
      case PhysicalJoin joining -> toSide(joining.join(), input);
      case HashAggregate(Aggregate aggregate) -> ifAmong(aggregate.keys(), column);
      case PartialAggregate(Aggregate aggregate) -> ifAmong(aggregate.keys(), column);
      case StreamAggregate stream -> ifAmong(stream.aggregate().keys(), column);
      case Window window -> ifAmong(window.keys(), column);
      case Fold fold -> fold.keys().contains(column) ? ROWS : CLOSED;
      case TopNPerGroup top -> ifAmong(top.keys(), column);
      case TableScan _,
          MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          UnionAll _ ->
          CLOSED;
      case SpreadWindow _,
          Limit _,
          TopN _,
          PartialLimit _,
          ResultSink _,
          TableWrite _,
          DeletionVectorWrite _ ->
          CLOSED;
    };
  }

  /**
   * A filter cannot be pushed to the NULL-padded side of an outer join: the rows it removed would
   * come back as NULLs.
   */
  private static FilterPushability toSide(Join join, int input) {
    return join.kind().pads(input == 0 ? JoinSide.LEFT : JoinSide.RIGHT) ? CLOSED : ROWS;
  }

  private static FilterPushability ifAmong(List<Column> keys, Column column) {
    return keys.contains(column) ? GROUPS : CLOSED;
  }
}
