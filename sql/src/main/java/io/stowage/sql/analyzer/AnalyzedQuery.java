package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.ParsedQuery;
import io.stowage.sql.parser.StoredViewText;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.rewrite.PlanNormalizer;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.RowChangeSyntax;
import io.stowage.sql.typing.BoundExpression;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A statement's query after name resolution and decorrelation. Its plan still lacks the root
 * operator, which sends the rows to the client or writes them to a table.
 */
public final class AnalyzedQuery {
  private final StatementBindingContext context;
  private final BoundQuery query;
  private final LogicalPlanBuilder plan;

  private final boolean hasDistinctOn;

  private AnalyzedQuery(StatementBindingContext context, BoundQuery query) {
    this(context, query, false);
  }

  private AnalyzedQuery(StatementBindingContext context, BoundQuery query, boolean hasDistinctOn) {
    this.hasDistinctOn = hasDistinctOn;
    this.context = context;
    this.query = query;
    this.plan =
        new LogicalPlanBuilder(
            context.ids, context.decorrelator.decorrelate(context.random.resolve(query.plan())));
  }

  /** {@code targets} are the fields that an INSERT fills, and otherwise empty. */
  public static AnalyzedQuery of(
      QueryExpression query, BindingEnvironment environment, List<Field> targets) {
    StatementBindingContext context =
        new StatementBindingContext(environment, query.token().resolution());
    return new AnalyzedQuery(
        context,
        context.orders.bind(
            () -> new QueryBinder(context).bind(query, NameScope.outermost(), targets)),
        hasDistinctOn(query));
  }

  private static boolean hasDistinctOn(QueryBody body) {
    return body instanceof QueryExpression query
        ? (query.orderBy().isEmpty() || !(query.body() instanceof QueryExpression))
            && hasDistinctOn(query.body())
        : body instanceof QueryBody.Select select && !select.distinctOn().isEmpty();
  }

  /** Whether its ORDER BY is that of a DISTINCT ON, which has no other way to choose its rows. */
  public boolean mayOrderOnlyToChoose() {
    return hasDistinctOn;
  }

  /** The rows that a DELETE, UPDATE or MERGE changes, as {@link RowChangeBinder} describes them. */
  public static AnalyzedQuery of(
      RowChangeSyntax change, Table target, BindingEnvironment environment) {
    StatementBindingContext context =
        new StatementBindingContext(environment, change.target().resolution());
    BoundQuery rows =
        context.orders.bind(
            () ->
                context.wholeRows.bind(() -> new RowChangeBinder(context, change, target).bind()));
    context.volatileReads.requireNoneOf(target);
    return new AnalyzedQuery(context, rows);
  }

  /** See {@link RowChangeBinder#countChanges}. */
  public static AnalyzedQuery countsOf(
      RowChangeSyntax change, Table target, BindingEnvironment environment) {
    StatementBindingContext context =
        new StatementBindingContext(environment, change.target().resolution());
    return new AnalyzedQuery(
        context,
        context.orders.bind(
            () ->
                context.wholeRows.bind(
                    () -> new RowChangeBinder(context, change, target).countChanges())));
  }

  public static UniqueKeyEffects keyEffectsOf(
      RowChangeSyntax change, Table target, BindingEnvironment environment) {
    return new RowChangeBinder(
            new StatementBindingContext(environment, change.target().resolution()), change, target)
        .keyEffects();
  }

  /** All the rows of a table. */
  public static AnalyzedQuery of(Table table, BindingEnvironment environment) {
    StatementBindingContext context =
        new StatementBindingContext(environment, NameResolution.PUBLIC);
    return new AnalyzedQuery(context, BoundQuery.scan(table, context.ids));
  }

  /**
   * All the rows of a table, each followed by what these expressions of a USING make of it, and
   * then by its row id.
   */
  public static AnalyzedQuery of(
      Table table, List<ExpressionSyntax> using, BindingEnvironment environment) {
    StatementBindingContext context =
        new StatementBindingContext(
            environment,
            using.stream()
                .findAny()
                .map(it -> it.token().resolution())
                .orElse(NameResolution.PUBLIC));
    BoundQuery rows = BoundQuery.scan(table, context.ids);
    Optional<SqlToken> name =
        using.stream()
            .findAny()
            .map(
                it ->
                    it.token()
                        .synthetic(SqlToken.Kind.QUOTED_NAME, ObjectNames.localName(table.name())));
    NameScope scope =
        NameScope.outermost()
            .nested(
                FromClauseNamespace.of(name, rows.names(), rows.fields()),
                ClauseContext.plain("USING"));
    Column rowId = context.ids.fresh("row_id", DataType.BIGINT);
    List<BoundExpression> fields =
        Stream.of(
                rows.fields(),
                new ExpressionBinder(context, scope).bind(using),
                List.of(BoundExpression.of(rowId)))
            .flatMap(List::stream)
            .toList();
    LogicalPlan scan = LogicalPlan.of(((Scan) rows.plan().operator()).withRowIds(rowId));
    return new AnalyzedQuery(
        context, new BoundQuery(scan, rows.names(), fields, RelationOrder.NONE, false));
  }

