package io.stowage.sql.interpreter;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.stowage.model.error.SqlState;
import io.stowage.model.plan.JoinKind;
import io.stowage.sql.interpreter.ColumnScope.VisibleColumn;
import io.stowage.sql.interpreter.InterpreterContext.Tracked;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.FromClauseItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Compiles a FROM clause. {@code outside} is for the scope around its query. */
record FromClauseInterpreter(ExpressionInterpreter outside) {
  /** A compiled item, and the columns that it makes visible. */
  record CompiledFrom(JoinTree tree, List<VisibleColumn> columns) {}

  /** {@code before} are the columns to the item's left, which a LATERAL item may read. */
  CompiledFrom compile(FromClauseItem item, List<VisibleColumn> before) {
    ColumnScope lateral = outside.scope().nested(before);
    return switch (item) {
      case FromClauseItem.NamedTable table ->
          leaf(
              table.name().getLast().value(),
              table.alias(),
              primaryKeyOf(table),
              () -> named(table.name()));
      case FromClauseItem.DerivedTable derived ->
          leaf(
              "",
              derived.alias(),
              List.of(),
              () ->
                  outside
                      .queries()
                      .apply(derived.query(), derived.lateral() ? lateral : outside.scope()));
      case FromClauseItem.TableFunction call ->
          leaf(
              call.name().value(),
              call.alias(),
              List.of(),
              () -> function(call, outside.in(lateral)));
      case FromClauseItem.JoinedTable join -> join(join, before);
      case FromClauseItem.AliasedJoin join ->
          throw join.alias().name().unsupported("an alias for a join of the catalogs");
    };
  }

  /** The table with new names for its first columns. */
  static VirtualTable renamed(VirtualTable table, List<SqlToken> names) {
    List<ResultColumn> columns = new ArrayList<>(table.columns());
    for (int i = 0; i < names.size(); i++) {
      if (i == columns.size()) {
        throw names
            .get(i)
            .error(SqlState.INVALID_COLUMN_REFERENCE, "there are more names than columns");
      }
      columns.set(i, new ResultColumn(names.get(i).value(), columns.get(i).type()));
    }
    return new VirtualTable(columns, table.rows());
  }

  private List<String> primaryKeyOf(FromClauseItem.NamedTable table) {
    String name = table.name().getLast().value();
    boolean isWithQuery = table.name().size() == 1 && outside.scope().withQuery(name).isPresent();
    boolean renamesColumns = table.alias().filter(alias -> !alias.columns().isEmpty()).isPresent();
    return isWithQuery || renamesColumns ? List.of() : GroupingCheck.primaryKeyOf(name);
  }

  private CompiledFrom leaf(
      String name,
      Optional<FromClauseItem.Alias> alias,
      List<String> primaryKey,
      Supplier<VirtualTable> compilation) {
    InterpreterContext context = outside.context();
    Tracked<VirtualTable> source = context.tracking(compilation);
    VirtualTable table =
        renamed(source.compiled(), alias.map(FromClauseItem.Alias::columns).orElse(List.of()));
    RowVariable row = context.newVariable();
    String qualifier = alias.map(known -> known.name().value()).orElse(name);
    List<VisibleColumn> columns = new ArrayList<>();
    for (InterpretedExpression value : PredicateInterpreter.columnsOf(table, row)) {
      String column = table.columns().get(columns.size()).name();
      long namesakes = columns.stream().filter(other -> other.name().equals(column)).count();
      columns.add(
          new VisibleColumn(qualifier, column, namesakes, value, List.of(row), primaryKey, false));
    }
    return new CompiledFrom(
        new JoinTree.Leaf(context, row, table, !source.reads().isEmpty()), columns);
  }

  private VirtualTable named(List<SqlToken> written) {
    List<String> name = written.stream().map(SqlToken::value).toList();
    Optional<Tracked<VirtualTable>> withQuery =
        name.size() == 1 ? outside.scope().withQuery(name.getFirst()) : Optional.empty();
    withQuery.ifPresent(query -> outside.context().noteReads(query.reads()));
    VirtualDatabase database = outside.context().database();
    return withQuery
        .map(Tracked::compiled)
        .or(() -> database.table(name))
        .or(() -> database.table(Splitter.on('.').splitToList(CanonicalTableName.of(written))))
        .orElseThrow(
            () ->
                written
                    .getFirst()
                    .error(
                        SqlState.UNDEFINED_TABLE,
                        "table \"%s\" does not exist".formatted(String.join(".", name))));
  }

