package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.Choices.option;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.list;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.when;

import io.stowage.acceptance.sqlfuzz.choice.Choices;
import io.stowage.acceptance.sqlfuzz.generate.Scope.Level;
import io.stowage.acceptance.sqlfuzz.generate.Scope.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Generates one SELECT, clause by clause in the order of their evaluation. */
final class Select {
  private final Grammar grammar;
  private final Choices choices;
  private final List<SqlType> wanted;
  private final List<String> where = new ArrayList<>();
  private final List<String> having = new ArrayList<>();
  private String from = "";
  private List<String> groupBy = List.of();

  /** The scope of the clause that is generated next. */
  private Scope scope;

  /** The result has the {@code wanted} types, or any if there are none. */
  Select(Grammar grammar, Scope outer, List<SqlType> wanted) {
    this.grammar = grammar;
    this.choices = grammar.choices;
    this.scope = outer;
    this.wanted = wanted;
  }

  Relation any() {
    rows(anyFrom());
    anyGroups();
    SelectList list = selectList();
    return choices.oneOf(
        option(12, () -> sorted(list, Ordering.any(grammar))),
        grammar.using(Feature.DISTINCT, 4, () -> distinct(list)),
        grammar.using(Feature.DISTINCT_ON, 3, () -> distinctOn(list)));
  }

  /** A SELECT that has at most one row, for any of the reasons that an optimizer might find. */
  Relation singleRow() {
    List<Map.Entry<String, Scope.Table>> keyed =
        scope.tables().entrySet().stream().filter(table -> table.getValue().keyed()).toList();
    return choices.oneOf(
        option(
            10,
            () -> {
              rows(anyFrom());
              groups(new GroupBy(grammar, scope).total());
              return body("", selectList());
            }),
        option(
            4,
            () -> {
              rows(anyFrom());
              anyGroups();
              return sorted(selectList(), Ordering.firstRow(choices));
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

  private Relation oneGroup() {
    rows(Optional.of(new FromClause(grammar, scope).any()));
    groups(new GroupBy(grammar, scope).by(pin(choices.among(scope.local()))));
    return body("", selectList());
  }

  private Relation lookUp(Map.Entry<String, Scope.Table> table) {
    rows(Optional.of(new FromClause(grammar, scope).table(table.getKey(), table.getValue())));
    pin(scope.local().getFirst());
    return body("", selectList());
  }

  /** Keeps only the rows with one value in a column. */
  private Term pin(Reference column) {
    List<Reference> outer =
        scope.outer().stream().filter(other -> other.type().comparesWith(column.type())).toList();
    Term pinned = grammar.spell(column);
    String value =
        choices.percent(when(!outer.isEmpty(), 85))
            ? grammar.column(outer).sql()
            : column.type().literal(choices);
    where.add(pinned.sql() + " = " + value);
    return pinned;
  }

  private Optional<FromClause.Item> anyFrom() {
    return choices.part(
        "from",
        () ->
            choices.percent(scope.depth() == 0 ? 2 : 7)
                ? Optional.empty()
                : Optional.of(new FromClause(grammar, scope).any()));
  }

  private void rows(Optional<FromClause.Item> item) {
    from = item.map(tables -> " FROM " + tables.sql()).orElse("");
    scope =
        scope
            .enter(new Level(item.map(FromClause.Item::columns).orElse(List.of())))
            .in(Feature.SUBQUERY_IN_WHERE);
    boolean mayCorrelate = !scope.outer().isEmpty() && !scope.local().isEmpty();
    choices
        .maybe(
            when(mayCorrelate, 55),
            "correlation",
            () -> new Predicates(grammar, scope).link(scope.local(), scope.outer(), 60))
        .ifPresent(where::add);
    choices
        .maybe(
            when(!scope.padded().isEmpty(), 30),
            "padding",
            () -> new Predicates(grammar, scope).toleratingNull(scope.padded()))
        .ifPresent(where::add);
    filter(where, 40 + grammar.weight(Feature.SUBQUERY_IN_WHERE, 12));
  }

  /** The guard holds for the later clauses, but not for the other conditions of its own. */
  private void filter(List<String> conditions, int percent) {
    choices.maybe(percent, "filter", () -> grammar.predicate(scope)).ifPresent(conditions::add);
    choices.maybe(percent / 6, "filter", () -> grammar.predicate(scope)).ifPresent(conditions::add);
    List<Reference> subjects = Guard.subjects(scope.references());
    choices
        .maybe(
            when(!subjects.isEmpty(), grammar.weight(Feature.GUARDED_FAILURE, percent / 4)),
            "guarded",
            () -> Guard.draw(choices, scope, subjects))
        .ifPresent(
            guard -> {
              conditions.add(guard.safe());
              scope = scope.under(guard);
            });
  }

  private void anyGroups() {
    GroupBy keys = new GroupBy(grammar, scope);
    boolean hasColumns = !scope.local().isEmpty();
    choices
        .part(
            "group",
            () ->
                choices.oneOf(
                    option(16, Optional::<GroupBy.Clause>empty),
                    option(1, () -> Optional.of(keys.total())),
                    grammar.using(
                        Feature.GROUP_BY, when(hasColumns, 6), () -> Optional.of(keys.plain())),
                    grammar.using(
                        Feature.GROUPING_SETS,
                        when(hasColumns, 3),
                        () -> Optional.of(keys.sets()))))
        .ifPresent(this::groups);
  }

  private void groups(GroupBy.Clause clause) {
    groupBy = clause.elements();
    scope = clause.scope().in(Feature.SUBQUERY_ELSEWHERE);
    filter(having, 25);
  }

  private SelectList selectList() {
    return new SelectList(grammar, scope, wanted);
  }

  private Relation sorted(SelectList list, Ordering ordering) {
    List<String> keys = ordering.needsKeys() ? list.keys() : List.of();
    return ordering.applyTo(body("", list), keys, choices);
  }

  private Relation distinct(SelectList list) {
    Ordering ordering = Ordering.any(grammar);
    List<String> keys = ordering.needsKeys() ? list.selectedKeys() : List.of();
    return ordering.applyTo(body("DISTINCT ", list), keys, choices);
  }

  /** The order is total, so the first row of each group is determined. */
  private Relation distinctOn(SelectList list) {
    List<String> keys = list.keys();
    List<String> order = new ArrayList<>(keys);
    choices.maybe(30, "tie", list::keys).ifPresent(order::addAll);
    return new Ordering(Ordering.Kind.KEYS_AND_OUTPUTS, Ordering.any(grammar).limit())
        .applyTo(body("DISTINCT ON (%s) ".formatted(list(keys)), list), order, choices);
  }

  private Relation body(String distinct, SelectList list) {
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
    return new Relation(sql, list.outputs(), Relation.Form.SIMPLE);
  }

  private static String clause(String keyword, String separator, List<String> parts) {
    return parts.isEmpty() ? "" : keyword + String.join(separator, parts);
  }
}
