package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.when;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.QueryLevel;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.VisibleColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Generates one SELECT, clause by clause in the order of their evaluation. */
final class SelectGenerator {
  private final SqlGrammarGenerator grammar;
  private final RecordedChoices choices;
  private final List<GeneratedSqlType> wanted;
  private final List<String> where = new ArrayList<>();
  private final List<String> having = new ArrayList<>();
  private String from = "";
  private List<String> groupBy = List.of();

  /** The scope of the clause that is generated next. */
  private GeneratorScope scope;

  /** The result has the {@code wanted} types, or any if there are none. */
  SelectGenerator(
      SqlGrammarGenerator grammar, GeneratorScope outer, List<GeneratedSqlType> wanted) {
    this.grammar = grammar;
    this.choices = grammar.choices;
    this.scope = outer;
    this.wanted = wanted;
  }

  GeneratedSubquery any() {
    rows(anyFrom());
    anyGroups();
    SelectListGenerator list = selectList();
    return choices.oneOf(
        option(12, () -> sorted(list, OrderByGenerator.any(grammar))),
        grammar.using(SqlFeature.DISTINCT, 4, () -> distinct(list)),
        grammar.using(SqlFeature.DISTINCT_ON, 3, () -> distinctOn(list)));
  }

  /** A SELECT that has at most one row, for any of the reasons that an optimizer might find. */
  GeneratedSubquery singleRow() {
    List<Map.Entry<String, GeneratorScope.VisibleTable>> keyed =
        scope.tables().entrySet().stream().filter(table -> table.getValue().keyed()).toList();
    return choices.oneOf(
        option(
            10,
            () -> {
              rows(anyFrom());
              groups(new GroupByGenerator(grammar, scope).total());
              return body("", selectList());
            }),
        option(
            4,
            () -> {
              rows(anyFrom());
              anyGroups();
              return sorted(selectList(), OrderByGenerator.firstRow(choices));
            }),
        option(3, this::oneGroup),
        option(when(!keyed.isEmpty(), 4), () -> lookUp(choices.among(keyed))),
        option(
            1,
            () -> {
              rows(Optional.empty());
              return body("", selectList());
            }));
  }

  private GeneratedSubquery oneGroup() {
    rows(Optional.of(new FromClauseGenerator(grammar, scope).any()));
    groups(new GroupByGenerator(grammar, scope).by(pin(choices.among(scope.local()))));
    return body("", selectList());
  }

  private GeneratedSubquery lookUp(Map.Entry<String, GeneratorScope.VisibleTable> table) {
    rows(
        Optional.of(
            new FromClauseGenerator(grammar, scope).table(table.getKey(), table.getValue())));
    pin(scope.local().getFirst());
    return body("", selectList());
  }

  /** Keeps only the rows with one value in a column. */
  private GeneratedExpression pin(VisibleColumn column) {
    List<VisibleColumn> outer =
        scope.outer().stream().filter(other -> other.type().comparesWith(column.type())).toList();
    GeneratedExpression pinned = grammar.spell(column);
    String value =
        choices.percent(when(!outer.isEmpty(), 85))
            ? grammar.column(outer).sql()
            : column.type().literal(choices);
    where.add(pinned.sql() + " = " + value);
    return pinned;
  }

  private Optional<FromClauseGenerator.FromItem> anyFrom() {
    return choices.part(
        "from",
        () ->
            choices.percent(scope.depth() == 0 ? 2 : 7)
                ? Optional.empty()
                : Optional.of(new FromClauseGenerator(grammar, scope).any()));
  }

  private void rows(Optional<FromClauseGenerator.FromItem> item) {
    from = item.map(tables -> " FROM " + tables.sql()).orElse("");
    scope =
        scope
            .enter(
                new QueryLevel(item.map(FromClauseGenerator.FromItem::columns).orElse(List.of())))
            .in(SqlFeature.SUBQUERY_IN_WHERE);
    boolean mayCorrelate = !scope.outer().isEmpty() && !scope.local().isEmpty();
    choices
        .maybe(
            when(mayCorrelate, 55),
            "correlation",
            () -> new PredicateGenerator(grammar, scope).link(scope.local(), scope.outer(), 60))
        .ifPresent(where::add);
    choices
        .maybe(
            when(!scope.padded().isEmpty(), 30),
            "padding",
            () -> new PredicateGenerator(grammar, scope).toleratingNull(scope.padded()))
        .ifPresent(where::add);
    filter(where, 40 + grammar.weight(SqlFeature.SUBQUERY_IN_WHERE, 12));
  }

