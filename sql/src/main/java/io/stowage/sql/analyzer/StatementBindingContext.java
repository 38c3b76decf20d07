package io.stowage.sql.analyzer;

import io.stowage.model.table.View;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.subquery.SharedSubplanRegistry;
import io.stowage.sql.subquery.SubqueryDecorrelator;
import io.stowage.sql.subquery.SubqueryPlaceholders;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** What all the queries of one statement share while they are bound. */
final class StatementBindingContext {
  final BindingEnvironment environment;

  /** The views whose queries are being bound just now, the innermost first. */
  final Deque<View> expanding = new ArrayDeque<>();

  final ColumnIdAllocator ids = new ColumnIdAllocator();
  final ConstantColumnInliner constants = new ConstantColumnInliner();
  final SubqueryPlaceholders subqueries = new SubqueryPlaceholders(ids);
  final SharedSubplanRegistry shared = new SharedSubplanRegistry(subqueries);
  final SubqueryDecorrelator decorrelator = new SubqueryDecorrelator(subqueries, shared);

  StatementBindingContext(BindingEnvironment environment) {
    this.environment = environment;
  }

  /** The zone in which the view that is being bound was created; empty outside views. */
  Optional<SqlTimeZone> zoneOfView() {
    return Optional.ofNullable(expanding.peek())
        .map(view -> SqlTimeZone.ofSetting(view.timeZone()));
  }
}
