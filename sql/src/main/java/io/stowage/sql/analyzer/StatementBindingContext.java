package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.subquery.SharedSubplanRegistry;
import io.stowage.sql.subquery.SubqueryDecorrelator;
import io.stowage.sql.subquery.SubqueryPlaceholders;
import io.stowage.sql.typing.BoundExpression;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** What all the queries of one statement share while they are bound. */
final class StatementBindingContext {
  final BindingEnvironment environment;

  /** The views whose queries are being bound just now, the innermost first. */
  final Deque<View> expanding = new ArrayDeque<>();

  /**
   * The names of the NULLs that stand for columns which views' tables have lost. Each is the error
   * for reading it. A copy of a subplan keeps its columns' names, but not their ids.
   */
  final Set<String> absentColumns = new HashSet<>();

  /** Where each recursive query that is being bound has read its previous round. */
  final Map<MaterializedScan, Set<SqlToken>> readsOfRecursions = new HashMap<>();

  /** The plans of the WITH queries that are planned as a subquery of their only reader. */
  final Set<LogicalPlan> inlinedQueries = Collections.newSetFromMap(new IdentityHashMap<>());

  final ColumnIdAllocator ids = new ColumnIdAllocator();
  final ConstantColumnInliner constants = new ConstantColumnInliner();
  final SubqueryPlaceholders subqueries = new SubqueryPlaceholders(ids);
  final SharedSubplanRegistry shared = new SharedSubplanRegistry(subqueries);
  final SubqueryDecorrelator decorrelator = new SubqueryDecorrelator(subqueries, shared);

  /**
   * For each column of a scan whose table has a primary key, that key as GROUP BY would have it.
   */
  final Map<Column, List<Expr>> primaryKeys = new HashMap<>();

  final RandomValuePlanner random = new RandomValuePlanner(this);
  final RelationOrderPlanner orders = new RelationOrderPlanner(this);
  final WholeRowReferences wholeRows = new WholeRowReferences();
  final VolatileReads volatileReads = new VolatileReads(subqueries);

  private final NameResolution resolution;
  private final Deque<SqlTimeZone> zonesOfLiterals = new ArrayDeque<>();

  StatementBindingContext(BindingEnvironment environment, NameResolution resolution) {
    this.environment = environment;
    this.resolution = resolution;
  }

  /**
   * The value of a function that describes the session. Within a view, too, it is the session that
   * reads it.
   */
  Optional<BoundExpression> sessionValue(String function) {
    return function.equals("current_schema")
        ? Optional.of(
            BoundExpression.of(
                resolution
                    .currentSchema()
                    .map(Literal::text)
                    .orElse(Literal.nullOf(DataType.TEXT))))
        : environment.sessionValue(function);
  }

  /**
   * Whether the text that is being bound may read or call an object. That of a view or a function
   * can name only its inputs, whose rights the catalog has checked.
   */
  boolean mayRead(String object) {
    return !expanding.isEmpty() || environment.tables().isReadable(object);
  }

  boolean isInFunction() {
    return !expanding.isEmpty() && expanding.getFirst().isFunction();
  }

  /**
   * Binds stored SQL, whose literals are read in this zone. Its casts and functions use the
   * session's.
   */
  <T> T withLiteralsIn(SqlTimeZone zone, Supplier<T> work) {
    zonesOfLiterals.push(zone);
    try {
      return work.get();
    } finally {
      zonesOfLiterals.pop();
    }
  }

  /** Empty in the statement's own text. */
  Optional<SqlTimeZone> zoneOfLiterals() {
    return Optional.ofNullable(zonesOfLiterals.peek());
  }
}
