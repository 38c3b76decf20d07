package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.planbuilder.WindowPlanner;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.subquery.RowCountBound;
import io.stowage.sql.syntax.RowChangeSyntax;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.FixedScaleColumns;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Binds the rows that an INSERT with ON CONFLICT proposes, and finds the keys whose conflicts it
 * handles, its arbiters. {@link RowChangeBinder} then treats DO UPDATE as a MERGE on the arbiter.
 * For DO NOTHING, the rows that conflict are left out here.
 */
final class OnConflictBinder {

  private final StatementBindingContext context;
  private final Table table;
  private final LogicalPlanBuilder rows;
  private final List<Column> row;
  private final RelationOrder order;
  private final List<TableConstraint> arbiters;
  private Expr recursLater = Literal.FALSE;

  /** The column by which the latest {@link ProposedRows} are ordered first, if any. */
  private Optional<Column> position;

  /** Rows of the table's fields. Their plan may have other columns too. */
  record ProposedRows(LogicalPlan plan, List<Column> row) {}

  OnConflictBinder(
      StatementBindingContext context, RowChangeSyntax change, Table table, NameScope outer) {
    this.context = context;
    this.table = table;
    RowChangeSyntax.Upsert upsert = change.upsert().orElseThrow();
    var inserted = new InsertedRowBinder(context, table, upsert.columns());
    BoundQuery query =
        upsert
            .query()
            .map(written -> new QueryBinder(context).bind(written, outer, inserted.targets()))
            .orElseGet(
                () -> BoundQuery.of(RelationPlan.of(LogicalPlanBuilder.oneRow()), List.of()));
    context.volatileReads.noteInserted(query.plan());
    LogicalPlanBuilder plan = new LogicalPlanBuilder(context.ids, query.plan());
    rows = plan;
    row =
        context
            .environment
            .readings()
            .writingOutputs(() -> inserted.complete(plan, query.fields()));
    order = query.order();
    position = order.keys().stream().findFirst().map(SortKey::column);
    arbiters = findArbiters(upsert, change.target());
  }

  /** Of gathered executions, the column with each proposed row's position among all. */
  Column position() {
    return position.orElseThrow();
  }

  /** The columns of the proposed rows, one for each field. */
  List<Column> row() {
    return row;
  }

  List<TableConstraint> arbiters() {
    return arbiters;
  }

  /**
   * As in PostgreSQL, a proposed row must meet NOT NULL and the CHECKs even if it is not inserted.
   */
  ProposedRows proposed() {
    var checks = new ConstraintCheckPlanner(context, table, rows, row);
    IntStream.range(0, row.size())
        .filter(field -> table.fields().get(field).rules().required())
        .forEach(checks::requireNotNull);
    checks.requireChecks(Literal.TRUE);
    return new ProposedRows(
        context.decorrelator.decorrelate(context.random.resolve(rows.build())), row);
  }

  /**
   * The proposed rows that conflict neither with the table's, nor with one that is inserted before
   * them.
   */
  ProposedRows withoutConflicts() {
    LogicalPlan all = proposed().plan();
    LogicalPlanBuilder kept = new LogicalPlanBuilder(context.ids, all);
    List<SortKey> sequence = addSequence(kept);
    var checks = new ConstraintCheckPlanner(context, table, kept, row);
    for (TableConstraint arbiter : arbiters) {
      kept.filter(
          List.of(
              ConditionalFunctionResolver.not(
                  checks.isAmong(
                      checks.bind(arbiter), checks.storedKeys(arbiter, _ -> Literal.TRUE)))));
    }
    return RowCountBound.of(all) == RowCountBound.ANY
        ? withoutRivals(kept, sequence)
        : new ProposedRows(kept.build(), row);
  }

