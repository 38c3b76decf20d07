package io.stowage.sql.analyzer;

import com.google.common.base.Splitter;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.View;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.FunctionDeclaration;
import io.stowage.sql.parser.ParsedQuery;
import io.stowage.sql.parser.StoredViewText;
import io.stowage.sql.parser.ViewFileCalls;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.planbuilder.WindowPlanner;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ComparisonKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Binds the name of a table to a scan, and that of a view to the view's query. The optimizer thus
 * reuses the layouts of the tables below it as in any subquery.
 */
record RelationBinder(StatementBindingContext context) {
  static final int MOST_NESTED_VIEWS = 64;

  private static final Set<String> BEFORE_STAR = SqlToken.words("select distinct all , .");

  BoundQuery bind(List<SqlToken> name) {
    return bind(name, _ -> {});
  }

  /**
   * Within a view, {@code onPresent} is given the same rows with all the columns that they have
   * now.
   */
  BoundQuery bind(List<SqlToken> name, Consumer<BoundQuery> onPresent) {
    Optional<View.Input> input = viewInput(name);
    if (input.isEmpty()) {
      return bind(CanonicalTableName.of(name));
    }
    BoundQuery present = bind(input.get().relation());
    onPresent.accept(present);
    return context.isInFunction()
        ? asKnownToFunction(input.get(), present)
        : asKnownTo(input.get(), present);
  }

  /**
   * Gives renamed columns the names by which the function's body knows them, and leaves out those
   * that were added later. Those that it does not name stay if it returns the table's rows, or if
   * they may replace some that a {@code *} has lost.
   */
  private BoundQuery asKnownToFunction(View.Input input, BoundQuery present) {
    if (input.columns().isEmpty()) {
      return present;
    }
    View function = context.expanding.getFirst();
    List<SqlToken> tokens = TokenCursor.of(function.query()).takeUntil(_ -> false);
    Set<String> taken = new HashSet<>();
    tokens.stream().filter(SqlToken::isName).forEach(token -> taken.add(token.value()));
    Map<String, String> knownAs = new HashMap<>();
    Set<String> dropped = new HashSet<>();
    for (View.InputColumn column : input.columns()) {
      String known = column.field().name();
      column
          .presentName()
          .filter(present.names()::contains)
          .ifPresentOrElse(name -> knownAs.put(name, known), () -> dropped.add(known));
    }
    // A column that the body does not name may stand in for a dropped one.
    knownAs
        .entrySet()
        .removeIf(it -> dropped.contains(it.getKey()) && !taken.contains(it.getValue()));
    boolean returnsItsRows =
        FunctionDeclaration.parse(TokenCursor.of(function.query()))
            .tableOfRows(function)
            .equals(Optional.of(input.relation()));
    boolean starMayLackColumns =
        !dropped.isEmpty()
            && IntStream.range(1, tokens.size())
                .anyMatch(i -> tokens.get(i).is("*") && tokens.get(i - 1).isOneOf(BEFORE_STAR));
    if (!returnsItsRows && !starMayLackColumns) {
      taken.addAll(present.names());
    }
    taken.removeAll(dropped);
    taken.removeAll(knownAs.keySet());
    List<Integer> kept =
        IntStream.range(0, present.names().size())
            .filter(i -> !taken.contains(present.names().get(i)))
            .boxed()
            .toList();
    return BoundQuery.of(
        new RelationPlan(present.plan(), kept.stream().map(present.fields()::get).toList()),
        kept.stream()
            .map(present.names()::get)
            .map(name -> knownAs.getOrDefault(name, name))
            .toList(),
        present.order());
  }

  /** The rows of a call, with the columns that they had when the view that calls it was created. */
  BoundQuery asKnownToCaller(List<SqlToken> function, Optional<String> table, BoundQuery rows) {
    String written = View.Input.rowsOf(CanonicalTableName.spelling(function));
    return context.expanding.stream()
        .limit(1)
        .flatMap(view -> view.inputs().stream())
        .filter(input -> input.written().equals(written))
        .findAny()
        .map(input -> table.equals(Optional.of(input.relation())) ? input : input.withoutRenames())
        .map(
            input ->
                context.isInFunction() ? asKnownToFunction(input, rows) : asKnownTo(input, rows))
        .orElse(rows);
  }

  /** The schema that may stand before this name where it qualifies a column. */
  FromClauseNamespace.Schema schemaOf(List<SqlToken> name) {
    if (name.size() > 1) {
      return new FromClauseNamespace.Schema(name.get(name.size() - 2).value(), true);
    }
    View view = context.expanding.peek();
    if (view != null) {
      return schemaIn(view, viewInput(name).orElseThrow());
    }
    // The tables of pg_catalog go by their bare names, as those of public do.
    return new FromClauseNamespace.Schema(
        ObjectNames.schemaOf(CanonicalTableName.of(name)),
        !name.getFirst().value().startsWith("pg_"));
  }

  /**
   * A table may have been moved, even to where another input was. So the schema under which a
   * view's text knows it is certain only if that text writes it elsewhere.
   */
  private static FromClauseNamespace.Schema schemaIn(View view, View.Input input) {
    return view.inputs().stream()
        .filter(other -> other.relation().equals(input.relation()))
        .map(other -> Splitter.on('.').splitToList(other.written()))
        .filter(parts -> parts.size() > 1)
        .findAny()
        .map(parts -> new FromClauseNamespace.Schema(parts.get(parts.size() - 2), true))
        .orElse(FromClauseNamespace.Schema.UNKNOWN);
  }

