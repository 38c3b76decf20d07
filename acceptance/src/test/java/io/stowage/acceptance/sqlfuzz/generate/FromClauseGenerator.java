package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.names;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.when;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.QueryLevel;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.VisibleColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Generates the FROM clause of one SELECT. */
final class FromClauseGenerator {
  /**
   * The same few aliases are used at every level, and one is the name of a stored table, so that
   * names are often shadowed.
   */
  private static final List<String> ALIASES = List.of("m", "n", "p", "q", "r", "u", "t1");

  private static final int MOST_JOINS = 3;
  private static final QueryLevel NOTHING = new QueryLevel(List.of());

  private final SqlGrammarGenerator grammar;
  private final RecordedChoices choices;
  private final GeneratorScope outer;
  private final List<String> aliases = new ArrayList<>();
  private int joins;

  /** A table, a subquery or a join, and its columns in the order of {@code *}. */
  record FromItem(String sql, List<FromClauseColumn> columns, boolean isJoin) {}

  FromClauseGenerator(SqlGrammarGenerator grammar, GeneratorScope outer) {
    this.grammar = grammar;
    this.choices = grammar.choices;
    this.outer = outer;
  }

  FromItem any() {
    FromItem first = item(NOTHING);
    int percent = when(joins < MOST_JOINS, 10 + grammar.weight(SqlFeature.LATERAL, 12));
    return choices
        .maybe(
            percent,
            "comma",
            () -> {
              joins++;
              FromItem second = item(new QueryLevel(first.columns()));
              return new FromItem(
                  first.sql() + ", " + second.sql(),
                  concat(first.columns(), second.columns()),
                  true);
            })
        .orElse(first);
  }

  /** An item without a comma, as MERGE takes it. */
  FromItem single() {
    return item(NOTHING);
  }

  FromItem table(String name, GeneratorScope.VisibleTable table) {
    String alias = alias(choices.percent(70) ? choices.among(ALIASES) : name);
    return aliased(name, alias, table.columns(), alias.equals(name));
  }

  /** {@code preceding} has what a LATERAL subquery here would see. */
  private FromItem item(QueryLevel preceding) {
    int joinWeight =
        when(
            joins < MOST_JOINS,
            joins > 0
                ? 2
                : outer.depth() == 0 ? 10 + grammar.weight(SqlFeature.SUBQUERY_IN_ON, 8) : 4);
    return choices.part(
        "item",
        () ->
            choices.oneOf(
                option(14, this::table),
                option(joinWeight, () -> join(preceding, "")),
                grammar.using(
                    SqlFeature.OUTER_JOIN,
                    joinWeight,
                    () -> join(preceding, choices.oneOf("LEFT ", "LEFT ", "RIGHT ", "FULL "))),
                grammar.using(
                    SqlFeature.DERIVED_TABLE,
                    grammar.ifRoom(preceding.columns().isEmpty() ? 5 : 12),
                    () -> derived("", outer)),
                grammar.using(
                    SqlFeature.LATERAL,
                    when(!preceding.readable().isEmpty(), grammar.ifRoom(25)),
                    () -> derived("LATERAL ", outer.enter(preceding))),
                grammar.using(
                    SqlFeature.NESTED_DATA,
                    preceding.readable().isEmpty() ? 3 : 15,
                    () -> rowFunction(outer.enter(preceding))),
                grammar.using(
                    SqlFeature.RECURSION,
                    when(outer.depth() == 0, grammar.ifRoom(6)),
                    this::recursion),
                option(1, this::series)));
  }

  private FromItem table() {
    List<String> all = List.copyOf(outer.tables().keySet());
    List<String> defined = all.stream().filter(name -> !tableNamed(name).stored()).toList();
    String name = choices.among(choices.percent(when(!defined.isEmpty(), 60)) ? defined : all);
    return table(name, tableNamed(name));
  }

  private GeneratorScope.VisibleTable tableNamed(String name) {
    return Optional.ofNullable(outer.tables().get(name)).orElseThrow();
  }

  private FromItem derived(String keyword, GeneratorScope scope) {
    String alias = alias(choices.among(ALIASES));
    GeneratedSubquery query = grammar.query(scope, List.of());
    return aliased("%s(%s)".formatted(keyword, query.asTable()), alias, query.outputs(), false);
  }

