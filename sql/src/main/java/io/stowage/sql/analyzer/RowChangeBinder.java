package io.stowage.sql.analyzer;

import com.google.common.base.Suppliers;
import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.error.SqlState;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.planbuilder.WindowPlanner;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.RowChangeSyntax;
import io.stowage.sql.syntax.RowChangeSyntax.Action;
import io.stowage.sql.syntax.RowChangeSyntax.Verb;
import io.stowage.sql.syntax.RowChangeSyntax.WhenClause;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Binds a DELETE, UPDATE or MERGE to a query that returns one row for each change. Its outputs are
 * the id of the row to delete, or NULL; whether there is a new row; and that row's fields. A
 * statement that can write no row has only the first. For example:
 *
 * <pre>
 * MERGE INTO stock t USING delivery s ON t.id = s.id
 * WHEN MATCHED AND s.n = 0 THEN DELETE
 * WHEN MATCHED THEN UPDATE SET n = t.n + s.n
 * WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.n)
 *
 * SELECT row_id, clause = 1 OR row_id IS NULL, s.id,
 *        CASE WHEN clause = 1 THEN t.n + s.n WHEN row_id IS NULL THEN s.n END
 * FROM (SELECT *, CASE WHEN row_id IS NOT NULL AND s.n = 0 THEN 0
 *                      WHEN row_id IS NOT NULL THEN 1
 *                      WHEN row_id IS NULL THEN 2 END AS clause
 *       FROM delivery s LEFT JOIN stock t ON t.id = s.id)
 * </pre>
 */
final class RowChangeBinder {
  private final StatementBindingContext context;
  private final RowChangeSyntax change;
  private final Table table;
  private final Column rowId;
  private final List<Column> oldRow;
  private final LogicalPlan targetScan;
  private final FromClauseBinder.BoundFrom source;

  /** The clauses for unmatched rows see only the source. */
  private final NameScope matchedScope;

  private final NameScope unmatchedScope;
  private final List<Expr> conditions;
  private final TargetKeyEqualities equalities;

  /** Of an INSERT with ON CONFLICT: the keys whose conflicts it handles, and its new row. */
  private final List<TableConstraint> arbiters;

  private final List<Expr> proposedRow;
  private final Optional<OnConflictBinder> upsert;
  private final IdentityHashMap<WhenClause, List<Expr>> newRows = new IdentityHashMap<>();
  private final Supplier<Expr> firstClauseThatFits =
      Suppliers.memoize(this::bindFirstClauseThatFits);

  RowChangeBinder(StatementBindingContext context, RowChangeSyntax change, Table table) {
    this.context = context;
    this.change = change;
    this.table = table;
    NameScope outer = new QueryBinder(context).with(change.with(), NameScope.outermost());
    BoundQuery target = BoundQuery.scan(table, context.ids);
    Scan scan = (Scan) target.plan().operator();
    rowId = context.ids.fresh("row_id", DataType.BIGINT);
    oldRow = scan.columns();
    targetScan = LogicalPlan.of(scan.withRowIds(rowId));
    upsert = change.upsert().map(_ -> new OnConflictBinder(context, change, table, outer));
    arbiters = upsert.map(OnConflictBinder::arbiters).orElse(List.of());
    FromClauseBinder from = new FromClauseBinder(context, outer);
    source =
        upsert
            .map(
                binder ->
                    !change.deletesRows()
                        ? binder.withoutConflicts()
                        : actsOnAll(true) ? binder.proposed() : binder.markingRepeats())
            .map(
                rows ->
                    BoundQuery.of(
                        new RelationPlan(
                            rows.plan(), rows.row().stream().map(BoundExpression::of).toList()),
                        target.names()))
            .map(
                rows ->
                    from.source(
                        rows,
                        Optional.of(change.target().synthetic(SqlToken.Kind.WORD, "excluded"))))
            .orElseGet(() -> from.bind(change.source()));
    proposedRow =
        upsert.isEmpty()
            ? List.of()
            : source.names().columns().stream().map(column -> column.value().value()).toList();
    FromClauseNamespace targetNames =
        FromClauseNamespace.of(Optional.of(change.target()), target.names(), target.fields());
    if (!change.targetIsAlias()) {
      targetNames =
          targetNames.inSchema(
              new FromClauseNamespace.Schema(ObjectNames.schemaOf(table.name()), true));
    }
    ClauseContext clause = ClauseContext.plain(change.verb().name());
    FromClauseNamespace both = targetNames.joinedWith(source.names());
    matchedScope = outer.nested(context.mayRead(table.name()) ? both : source.names(), clause);
    unmatchedScope = outer.nested(source.names(), clause);
    conditions =
        change
            .condition()
            .map(it -> condition(new ExpressionBinder(context, matchedScope), it).conjuncts())
            .orElse(arbiters.isEmpty() ? List.of() : conflictIn(arbiters.getFirst()));
    equalities = TargetKeyEqualities.of(conditions, oldRow, source.plan().columns());
  }