  /** The only column is named after the alias. A function that is not of a set gives one row. */
  private static VirtualTable function(
      FromClauseItem.TableFunction call, ExpressionInterpreter arguments) {
    if (call.withOrdinality() || !call.declared().isEmpty()) {
      throw call.name().unsupported("ORDINALITY, or a list of types, in a query of the catalogs");
    }
    Optional<VirtualTable> table =
        arguments.context().database().tableFunction(call.name().value());
    if (table.isPresent() && call.arguments().isEmpty()) {
      return table.get();
    }
    ArrayFunctionInterpreter.ValueSet set;
    if (ArrayFunctionInterpreter.SET_RETURNING.contains(call.name().value())) {
      set = arguments.arrays().setReturning(call.name(), arguments.compile(call.arguments()));
    } else {
      InterpretedExpression value =
          arguments.compile(ExpressionSyntax.FunctionCall.scalar(call.name(), call.arguments()));
      set = new ArrayFunctionInterpreter.ValueSet(value.type(), () -> List.of(value.value()));
    }
    String name = call.alias().map(FromClauseItem.Alias::name).orElse(call.name()).value();
    return new VirtualTable(
        List.of(new ResultColumn(name, set.type())),
        () -> Lists.transform(set.values().get(), List::of));
  }

  private CompiledFrom join(FromClauseItem.JoinedTable join, List<VisibleColumn> before) {
    CompiledFrom left = compile(join.left(), before);
    boolean allowsLateral = join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT;
    CompiledFrom right =
        compile(join.right(), allowsLateral ? concat(before, left.columns()) : before);
    List<VisibleColumn> columns = concat(left.columns(), right.columns());
    List<JoinCondition> on = new ArrayList<>();
    switch (join.criteria()) {
      case FromClauseItem.JoinCriteria.On(ExpressionSyntax condition) ->
          on.addAll(
              JoinCondition.conjunctsOf(condition, outside.in(outside.scope().nested(columns))));
      case FromClauseItem.JoinCriteria.Using(List<SqlToken> names) -> {
        for (SqlToken name : names.reversed()) {
          on.add(merge(join.kind(), find(name, left), find(name, right), columns));
        }
      }
      case FromClauseItem.JoinCriteria.Nearest _ ->
          throw join.token()
              .unsupported("an ASOF join of the catalogs", "write a subquery with LIMIT 1");
      case FromClauseItem.JoinCriteria.Natural _ ->
          throw join.token().unsupported("a NATURAL join of the catalogs", "write USING");
    }
    return new CompiledFrom(
        new JoinTree.Branch(join.kind(), left.tree(), right.tree(), on), columns);
  }

  /** Puts one column in front of the others in place of the two, and returns their equality. */
  private JoinCondition merge(
      JoinKind kind, VisibleColumn a, VisibleColumn b, List<VisibleColumn> columns) {
    columns.replaceAll(column -> column.equals(a) || column.equals(b) ? column.merged() : column);
    List<InterpretedExpression> sides = outside.types().unify(List.of(a.value(), b.value()));
    // As in PostgreSQL, it is one side's column unless the join is FULL. GROUP BY relies on that.
    PgType type = sides.getFirst().type();
    boolean onlyLeftIsConverted = !a.value().type().equals(type) && b.value().type().equals(type);
    boolean isRight = kind == JoinKind.RIGHT || (kind == JoinKind.INNER && onlyLeftIsConverted);
    VisibleColumn side = isRight ? b : a;
    columns.addFirst(
        kind == JoinKind.FULL
            ? new VisibleColumn(
                "",
                a.name(),
                0,
                ExpressionInterpreter.coalesce(sides),
                concat(a.reads(), b.reads()),
                List.of(),
                false)
            : new VisibleColumn(
                "",
                a.name(),
                0,
                sides.get(isRight ? 1 : 0),
                side.reads(),
                side.primaryKey(),
                false));
    return JoinCondition.equality(
        new Tracked<>(a.value(), Set.copyOf(a.reads())),
        new Tracked<>(b.value(), Set.copyOf(b.reads())),
        outside);
  }

  private static VisibleColumn find(SqlToken name, CompiledFrom side) {
    return ColumnScope.EMPTY.nested(side.columns()).resolve(List.of(name));
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    List<T> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }
}
