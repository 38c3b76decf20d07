package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.Choices;
import io.stowage.acceptance.sqlfuzz.generate.Scope.Reference;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Connects the generators of one query's parts, which call each other, and limits their recursion.
 */
final class Grammar {
  /** Few names are used, so that they are often reused, ambiguous or shadowed. */
  private static final List<String> COLUMN_NAMES = List.of("k", "a", "b", "c", "d", "s", "x", "y");

  final Choices choices;
  private final Profile profile;
  private final Set<Feature> used = EnumSet.noneOf(Feature.class);
  private int queries;
  private int queryDepth;

  Grammar(Choices choices, Profile profile) {
    this.choices = choices;
    this.profile = profile;
  }

  Set<Feature> used() {
    return used;
  }

  /** A usual weight, adjusted for how much this query is to use the feature. */
  int weight(Feature feature, int weight) {
    return profile.emphasis().getOrDefault(feature, 0) * weight;
  }

  /** An option that uses a feature. */
  <T> Choices.Option<T> using(Feature feature, int weight, Supplier<T> maker) {
    return Choices.option(
        weight(feature, weight),
        () -> {
          used.add(feature);
          return maker.get();
        });
  }

  /** The given weight if there is room for another query inside this one, or else zero. */
  int ifRoom(int weight) {
    return queries < profile.mostQueries() && queryDepth < profile.deepestQuery() ? weight : 0;
  }

  /** The weight of an operator with operands, which falls to zero with their nesting. */
  int ifShallow(Scope scope, int weight) {
    return when(
        scope.nesting() < profile.deepestOperator(), Math.ceilDiv(weight, 1 + 2 * scope.nesting()));
  }

  static int when(boolean possible, int weight) {
    return possible ? weight : 0;
  }

  /** Makes a query within the limits on their number and depth. */
  Relation subordinate(Supplier<Relation> maker) {
    queries++;
    queryDepth++;
    Relation relation = choices.part("query", maker);
    queryDepth--;
    return relation;
  }

  /** A query with these types, or with any if none are given. */
  Relation query(Scope scope, List<SqlType> types) {
    return subordinate(() -> new Queries(this).query(scope, types));
  }

  /** Generates an expression of the given type that is valid in this scope. */
  String expression(Scope scope, SqlType type) {
    return type == SqlType.BOOLEAN
        ? predicate(scope)
        : choices.part("expression", () -> new Expressions(this, scope, type).any());
  }

  String predicate(Scope scope) {
    return choices.part("predicate", () -> new Predicates(this, scope).any());
  }

  /** An expression of any type, which is often just a column. */
  Term term(Scope scope) {
    List<Reference> columns = scope.local().isEmpty() ? scope.references() : scope.local();
    return choices.part(
        "term",
        () ->
            choices.oneOf(
                Choices.option(5, () -> columns.isEmpty() ? computed(scope) : column(columns)),
                Choices.option(5, () -> computed(scope)),
                Choices.option(when(!scope.padded().isEmpty(), 4), () -> withoutPadding(scope))));
  }

  private Term computed(Scope scope) {
    SqlType type = SqlType.any(choices);
    return new Term(expression(scope, type), type);
  }

  /**
   * Wraps a padded column in COALESCE. The result is not NULL where the column's own outer join
   * pads, but is NULL where a later outer join does.
   */
  private Term withoutPadding(Scope scope) {
    Term column = column(scope.padded());
    return new Term(
        "coalesce(%s, %s)".formatted(column.sql(), column.type().literal(choices)), column.type());
  }

  /** A term to group or sort by. There a bare constant would mean a position, or be an error. */
  Term key(Scope scope) {
    Term term = term(scope);
    boolean constant = term.sql().matches("[\\d.]+|'[^']*'|true|false");
    return constant ? new Term(term.type().cast(term.sql()), term.type()) : term;
  }

  Term column(List<Reference> references) {
    return choices.part("column", () -> spell(choices.among(references)));
  }

  Term spell(Reference reference) {
    boolean bare = choices.percent(35);
    List<String> spellings = reference.spellings();
    return new Term(bare ? spellings.getLast() : spellings.getFirst(), reference.type());
  }

  /** The preferred name if it is free, or else another that is. */
  static String freeName(String preferred, List<String> taken) {
    String name = preferred;
    for (int suffix = 1; taken.contains(name); suffix++) {
      name = preferred + suffix;
    }
    return name;
  }

  String columnName(List<String> taken) {
    return freeName(choices.among(COLUMN_NAMES), taken);
  }

  /** Gives each of these types a name of its own. */
  List<Output> named(List<SqlType> types) {
    List<Output> outputs = new ArrayList<>();
    for (SqlType type : types) {
      outputs.add(new Output(choices.part("name", () -> columnName(names(outputs))), type));
    }
    return outputs;
  }

  static List<String> names(List<Output> outputs) {
    return outputs.stream().map(Output::name).toList();
  }

  static String list(List<String> items) {
    return String.join(", ", items);
  }
}