  private Expr condition(ExpressionBinder binder, ExpressionSyntax written) {
    return forEachExecution(() -> List.of(binder.condition(written))).getFirst();
  }

  private List<Expr> forEachExecution(Supplier<List<Expr>> bind) {
    return context.environment.gathered().map(all -> all.lift(context.ids, bind)).orElseGet(bind);
  }

  private List<Expr> conflictIn(TableConstraint arbiter) {
    BoundKey old = BoundKey.of(context, arbiter, table.fields(), oldRow);
    return BoundKey.of(context, arbiter, table.fields(), proposedRow)
        .onlyWhere(old.condition())
        .conflictsWith(old.values());
  }

  /** Whether it is ON CONFLICT DO NOTHING, whose source has only the rows to insert. */
  private boolean onlyInserts() {
    return change.verb() == Verb.INSERT && !change.deletesRows();
  }

  private void requireConstraints(LogicalPlanBuilder plan, Expr hasNewRow, List<Expr> newRow) {
    var checks = new ConstraintCheckPlanner(context, table, plan, newRow);
    checks.requireChecks(hasNewRow);
    if (!arbiters.isEmpty()
        && !Collections.disjoint(arbiters.getFirst().fields(), keyEffects().updatedFields())) {
      refuseRepeatOfMovedKey(checks, arbiters.getFirst());
    }
    var keys = new ChangedKeyChecks(checks, change, keyEffects(), rowId, oldRow, hasNewRow);
    for (TableConstraint key : table.declaredKeys()) {
      if (!onlyInserts() || !arbiters.contains(key)) {
        keys.require(key, arbiters);
      }
    }
  }

  /**
   * All proposed rows meet the old ones at once, so a later one cannot find its key freed by an
   * earlier one.
   */
  private void refuseRepeatOfMovedKey(ConstraintCheckPlanner checks, TableConstraint arbiter) {
    BoundKey proposed = BoundKey.of(context, arbiter, table.fields(), proposedRow);
    Expr stays =
        ConditionalFunctionResolver.coalesce(
            Expr.and(checks.bind(arbiter).conflictsWith(proposed.values())), Literal.FALSE);
    checks.requireDistinct(
        proposed.onlyWhere(
            Expr.and(List.of(isMatch(true), ConditionalFunctionResolver.not(stays)))),
        SqlState.FEATURE_NOT_SUPPORTED,
        Literal.text(
            "ON CONFLICT DO UPDATE cannot change a key that is proposed twice; insert those rows in separate statements"));
  }

  BoundQuery bind() {
    LogicalPlanBuilder plan = joined();
    List<Expr> outputs = new ArrayList<>(List.of(rowId));
    if (change.verb() == Verb.MERGE || change.verb() == Verb.INSERT) {
      outputs.addAll(merged(plan));
    } else if (change.verb() == Verb.UPDATE) {
      if (change.source().isPresent()) {
        keepOneMatchOfEachRow(plan);
      }
      outputs.add(Literal.TRUE);
      outputs.addAll(newRow(change.clauses().getFirst()));
    }
    List<String> names =
        Stream.concat(
                Stream.of(rowId.name(), "has_new_row"), table.fields().stream().map(Field::name))
            .limit(outputs.size())
            .toList();
    List<BoundExpression> fields = new ArrayList<>();
    for (Expr output : outputs) {
      fields.add(
          BoundExpression.of(
              output instanceof Literal ? output : plan.column(output, names.get(fields.size()))));
    }
    if (change.writesRows() && !table.constraints().isEmpty()) {
      requireConstraints(
          plan,
          fields.get(1).value(),
          fields.stream().skip(2).map(BoundExpression::value).toList());
    }
    return BoundQuery.of(plan.select(fields), names);
  }

  /** Of gathered executions, each position that changes any rows, and their number. */
  BoundQuery countChanges() {
    LogicalPlanBuilder plan = joined();
    Column position =
        upsert.map(OnConflictBinder::position).orElseGet(() -> plan.build().columns().getLast());
    if (upsert.isPresent()) {
      var _ = merged(plan);
    }
    Column count = context.ids.fresh("count", DataType.BIGINT);
    var call =
        new AggregateCall(count, AggregateFunction.COUNT, Optional.empty(), Optional.empty());
    plan.add(new Aggregate(List.of(position), List.of(call), Optional.empty(), List.of()));
    return BoundQuery.of(RelationPlan.of(plan.build()), List.of(position.name(), count.name()));
  }

