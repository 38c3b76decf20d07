package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.Choices.option;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.list;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.names;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.when;

import io.stowage.acceptance.sqlfuzz.choice.Choices;
import io.stowage.acceptance.sqlfuzz.generate.Scope.Level;
import io.stowage.acceptance.sqlfuzz.generate.Scope.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Generates the FROM clause of one SELECT. */
final class FromClause {
  /**
   * The same few aliases are used at every level, and one is the name of a stored table, so that
   * names are often shadowed.
   */
  private static final List<String> ALIASES = List.of("m", "n", "p", "q", "r", "u", "t1");

  private static final int MOST_JOINS = 3;
  private static final Level NOTHING = new Level(List.of());

  private final Grammar grammar;
  private final Choices choices;
  private final Scope outer;
  private final List<String> aliases = new ArrayList<>();
  private int joins;

  /** A table, a subquery or a join, and its columns in the order of {@code *}. */
  record Item(String sql, List<Column> columns, boolean isJoin) {}

  FromClause(Grammar grammar, Scope outer) {
    this.grammar = grammar;
    this.choices = grammar.choices;
    this.outer = outer;
  }

  Item any() {
    Item first = item(NOTHING);
    int percent = when(joins < MOST_JOINS, 10 + grammar.weight(Feature.LATERAL, 12));
    return choices
        .maybe(
            percent,
            "comma",
            () -> {
              joins++;
              Item second = item(new Level(first.columns()));
              return new Item(
                  first.sql() + ", " + second.sql(),
                  concat(first.columns(), second.columns()),
                  true);
            })
        .orElse(first);
  }

  Item table(String name, Scope.Table table) {
    String alias = alias(choices.percent(70) ? choices.among(ALIASES) : name);
    return aliased(name, alias, table.columns(), alias.equals(name));
  }

  /** {@code preceding} has what a LATERAL subquery here would see. */
  private Item item(Level preceding) {
    int joinWeight =
        when(
            joins < MOST_JOINS,
            joins > 0
                ? 2
                : outer.depth() == 0 ? 10 + grammar.weight(Feature.SUBQUERY_IN_ON, 8) : 4);
    return choices.part(
        "item",
        () ->
            choices.oneOf(
                option(14, this::table),
                option(joinWeight, () -> join(preceding, "")),
                grammar.using(
                    Feature.OUTER_JOIN,
                    joinWeight,
                    () -> join(preceding, choices.oneOf("LEFT ", "LEFT ", "RIGHT ", "FULL "))),
                grammar.using(
                    Feature.DERIVED_TABLE,
                    grammar.ifRoom(preceding.columns().isEmpty() ? 5 : 12),
                    () -> derived("", outer)),
                grammar.using(
                    Feature.LATERAL,
                    when(!preceding.readable().isEmpty(), grammar.ifRoom(25)),
                    () -> derived("LATERAL ", outer.enter(preceding))),
                option(1, this::series)));
  }

  private Item table() {
    List<String> all = List.copyOf(outer.tables().keySet());
    List<String> defined = all.stream().filter(name -> !tableNamed(name).stored()).toList();
    String name = choices.among(choices.percent(when(!defined.isEmpty(), 60)) ? defined : all);
    return table(name, tableNamed(name));
  }

  private Scope.Table tableNamed(String name) {
    return Optional.ofNullable(outer.tables().get(name)).orElseThrow();
  }

  private Item derived(String keyword, Scope scope) {
    String alias = alias(choices.among(ALIASES));
    Relation query = grammar.query(scope, List.of());
    return aliased("%s(%s)".formatted(keyword, query.asTable()), alias, query.outputs(), false);
  }

  private Item series() {
    String alias = alias(choices.among(ALIASES));
    Output output = new Output(grammar.columnName(List.of()), SqlType.INTEGER);
    return new Item(
        "generate_series(1, %d) %s(%s)".formatted(choices.between(0, 4), alias, output.name()),
        List.of(new Column(alias, output)),
        false);
  }

