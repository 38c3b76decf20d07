package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * Loads one input into a table and streams the other past it; without keys, that is nested loops.
 * It can keep the order of the streamed side unless it must track matches of the build side.
 */
public record HashJoin(Join join, Side build) implements PhysicalJoin {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return join.output();
  }
}