  UniqueKeyEffects keyEffects() {
    Set<Integer> updated = new HashSet<>();
    boolean insertsSourceKeys = equalities.areWholeCondition();
    for (WhenClause clause : change.clauses()) {
      if (clause.action() == Action.UPDATE || clause.action() == Action.INSERT) {
        List<Expr> row = newRow(clause);
        for (int field = 0; field < row.size(); field++) {
          Expr equated = equalities.sourceValues().get(field);
          if (clause.action() == Action.INSERT) {
            insertsSourceKeys &= equated == null || equated.equals(row.get(field));
          } else if (!row.get(field).equals(oldRow.get(field)) && !row.get(field).equals(equated)) {
            updated.add(field);
          }
        }
      }
    }
    return new UniqueKeyEffects(
        updated,
        change.has(Action.INSERT),
        insertsSourceKeys ? equalities.sourceValues().keySet() : Set.of());
  }

  private LogicalPlanBuilder joined() {
    if (onlyInserts()) {
      return new LogicalPlanBuilder(context.ids, source.plan())
          .extend(List.of(new Project.Assignment(rowId, Literal.nullOf(rowId.type()))));
    }

    if (context.environment.gathered().isPresent()) {
      // This binds the clauses, whose parameters the join must bring.
      var all =
          new GatheredRowChange(
              context.ids,
              context.environment.gathered().get(),
              table,
              oldRow,
              keyEffects().updatedFields());
      if (upsert.isEmpty()) {
        return all.matches(targetScan, conditions);
      }
      var _ = firstClauseThatFits.get();
      return new LogicalPlanBuilder(context.ids, all.proposals(source.plan(), upsert.get()))
          .join(JoinKind.LEFT, targetScan, conditions);
    }
    if (asksOnlyForAMatch()) {
      return new LogicalPlanBuilder(context.ids, targetScan)
          .join(JoinKind.SEMI, source.plan(), conditions);
    }
    return change.has(Action.INSERT)
        ? new LogicalPlanBuilder(context.ids, source.plan())
            .join(JoinKind.LEFT, targetScan, conditions)
        : new LogicalPlanBuilder(context.ids, targetScan)
            .join(JoinKind.INNER, source.plan(), List.of())
            .filter(conditions);
  }

  /**
   * Whether this is a DELETE that needs no pairs. The tables of a longer USING list may be linked
   * only through the target, and a condition that can fail has to keep its place.
   */
  private boolean asksOnlyForAMatch() {
    Set<Column> paired = new HashSet<>(oldRow);
    paired.addAll(source.plan().columns());
    return change.verb() == Verb.DELETE
        && change.source().isPresent()
        && !(source.plan().operator() instanceof Join)
        && conditions.stream()
            .allMatch(
                test ->
                    test.columns().allMatch(paired::contains)
                        && RuntimeErrorRisk.of(test) != RuntimeErrorRisk.ERROR);
  }

  /**
   * UPDATE changes a row once, however many rows of FROM match it. The row id alone would do as the
   * key. With the partition keys, rows that are still in their partitions need not move.
   */
  private void keepOneMatchOfEachRow(LogicalPlanBuilder plan) {
    List<Column> keys = new ArrayList<>();
    if (table.layout().partitioning() instanceof TablePartitioning.Partitioned partitioned) {
      partitioned.keys().forEach(field -> keys.add(oldRow.get(field)));
    }
    keys.add(rowId);
    Expr number = WindowPlanner.rowNumber(plan, keys, List.of());
    plan.filter(List.of(FunctionCall.predicate(ScalarFunction.EQUAL, number, Literal.bigint(1))));
  }

  /** Keeps the rows on which a clause acts, and returns the outputs that follow the row id. */
  private List<Expr> merged(LogicalPlanBuilder plan) {
    Column chosen = plan.column(firstClauseThatFits.get(), "clause");
    if (!actsOnAll(true) || (change.has(Action.INSERT) && !actsOnAll(false))) {
      plan.filter(List.of(ConditionalFunctionResolver.isNotNull(chosen)));
    }
    upsert.ifPresent(binder -> binder.refuseRepeats(plan));
    if (!change.writesRows()) {
      return List.of();
    }
    List<Expr> tests = new ArrayList<>();
    List<List<Expr>> rows = new ArrayList<>();
    for (int i = 0; i < change.clauses().size(); i++) {
      WhenClause clause = change.clauses().get(i);
      if (clause.action() == Action.UPDATE || clause.action() == Action.INSERT) {
        tests.add(
            actingClauses(clause.matched()).size() == 1
                ? isMatch(clause.matched())
                : FunctionCall.predicate(ScalarFunction.EQUAL, chosen, Literal.bigint(i)));
        rows.add(newRow(clause));
      }
    }
    List<Expr> outputs = new ArrayList<>();
    outputs.add(change.has(Action.DELETE) ? ConditionalFunctionResolver.or(tests) : Literal.TRUE);
    for (int field = 0; field < oldRow.size(); field++) {
      int position = field;
      outputs.add(
          choice(
              tests,
              rows.stream().map(row -> row.get(position)).toList(),
              oldRow.get(field).type()));
    }
    return outputs;
  }

