package io.stowage.sql.rewrite.draft;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.type.DataType;
import java.util.List;

/** Makes columns whose ids no operator of a query uses. */
public final class FreshColumnIdAllocator {
  private int lastId;

  public FreshColumnIdAllocator(LogicalQuery query) {
    query.shared().values().forEach(this::skipIdsOf);
    skipIdsOf(query.root());
  }

  public Column next(String name, DataType type) {
    return new Column(++lastId, name, type);
  }

  private void skipIdsOf(LogicalPlan plan) {
    for (Column column : plan.operator().columns(List.of(List.of()))) {
      lastId = Math.max(lastId, column.id());
    }
    plan.inputs().forEach(this::skipIdsOf);
  }
}
