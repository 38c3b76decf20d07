package io.stowage.sql.analyzer;

import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.subquery.Decorrelator;
import io.stowage.sql.subquery.SharedSubplans;
import io.stowage.sql.subquery.SubqueryCalls;

/** What all the queries of one statement share while they are bound. */
final class StatementContext {
  final Environment environment;
  final ColumnIds ids = new ColumnIds();
  final ConstantColumns constants = new ConstantColumns();
  final SubqueryCalls subqueries = new SubqueryCalls(ids);
  final SharedSubplans shared = new SharedSubplans(subqueries);
  final Decorrelator decorrelator = new Decorrelator(subqueries, shared);

  StatementContext(Environment environment) {
    this.environment = environment;
  }
}
