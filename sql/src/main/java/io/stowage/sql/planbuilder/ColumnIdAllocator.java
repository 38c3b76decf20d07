package io.stowage.sql.planbuilder;

import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;

/** Hands out the columns of one query, each with an id of its own. */
public final class ColumnIdAllocator {
  /** Sets of columns have a bit for each id, so every further column slows all later passes. */
  private static final int STEPS_PER_COLUMN = 10;

  private final PlanBuildingBudget budget = new PlanBuildingBudget();
  private int next = 1;

  public Column fresh(String name, DataType type) {
    budget.spend(STEPS_PER_COLUMN);
    return new Column(next++, name, type);
  }

  public Column like(Column column) {
    return fresh(column.name(), column.type());
  }

  /** The query's work budget, which is shared by everything that builds a part of its plan. */
  public PlanBuildingBudget budget() {
    return budget;
  }
}