  /** A view's own query, with its ORDER BY. */
  public static AnalyzedQuery of(View view, BindingEnvironment environment) {
    StatementBindingContext context =
        new StatementBindingContext(environment, NameResolution.PUBLIC);
    return new AnalyzedQuery(
        context,
        context.orders.bind(() -> new RelationBinder(context).definitionOf(view)),
        hasDistinctOn(ParsedQuery.parseStored(new StoredViewText(view).tokens()).tree()));
  }

  /** The value that a field's computed DEFAULT has now, and whether each row gets another. */
  public record DefaultValue(Expr value, boolean isRandom) {}

  public static DefaultValue defaultOf(Field field, BindingEnvironment environment) {
    var context = new StatementBindingContext(environment, NameResolution.PUBLIC);
    Expr value =
        new StoredExpressionBinder(context)
            .defaultOf(field, NameScope.outermost().in(ClauseContext.plain("VALUES")));
    return new DefaultValue(value, context.random.calls() > 0);
  }

  /** A field's DEFAULT for each row of the plan. */
  public Expr defaultOf(Field field) {
    return new StoredExpressionBinder(context).defaultOf(field, NameScope.outermost());
  }

  /** Throws if this query would have to see the rows that it inserts. */
  public void requireIndependentOf(Table target) {
    context.volatileReads.noteInserted(query.plan());
    context.volatileReads.requireNoneOf(target);
  }

  /**
   * Makes rows of a table from the outputs, which go into these columns, and checks them.
   *
   * @param stays tests whether the table keeps one of its rows, given the columns of that
   */
  public List<Column> insertedInto(
      Table table, List<SqlToken> columns, Function<List<Column>, Expr> stays) {
    List<Column> row = new InsertedRowBinder(context, table, columns).complete(plan, fields());
    requireConstraints(table, row, List.of());
    var checks = new ConstraintCheckPlanner(context, table, plan, row);
    for (TableConstraint constraint : table.declaredKeys()) {
      BoundKey key = checks.bind(constraint);
      checks.requireAbsent(key, checks.storedKeys(constraint, stays), checks.violation(key, true));
    }
    return row;
  }

  /**
   * Checks these rows as if they were all of the table's, and that the fields {@code notNull} have
   * values.
   */
  public void requireConstraints(Table table, List<Column> row, List<Integer> notNull) {
    var checks = new ConstraintCheckPlanner(context, table, plan, row);
    notNull.forEach(checks::requireNotNull);
    checks.requireChecks(Literal.TRUE);
    for (TableConstraint constraint : table.declaredKeys()) {
      BoundKey key = checks.bind(constraint);
      checks.requireDistinct(key, SqlState.UNIQUE_VIOLATION, checks.violation(key, true));
    }
  }

  /** The plan so far, to which the root's columns may still be added. */
  public LogicalPlanBuilder plan() {
    return plan;
  }

  public List<String> names() {
    return query.names();
  }

  public List<BoundExpression> fields() {
    return query.fields();
  }

  /** The top-level ORDER BY. */
  public List<SortKey> order() {
    return query.isOrderInherited() ? List.of() : query.order().sorted();
  }

  /**
   * The order in which a client gets the rows, which may also be that of the subquery that the
   * query reads.
   */
  public List<SortKey> resultOrder() {
    return query.order().sorted();
  }

  public LogicalQuery rootedIn(LogicalOperator root) {
    LogicalQuery whole = context.shared.query(context.random.resolve(plan.add(root).build()));
    if (!context.absentColumns.isEmpty()) {
      requireNoAbsentColumn(PlanNormalizer.withoutUnusedColumns(whole));
    }
    return whole;
  }

  /** A view that an older release created may need a column that it has not marked as used. */
  private void requireNoAbsentColumn(LogicalQuery pruned) {
    Optional<String> problem =
        pruned
            .nodes()
            .flatMap(node -> node.columns().stream())
            .map(Column::name)
            .filter(context.absentColumns::contains)
            .findFirst();
    if (problem.isPresent()) {
      throw new StowageException(SqlState.UNDEFINED_COLUMN, problem.get());
    }
  }
}