  private Item aliased(String source, String alias, List<Output> own, boolean implicit) {
    Optional<List<Output>> renamed =
        choices.maybe(
            when(!implicit, 8),
            "rename",
            () -> grammar.named(own.stream().map(Output::type).toList()));
    String sql =
        source
            + (implicit ? "" : " " + alias)
            + renamed.map(outputs -> "(%s)".formatted(list(names(outputs)))).orElse("");
    return new Item(
        sql, renamed.orElse(own).stream().map(output -> new Column(alias, output)).toList(), false);
  }

  private String alias(String preferred) {
    aliases.add(Grammar.freeName(preferred, aliases));
    return aliases.getLast();
  }

  private Item join(Level preceding, String kind) {
    joins++;
    Item left = item(preceding);
    // The right side of a RIGHT or FULL join sees the names of the left side, but may not read
    // them.
    boolean mayReadLeft = kind.isEmpty() || kind.equals("LEFT ");
    Item right =
        item(
            new Level(
                concat(preceding.columns(), left.columns()),
                mayReadLeft ? concat(preceding.readable(), left.columns()) : preceding.readable(),
                Optional.empty()));
    Join join = new Join(left, kind, right);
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
  private String condition(Join join) {
    Scope scope =
        outer
            .enter(new Level(concat(join.left().columns(), join.right().columns())))
            .in(Feature.SUBQUERY_IN_ON);
    boolean full = join.kind().equals("FULL ");
    List<Reference> left =
        scope.local().stream().filter(own -> join.left().columns().contains(own.column())).toList();
    List<Reference> right =
        scope.local().stream()
            .filter(own -> join.right().columns().contains(own.column()))
            .toList();
    String link = new Predicates(grammar, scope).link(left, right, full ? 100 : 80);
    int more = when(!(full && link.equals("true")), 3 + grammar.weight(Feature.SUBQUERY_IN_ON, 4));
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

  private static List<Column> concat(List<Column> first, List<Column> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private record Join(Item left, String kind, Item right) {
    List<String> commonNames() {
      return left.columns().stream()
          .filter(column -> !column.hidden() && !named(right, column.name()).isEmpty())
          .map(Column::name)
          .distinct()
          .toList();
    }

    boolean canMerge(String name) {
      return named(left, name).size() == 1
          && named(right, name).size() == 1
          && mergedType(name).isPresent();
    }

    /** The merged columns come first, and hide those that they were made of. */
    Item written(String modifier, String condition, List<String> merged) {
      List<Column> columns = new ArrayList<>();
      merged.forEach(
          name -> columns.add(new Column("", name, mergedType(name).orElseThrow(), false, false)));
      boolean full = kind.equals("FULL ");
      for (Column column :
          concat(
              columnsOf(left, full || kind.equals("RIGHT ")),
              columnsOf(right, full || kind.equals("LEFT ")))) {
        columns.add(merged.contains(column.name()) ? column.hide() : column);
      }
      String operand = right.isJoin() ? "(" + right.sql() + ")" : right.sql();
      return new Item(
          "%s %s%sJOIN %s%s".formatted(left.sql(), modifier, kind, operand, condition),
          columns,
          true);
    }

    private static List<Column> columnsOf(Item side, boolean padded) {
      return padded ? side.columns().stream().map(Column::pad).toList() : side.columns();
    }

    private Optional<SqlType> mergedType(String name) {
      SqlType one = named(left, name).getFirst().type();
      SqlType other = named(right, name).getFirst().type();
      return Stream.of(one, other)
          .filter(type -> type.accepts(one) && type.accepts(other))
          .findFirst();
    }

    private static List<Column> named(Item item, String name) {
      return item.columns().stream()
          .filter(column -> !column.hidden() && column.name().equals(name))
          .toList();
    }
  }
}