  /**
   * Keeps the rows that would be inserted if they came one by one. A row wins if it is the first
   * with each of its keys. With two keys, a row may also win because the one before it lost: of (1,
   * a), (2, a) and (2, b), the first and the last are inserted. So the rows that share no key with
   * a winner go into another round of a recursion, until there are none.
   */
  private ProposedRows withoutRivals(LogicalPlanBuilder plan, List<SortKey> sequence) {
    if (arbiters.size() <= 1) {
      return new ProposedRows(
          plan.filter(List.of(isFirst(plan, keysOf(row), sequence))).build(), row);
    }
    RecursionPlanner recursion = new RecursionPlanner(context);
    List<Column> carried =
        Stream.concat(row.stream(), sequence.stream().map(SortKey::column)).toList();
    MaterializedScan first = recursion.term(round(plan, carried, sequence));
    MaterializedScan previous = recursion.rows(first.columns(), Optional.empty());
    LogicalPlan before = recursion.reading(previous).plan();
    LogicalPlanBuilder open =
        new LogicalPlanBuilder(context.ids, before)
            .filter(List.of(ConditionalFunctionResolver.not(before.columns().getLast())));
    MaterializedScan next =
        recursion.term(round(open, before.columns().subList(0, carried.size()), sequence));
    MaterializedScan all =
        recursion.rows(
            first.columns(),
            Optional.of(
                new RecursiveRows.Rounds(
                    first, next, previous, Optional.empty(), Optional.empty())));
    position = position.map(_ -> all.columns().get(row.size()));
    return new ProposedRows(
        LogicalPlan.of(new Filter(all.columns().getLast()), LogicalPlan.of(all)),
        all.columns().subList(0, row.size()));
  }

  /**
   * The rows that win or are still open, each followed by whether it wins.
   *
   * @param carried a row's fields, and then its value for each key of the sequence
   */
  private RelationPlan round(
      LogicalPlanBuilder plan, List<Column> carried, List<SortKey> sequence) {
    List<BoundKey> keys = keysOf(carried.subList(0, row.size()));
    Column wins =
        isFirst(
            plan,
            keys,
            IntStream.range(0, sequence.size())
                .mapToObj(
                    i -> new SortKey(carried.get(row.size() + i), sequence.get(i).direction()))
                .toList());
    Expr isOpen = ConditionalFunctionResolver.not(meetsWinner(plan, keys, wins));
    return plan.filter(List.of(ConditionalFunctionResolver.or(List.of(wins, isOpen))))
        .select(Stream.concat(carried.stream(), Stream.of(wins)).map(BoundExpression::of).toList());
  }

  private List<BoundKey> keysOf(List<Column> fields) {
    return arbiters.stream().map(key -> BoundKey.of(context, key, table.fields(), fields)).toList();
  }

  /** Whether a row is the first with each of its keys. */
  private static Column isFirst(
      LogicalPlanBuilder plan, List<BoundKey> keys, List<SortKey> sequence) {
    List<Expr> follows = new ArrayList<>(List.of(Literal.FALSE));
    for (BoundKey key : keys) {
      Expr number = WindowPlanner.rowNumber(plan, key.groups(plan), sequence);
      follows.add(
          Expr.and(
              List.of(
                  key.applies(),
                  FunctionCall.predicate(ScalarFunction.GREATER, number, Literal.bigint(1)))));
    }
    return plan.column(
        ConditionalFunctionResolver.not(ConditionalFunctionResolver.or(follows)), "is_first");
  }

  private static Expr meetsWinner(LogicalPlanBuilder plan, List<BoundKey> keys, Column wins) {
    List<Expr> settled = new ArrayList<>();
    for (BoundKey key : keys.reversed()) {
      WindowPlanner rivals = new WindowPlanner(plan, key.groups(plan), List.of());
      settled.add(
          Expr.and(
              List.of(
                  key.applies(),
                  rivals
                      .call("bool_or", List.of(BoundExpression.of(wins)), WindowFrame.WHOLE)
                      .value())));
      rivals.finish();
    }
    return ConditionalFunctionResolver.or(settled);
  }

  /** The proposed rows for a DO UPDATE with a WHERE, with the column {@link #recursLater}. */
  ProposedRows markingRepeats() {
    LogicalPlanBuilder plan = new LogicalPlanBuilder(context.ids, proposed().plan());
    List<SortKey> sequence = addSequence(plan);
    BoundKey key = BoundKey.of(context, arbiters.getFirst(), table.fields(), row);
    WindowPlanner rivals = new WindowPlanner(plan, key.groups(plan), sequence);
    Expr number = rivals.call("row_number", List.of(), WindowFrame.WHOLE).value();
    Expr count = rivals.call("count", List.of(), WindowFrame.WHOLE).value();
    rivals.finish();
    recursLater =
        plan.column(
            Expr.and(
                List.of(key.applies(), FunctionCall.predicate(ScalarFunction.LESS, number, count))),
            "recurs");
    return new ProposedRows(plan.build(), row);
  }

