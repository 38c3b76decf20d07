package io.stowage.sql.analyzer;

import io.stowage.model.expr.SortKey;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.subquery.RowCountBound;
import java.util.List;
import java.util.function.Supplier;

/**
 * Adds the keys of a {@link RelationOrder} that change a plan even if nothing reads them: the
 * identity of the rows whose arrays are unnested, and the rounds of a recursion. A statement is
 * first bound without them, and again with them if anything has {@linkplain #read read} such an
 * order.
 */
final class RelationOrderPlanner {
  private final StatementBindingContext context;
  private boolean isMissed;
  private boolean defers = true;

  RelationOrderPlanner(StatementBindingContext context) {
    this.context = context;
  }

  /** Binds a whole statement, twice if necessary. */
  BoundQuery bind(Supplier<BoundQuery> statement) {
    BoundQuery bound = statement.get();
    if (!isMissed) {
      return bound;
    }
    defers = false;
    return statement.get();
  }

  boolean defers() {
    return defers;
  }

  /** The keys, for something whose result depends on them. */
  List<SortKey> read(RelationOrder order) {
    isMissed |= order.ties() == RelationOrder.Ties.DEFERRED;
    return order.keys();
  }

  /** The order of rows that each become several, which must stay together. */
  RelationOrder beforeExpansion(LogicalPlanBuilder rows, RelationOrder order) {
    return defers && hasTies(rows, order) ? order.deferred() : withoutTies(rows, order);
  }

  /** Orders the rows that are tied as they are stored. */
  RelationOrder withoutTies(LogicalPlanBuilder rows, RelationOrder order) {
    List<SortKey> keys = order.keys();
    if (hasTies(rows, order)) {
      RowIdentityPlanner.Identified identified =
          new RowIdentityPlanner(context).identify(rows.build());
      rows.continueFrom(identified.plan());
      keys =
          RelationOrder.both(keys, identified.identity().stream().map(SortKey::ascending).toList());
    }
    return new RelationOrder(keys, order.sorted(), RelationOrder.Ties.NONE);
  }

  private static boolean hasTies(LogicalPlanBuilder rows, RelationOrder order) {
    return order.ties() != RelationOrder.Ties.NONE
        && RowCountBound.of(rows.build()) == RowCountBound.ANY;
  }
}