  /** The guard holds for the later clauses, but not for the other conditions of its own. */
  private void filter(List<String> conditions, int percent) {
    choices.maybe(percent, "filter", () -> grammar.predicate(scope)).ifPresent(conditions::add);
    choices.maybe(percent / 6, "filter", () -> grammar.predicate(scope)).ifPresent(conditions::add);
    List<VisibleColumn> subjects = ErrorGuardCondition.subjects(scope.references());
    choices
        .maybe(
            when(!subjects.isEmpty(), grammar.weight(SqlFeature.GUARDED_FAILURE, percent / 4)),
            "guarded",
            () -> ErrorGuardCondition.draw(choices, scope, subjects))
        .ifPresent(
            guard -> {
              conditions.add(guard.safe());
              scope = scope.under(guard);
            });
  }

  private void anyGroups() {
    GroupByGenerator keys = new GroupByGenerator(grammar, scope);
    boolean hasColumns = !scope.local().isEmpty();
    choices
        .part(
            "group",
            () ->
                choices.oneOf(
                    option(16, Optional::<GroupByGenerator.GroupByClause>empty),
                    option(1, () -> Optional.of(keys.total())),
                    grammar.using(
                        SqlFeature.GROUP_BY, when(hasColumns, 6), () -> Optional.of(keys.plain())),
                    grammar.using(
                        SqlFeature.GROUPING_SETS,
                        when(hasColumns, 3),
                        () -> Optional.of(keys.sets()))))
        .ifPresent(this::groups);
  }

  private void groups(GroupByGenerator.GroupByClause clause) {
    groupBy = clause.elements();
    scope = clause.scope().in(SqlFeature.SUBQUERY_ELSEWHERE);
    filter(having, 25);
  }

  private SelectListGenerator selectList() {
    return new SelectListGenerator(grammar, scope, wanted);
  }

  private GeneratedSubquery sorted(SelectListGenerator list, OrderByGenerator ordering) {
    List<String> keys = ordering.needsKeys() ? list.keys() : List.of();
    return ordering.applyTo(body("", list), keys, choices);
  }

  private GeneratedSubquery distinct(SelectListGenerator list) {
    OrderByGenerator ordering = OrderByGenerator.any(grammar);
    List<String> keys = ordering.needsKeys() ? list.selectedKeys() : List.of();
    return ordering.applyTo(body("DISTINCT ", list), keys, choices);
  }

  /** The order is total, so the first row of each group is determined. */
  private GeneratedSubquery distinctOn(SelectListGenerator list) {
    List<String> keys = list.keys();
    List<String> order = new ArrayList<>(keys);
    choices.maybe(30, "tie", list::keys).ifPresent(order::addAll);
    return new OrderByGenerator(
            OrderByGenerator.Kind.KEYS_AND_OUTPUTS, OrderByGenerator.any(grammar).limit())
        .applyTo(body("DISTINCT ON (%s) ".formatted(list(keys)), list), order, choices);
  }

  private GeneratedSubquery body(String distinct, SelectListGenerator list) {
    // Without an aggregate, a GROUP BY or a HAVING, the rows would not be grouped at all.
    boolean needsKeys =
        scope.groups().isPresent()
            && groupBy.isEmpty()
            && having.isEmpty()
            && !list.startsWithAggregate();
    List<String> keys = needsKeys ? List.of("()") : groupBy.stream().map(list::groupKey).toList();
    String sql =
        "SELECT "
            + distinct
            + list.sql()
            + from
            + clause(" WHERE ", " AND ", where)
            + clause(" GROUP BY ", ", ", keys)
            + clause(" HAVING ", " AND ", having)
            + list.windowClause();
    return new GeneratedSubquery(sql, list.outputs(), GeneratedSubquery.Form.SIMPLE);
  }

  private static String clause(String keyword, String separator, List<String> parts) {
    return parts.isEmpty() ? "" : keyword + String.join(separator, parts);
  }
}