  /** What a name stands for in the view that is being bound; empty outside views. */
  private Optional<View.Input> viewInput(List<SqlToken> name) {
    String written = CanonicalTableName.spelling(name);
    return Optional.ofNullable(context.expanding.peek())
        .map(
            view ->
                view.inputs().stream()
                    .filter(input -> input.written().equals(written))
                    .findAny()
                    .orElseThrow());
  }

  BoundQuery bind(String relation) {
    if (!context.mayRead(relation)) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to read \"%s\" here".formatted(relation));
    }
    TableLookup tables = context.environment.tables();
    return tables
        .findView(relation)
        .filter(view -> !view.isFunction())
        .map(this::expand)
        .orElseGet(() -> scan(tables.getNamedInSql(relation)));
  }

  private BoundQuery scan(Table table) {
    context.volatileReads.noteScanOf(table);
    BoundQuery scan = BoundQuery.scan(table, context.ids);
    for (TableConstraint key : table.constraints()) {
      if (key.kind() == TableConstraint.Kind.PRIMARY_KEY) {
        List<Expr> values =
            key.fields().stream().map(scan.fields()::get).map(ComparisonKeys::groupable).toList();
        scan.plan().columns().forEach(column -> context.primaryKeys.put(column, values));
      }
    }
    return scan;
  }

  private BoundQuery expand(View view) {
    return expand(view, query -> guarded(view, query));
  }

  /** A view's own query, to which the statement must add no conditions. */
  BoundQuery definitionOf(View view) {
    return expand(view, query -> query);
  }

  private BoundQuery expand(View view, UnaryOperator<BoundQuery> forReader) {
    if (context.expanding.size() == MOST_NESTED_VIEWS) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "views are nested more than %d deep; make a table of one of them"
              .formatted(MOST_NESTED_VIEWS));
    }
    context.expanding.push(view);
    try {
      List<SqlToken> tokens = new StoredViewText(view).tokens();
      context.ids.budget().spendOnView(view.query().length(), tokens.size());
      ParsedQuery parsed = ParsedQuery.parseStored(tokens);
      BoundQuery query =
          context.withLiteralsIn(
              SqlTimeZone.ofSetting(view.timeZone()),
              () -> new QueryBinder(context).bind(parsed.tree(), NameScope.outermost()));
      if (query.fields().size() != view.fields().size()) {
        throw new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "a function that view \"%s\" calls has other columns now; create the view again"
                .formatted(view.name()));
      }
      return forReader.apply(query).withNames(view.fields().stream().map(Field::name).toList());
    } catch (SqlTextException e) {
      if (context.expanding.size() > 1) {
        throw e;
      }
      // The error's position is in a view's text, which the client did not send.
      throw new StowageException(
          e.state(), "in view \"%s\": %s".formatted(view.name(), e.getMessage()), e);
    } finally {
      context.expanding.pop();
    }
  }

  /**
   * A user who may not read a view's inputs gets its rows only once they are complete. Most
   * conditions of that user's would tell of the other rows if they moved into the view, by failing
   * on one.
   */
  private BoundQuery guarded(View view, BoundQuery query) {
    TableLookup tables = context.environment.tables();
    if (Stream.concat(
            view.inputs().stream().map(View.Input::relation),
            ViewFileCalls.in(view).stream().map(ExternalTableName::toString))
        .noneMatch(tables::isClosed)) {
      return query;
    }
    LogicalPlanBuilder rows =
        new LogicalPlanBuilder(
            context.ids, context.shared.sealed(context.decorrelator.decorrelate(query.plan())));
    // The view may be ordered by values that it does not show, so only each row's number leaves it.
    RelationOrder order = query.order();
    if (!order.keys().isEmpty()) {
      List<SortKey> number =
          List.of(
              SortKey.ascending(
                  rows.column(WindowPlanner.rowNumber(rows, List.of(), order.keys()))));
      order =
          new RelationOrder(number, order.sorted().isEmpty() ? List.of() : number, order.ties());
    }
    return new BoundQuery(rows.build(), query.names(), query.fields(), order, true);
  }

  /** An input of a view, with the columns that it had when the view was created. */
  private BoundQuery asKnownTo(View.Input input, BoundQuery present) {
    List<BoundExpression> fields = new ArrayList<>();
    List<Assignment> absent = new ArrayList<>();
    for (View.InputColumn column : input.columns()) {
      int position = column.presentName().map(present.names()::indexOf).orElse(-1);
      if (position >= 0) {
        fields.add(present.fields().get(position));
        continue;
      }
      String problem =
          "table \"%s\" was replaced by one without the column \"%s\"; create the view again"
              .formatted(input.relation(), column.presentName().orElse(column.field().name()));
      if (column.used()) {
        throw new StowageException(SqlState.UNDEFINED_COLUMN, problem);
      }
      Column standIn = context.ids.fresh(problem, column.field().type());
      context.absentColumns.add(problem);
      absent.add(new Assignment(standIn, Literal.nullOf(standIn.type())));
      fields.add(BoundExpression.of(standIn));
    }
    return new BoundQuery(
        absent.isEmpty()
            ? present.plan()
            : new LogicalPlanBuilder(context.ids, present.plan()).extend(absent).build(),
        input.columns().stream().map(column -> column.field().name()).toList(),
        fields,
        present.order(),
        true);
  }
}
