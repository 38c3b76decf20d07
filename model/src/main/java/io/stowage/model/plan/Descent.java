package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/** Whether a filter on one column of an operator's output may be applied to an input instead. */
public enum Descent {
  CLOSED,
  /** Each row stands for itself. */
  ROWS,
  /**
   * The operator groups rows by the column, so the filter must drop all of a value's rows or none.
   */
  GROUPS;

  /** The way down to the input at a position, for a column that this input has. */
  public static Descent through(PhysicalOperator operator, int input, Column column) {
    return switch (operator) {
      case Filter _, Project _, Expand _, Sort _, Exchange _ -> ROWS;
      case PhysicalJoin joining -> toSide(joining.join(), input);
      case HashAggregate(Aggregate aggregate) -> ifAmong(aggregate.keys(), column);
      case PartialAggregate(Aggregate aggregate) -> ifAmong(aggregate.keys(), column);
      case StreamAggregate stream -> ifAmong(stream.aggregate().keys(), column);
      case Window window -> ifAmong(window.keys(), column);
      case TopNPerGroup top -> ifAmong(top.keys(), column);
      case TableScan _, HeldScan _, Values _, Series _, UnionAll _ -> CLOSED;
      case Limit _, TopN _, PartialLimit _, Result _, TableWrite _ -> CLOSED;
    };
  }

  /** A side that is padded would get NULLs for the rows that it lost. */
  private static Descent toSide(Join join, int input) {
    return join.kind().pads(input == 0 ? Side.LEFT : Side.RIGHT) ? CLOSED : ROWS;
  }

  private static Descent ifAmong(List<Column> keys, Column column) {
    return keys.contains(column) ? GROUPS : CLOSED;
  }
}