  private FromItem rowFunction(GeneratorScope scope) {
    String alias = alias(choices.among(ALIASES));
    NestedValueGenerator calls = new NestedValueGenerator(grammar, scope);
    GeneratedExpression call = calls.rows();
    BiFunction<String, List<GeneratedSqlType>, FromItem> item =
        (source, types) -> {
          List<GeneratedOutputColumn> outputs = grammar.named(types);
          return aliased(
              "%s %s(%s)".formatted(source, alias, list(names(outputs))), alias, outputs, true);
        };
    return choices.oneOf(
        option(3, () -> item.apply(call.sql(), List.of(call.type()))),
        option(
            2,
            () ->
                item.apply(
                    call.sql() + " WITH ORDINALITY",
                    List.of(call.type(), GeneratedSqlType.BIGINT))),
        option(
            2,
            () -> {
              GeneratedExpression other = calls.rows();
              return item.apply(
                  "LATERAL (SELECT %s, %s)".formatted(call.sql(), other.sql()),
                  List.of(call.type(), other.type()));
            }));
  }

  /** A recursive query of two further rounds, each of which joins the rows so far to a table. */
  private FromItem recursion() {
    GeneratedSubquery first = grammar.query(outer, List.of());
    List<GeneratedOutputColumn> outputs = grammar.named(first.types());
    FromClauseGenerator inner = new FromClauseGenerator(grammar, outer);
    GeneratedJoin join =
        new GeneratedJoin(
            inner.aliased("walk", inner.alias("walk"), outputs, true),
            choices.oneOf("", "LEFT "),
            inner.table());
    FromItem step = join.written("", " ON " + inner.condition(join), List.of());
    GeneratorScope scope = outer.enter(new QueryLevel(step.columns()));
    String sql =
        "(WITH RECURSIVE walk (depth, %1$s) AS (SELECT 0, %2$s FROM (%3$s) origin (%1$s) %4$s SELECT depth + 1, %5$s FROM %6$s WHERE depth < 2) SELECT %1$s FROM walk)"
            .formatted(
                list(names(outputs)),
                list(outputs.stream().map(output -> output.type().cast(output.name())).toList()),
                first.asTable(),
                choices.oneOf("UNION", "UNION ALL"),
                list(
                    outputs.stream()
                        .map(output -> output.type().cast(grammar.expression(scope, output.type())))
                        .toList()),
                step.sql());
    return aliased(sql, alias(choices.among(ALIASES)), outputs, false);
  }

  private FromItem series() {
    String alias = alias(choices.among(ALIASES));
    GeneratedOutputColumn output =
        new GeneratedOutputColumn(grammar.columnName(List.of()), GeneratedSqlType.INTEGER);
    return new FromItem(
        "generate_series(1, %d) %s(%s)".formatted(choices.between(0, 4), alias, output.name()),
        List.of(new FromClauseColumn(alias, output)),
        false);
  }

  private FromItem aliased(
      String source, String alias, List<GeneratedOutputColumn> own, boolean implicit) {
    Optional<List<GeneratedOutputColumn>> renamed =
        choices.maybe(
            when(!implicit, 8),
            "rename",
            () -> grammar.named(own.stream().map(GeneratedOutputColumn::type).toList()));
    String sql =
        source
            + (implicit ? "" : " " + alias)
            + renamed.map(outputs -> "(%s)".formatted(list(names(outputs)))).orElse("");
    return new FromItem(
        sql,
        renamed.orElse(own).stream().map(output -> new FromClauseColumn(alias, output)).toList(),
        false);
  }

  private String alias(String preferred) {
    aliases.add(SqlGrammarGenerator.freeName(preferred, aliases));
    return aliases.getLast();
  }