  /**
   * As in PostgreSQL, a later row must not meet one that was written, even if WHERE leaves it out.
   */
  void refuseRepeats(LogicalPlanBuilder written) {
    if (!recursLater.equals(Literal.FALSE)) {
      new ConstraintCheckPlanner(context, table, written, row)
          .refuseIf(
              recursLater,
              SqlState.CARDINALITY_VIOLATION,
              Literal.text(
                  "ON CONFLICT DO UPDATE cannot affect a row a second time; use DISTINCT ON"));
    }
  }

  /** Adds the columns that give the order in which the rows are proposed. */
  private List<SortKey> addSequence(LogicalPlanBuilder plan) {
    List<SortKey> keys = context.orders.read(order);
    return arbiters.size() <= 1 && !new RowIdentityPlanner(context).isCheap(plan.build())
        ? keys
        : context.orders.withoutTies(plan, order).keys();
  }

  private List<TableConstraint> findArbiters(RowChangeSyntax.Upsert upsert, SqlToken target) {
    if (upsert.constraint().isPresent()) {
      return List.of(named(upsert.constraint().get()));
    }
    if (upsert.keys().isEmpty()) {
      return table.declaredKeys();
    }
    BoundQuery scan = BoundQuery.scan(table, context.ids);
    var binder =
        new ExpressionBinder(
            context,
            NameScope.outermost()
                .nested(
                    FromClauseNamespace.of(Optional.of(target), scan.names(), scan.fields()),
                    ClauseContext.plain("ON CONFLICT")));
    Set<Expr> wanted = formsOf(binder.bind(upsert.keys()).stream());
    List<Expr> known =
        ExpressionSimplifier.condition(
                upsert.predicate().map(binder::condition).orElse(Literal.TRUE))
            .conjuncts();
    List<TableConstraint> found =
        table.declaredKeys().stream()
            .filter(
                key -> {
                  Function<String, BoundExpression> bind =
                      sql ->
                          new StoredExpressionBinder(context)
                              .of(key, sql, table.fields(), scan.plan().columns());
                  return formsOf(key.keys().stream().map(bind)).equals(wanted)
                      && key.condition().map(bind).stream()
                          .allMatch(
                              condition ->
                                  known.containsAll(
                                      ExpressionSimplifier.condition(
                                              TypeCoercion.condition(condition))
                                          .conjuncts()));
                })
            // The strictest comes first, and a row that conflicts in any of them conflicts in that.
            .sorted(
                Comparator.comparing((TableConstraint key) -> key.condition().isPresent())
                    .thenComparing(key -> !key.nullsEqual()))
            .toList();
    if (found.isEmpty()) {
      throw upsert
          .keys()
          .getFirst()
          .token()
          .error(
              SqlState.INVALID_COLUMN_REFERENCE,
              "table \"%s\" has no key or unique index that matches ON CONFLICT; add one, or use MERGE"
                  .formatted(table.name()));
    }
    return found;
  }

  private static Set<Expr> formsOf(Stream<BoundExpression> keys) {
    return keys.map(key -> FixedScaleColumns.stored(key.value())).collect(Collectors.toSet());
  }

  private TableConstraint named(SqlToken name) {
    TableConstraint constraint =
        table.constraints().stream()
            .filter(each -> each.name().equals(name.value()))
            .findAny()
            .orElseThrow(
                () ->
                    name.error(
                        SqlState.UNDEFINED_OBJECT,
                        "table \"%s\" has no constraint \"%s\""
                            .formatted(table.name(), name.value())));
    if (!constraint.kind().isKey()) {
      throw name.error(
          SqlState.WRONG_OBJECT_TYPE, "constraint \"%s\" is not a key".formatted(name.value()));
    }
    return constraint;
  }
}