  private Expr isMatch(boolean matched) {
    return matched
        ? ConditionalFunctionResolver.isNotNull(rowId)
        : ConditionalFunctionResolver.isNull(rowId);
  }

  private List<WhenClause> actingClauses(boolean matched) {
    return change.clauses().stream()
        .filter(clause -> clause.matched() == matched && clause.action() != Action.NOTHING)
        .toList();
  }

  /** Whether some clause acts on every matched row, or on every unmatched row. */
  private boolean actsOnAll(boolean matched) {
    return change.clauses().stream()
            .noneMatch(clause -> clause.matched() == matched && clause.action() == Action.NOTHING)
        && actingClauses(matched).stream().anyMatch(clause -> clause.condition().isEmpty());
  }

  /** The position of that clause, or NULL if there is none or it does nothing. */
  private Expr bindFirstClauseThatFits() {
    List<Expr> tests = new ArrayList<>();
    List<Expr> positions = new ArrayList<>();
    for (WhenClause clause : change.clauses()) {

      Expr condition =
          clause.condition().map(it -> condition(binderOf(clause), it)).orElse(Literal.TRUE);
      positions.add(
          clause.action() == Action.NOTHING
              ? Literal.nullOf(DataType.BIGINT)
              : Literal.bigint(tests.size()));
      tests.add(Expr.and(List.of(isMatch(clause.matched()), condition)));
    }
    return caseOf(tests, positions, DataType.BIGINT);
  }

  /** A value that all clauses store needs no CASE, and so keeps its partitioning and order. */
  private Expr choice(List<Expr> tests, List<Expr> values, DataType type) {
    return values.stream().distinct().count() == 1
            && !context.subqueries.risk(values.getFirst()).matters()
        ? values.getFirst()
        : caseOf(tests, values, type);
  }

  private static Expr caseOf(List<Expr> tests, List<Expr> values, DataType type) {
    List<Expr> arguments = new ArrayList<>();
    for (int i = 0; i < tests.size(); i++) {
      arguments.addAll(List.of(tests.get(i), values.get(i)));
    }
    arguments.add(Literal.nullOf(type));
    return new FunctionCall(ScalarFunction.CASE, arguments, type);
  }

  private List<Expr> newRow(WhenClause clause) {
    return change.verb() == Verb.INSERT && !clause.matched()
        ? proposedRow
        : newRows.computeIfAbsent(clause, this::bindNewRow);
  }

  private List<Expr> bindNewRow(WhenClause clause) {
    Map<Integer, Expr> assigned = assignments(clause);
    // Inserted rows have their keys from the source, so updated rows take theirs from there too.
    Map<Integer, Expr> fromSource =
        change.has(Action.INSERT) ? equalities.sourceValues() : Map.of();
    context.ids.budget().spend(table.fields().size());
    List<Expr> row = new ArrayList<>();
    for (Field field : table.fields()) {
      Expr otherwise =
          clause.matched()
              ? fromSource.getOrDefault(row.size(), oldRow.get(row.size()))
              : new StoredExpressionBinder(context).defaultOf(field, unmatchedScope);
      row.add(assigned.getOrDefault(row.size(), otherwise));
    }
    return row;
  }

  private Map<Integer, Expr> assignments(WhenClause clause) {
    var binder = new SetClauseBinder(binderOf(clause), table, clause.action());
    SortedMap<Integer, Expr> assigned = new TreeMap<>();
    Iterator<Expr> values =
        forEachExecution(
                () -> {
                  assigned.putAll(binder.bind(clause.assignments()));
                  return List.copyOf(assigned.values());
                })
            .iterator();
    assigned.replaceAll((_, _) -> values.next());
    return assigned;
  }

  private ExpressionBinder binderOf(WhenClause clause) {
    return new ExpressionBinder(context, clause.matched() ? matchedScope : unmatchedScope);
  }
}
