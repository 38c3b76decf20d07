package io.stowage.sql.analyzer;

import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.subquery.SharedSubplanRegistry;
import io.stowage.sql.subquery.SubqueryDecorrelator;
import io.stowage.sql.subquery.SubqueryPlaceholders;

/** What all the queries of one statement share while they are bound. */
final class StatementBindingContext {
  final BindingEnvironment environment;
  final ColumnIdAllocator ids = new ColumnIdAllocator();
  final ConstantColumnInliner constants = new ConstantColumnInliner();
  final SubqueryPlaceholders subqueries = new SubqueryPlaceholders(ids);
  final SharedSubplanRegistry shared = new SharedSubplanRegistry(subqueries);
  final SubqueryDecorrelator decorrelator = new SubqueryDecorrelator(subqueries, shared);

  StatementBindingContext(BindingEnvironment environment) {
    this.environment = environment;
  }
}