  private FromItem join(QueryLevel preceding, String kind) {
    joins++;
    FromItem left = item(preceding);
    // The right side of a RIGHT or FULL join sees the names of the left side, but may not read
    // them.
    boolean mayReadLeft = kind.isEmpty() || kind.equals("LEFT ");
    FromItem right =
        item(
            new QueryLevel(
                concat(preceding.columns(), left.columns()),
                mayReadLeft ? concat(preceding.readable(), left.columns()) : preceding.readable(),
                Optional.empty()));
    GeneratedJoin join = new GeneratedJoin(left, kind, right);
    List<String> common = join.commonNames();
    List<String> mergeable = common.stream().filter(join::canMerge).toList();
    return choices.part(
        "condition",
        () ->
            choices.oneOf(
                option(14, () -> join.written("", " ON " + condition(join), List.of())),
                option(
                    when(!mergeable.isEmpty(), 3),
                    () -> {
                      List<String> names =
                          choices.several(1, 2, () -> choices.among(mergeable)).stream()
                              .distinct()
                              .toList();
                      return join.written("", " USING (%s)".formatted(list(names)), names);
                    }),
                option(
                    when(mergeable.equals(common), 1), () -> join.written("NATURAL ", "", common)),
                option(when(kind.isEmpty(), 2), () -> join.written("CROSS ", "", List.of()))));
  }

  /** PostgreSQL runs a FULL JOIN only if an equality of its two sides is among the conjuncts. */
  private String condition(GeneratedJoin join) {
    GeneratorScope scope =
        outer
            .enter(new QueryLevel(concat(join.left().columns(), join.right().columns())))
            .in(SqlFeature.SUBQUERY_IN_ON);
    boolean full = join.kind().equals("FULL ");
    List<VisibleColumn> left =
        scope.local().stream().filter(own -> join.left().columns().contains(own.column())).toList();
    List<VisibleColumn> right =
        scope.local().stream()
            .filter(own -> join.right().columns().contains(own.column()))
            .toList();
    String link = new PredicateGenerator(grammar, scope).link(left, right, full ? 100 : 80);
    int more =
        when(!(full && link.equals("true")), 3 + grammar.weight(SqlFeature.SUBQUERY_IN_ON, 4));
    return choices.oneOf(
        option(10, () -> link),
        option(
            more,
            () ->
                link
                    + " AND "
                    + String.join(" AND ", choices.several(1, 2, () -> grammar.predicate(scope)))),
        option(when(!full, 2), () -> grammar.predicate(scope)),
        option(1, () -> "true"));
  }

  private static List<FromClauseColumn> concat(
      List<FromClauseColumn> first, List<FromClauseColumn> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private record GeneratedJoin(FromItem left, String kind, FromItem right) {
    List<String> commonNames() {
      return left.columns().stream()
          .filter(column -> !column.hidden() && !named(right, column.name()).isEmpty())
          .map(FromClauseColumn::name)
          .distinct()
          .toList();
    }

    boolean canMerge(String name) {
      return named(left, name).size() == 1
          && named(right, name).size() == 1
          && mergedType(name).isPresent();
    }

    /** The merged columns come first, and hide those that they were made of. */
    FromItem written(String modifier, String condition, List<String> merged) {
      List<FromClauseColumn> columns = new ArrayList<>();
      merged.forEach(
          name ->
              columns.add(
                  new FromClauseColumn("", name, mergedType(name).orElseThrow(), false, false)));
      boolean full = kind.equals("FULL ");
      for (FromClauseColumn column :
          concat(
              columnsOf(left, full || kind.equals("RIGHT ")),
              columnsOf(right, full || kind.equals("LEFT ")))) {
        columns.add(merged.contains(column.name()) ? column.hide() : column);
      }
      String operand = right.isJoin() ? "(" + right.sql() + ")" : right.sql();
      return new FromItem(
          "%s %s%sJOIN %s%s".formatted(left.sql(), modifier, kind, operand, condition),
          columns,
          true);
    }

    private static List<FromClauseColumn> columnsOf(FromItem side, boolean padded) {
      return padded ? side.columns().stream().map(FromClauseColumn::pad).toList() : side.columns();
    }

    private Optional<GeneratedSqlType> mergedType(String name) {
      GeneratedSqlType one = named(left, name).getFirst().type();
      GeneratedSqlType other = named(right, name).getFirst().type();
      return Stream.of(one, other)
          .filter(type -> type.accepts(one) && type.accepts(other))
          .findFirst();
    }

    private static List<FromClauseColumn> named(FromItem item, String name) {
      return item.columns().stream()
          .filter(column -> !column.hidden() && column.name().equals(name))
          .toList();
    }
  }
}
