package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.VisibleColumn;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Connects the generators of one query's parts, which call each other, and limits their recursion.
 */
final class SqlGrammarGenerator {
  /** Few names are used, so that they are often reused, ambiguous or shadowed. */
  private static final List<String> COLUMN_NAMES = List.of("k", "a", "b", "c", "d", "s", "x", "y");

  final RecordedChoices choices;
  private final QueryFeatureProfile profile;
  private final Set<SqlFeature> used = EnumSet.noneOf(SqlFeature.class);
  private int queries;
  private int queryDepth;

  SqlGrammarGenerator(RecordedChoices choices, QueryFeatureProfile profile) {
    this.choices = choices;
    this.profile = profile;
  }

  Set<SqlFeature> used() {
    return used;
  }

  /** A usual weight, adjusted for how much this query is to use the feature. */
  int weight(SqlFeature feature, int weight) {
    return profile.emphasis().getOrDefault(feature, 0) * weight;
  }

  /** An option that uses a feature. */
  <T> RecordedChoices.WeightedOption<T> using(SqlFeature feature, int weight, Supplier<T> maker) {
    return RecordedChoices.option(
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
  int ifShallow(GeneratorScope scope, int weight) {
    return when(
        scope.nesting() < profile.deepestOperator(), Math.ceilDiv(weight, 1 + 2 * scope.nesting()));
  }

  static int when(boolean possible, int weight) {
    return possible ? weight : 0;
  }

  /** Makes a query within the limits on their number and depth. */
  GeneratedSubquery nestedQuery(Supplier<GeneratedSubquery> maker) {
    queries++;
    queryDepth++;
    GeneratedSubquery relation = choices.part("query", maker);
    queryDepth--;
    return relation;
  }

  /** A query with these types, or with any if none are given. */
  GeneratedSubquery query(GeneratorScope scope, List<GeneratedSqlType> types) {
    return nestedQuery(() -> new QueryExpressionGenerator(this).query(scope, types));
  }

  /** Generates an expression of the given type that is valid in this scope. */
  String expression(GeneratorScope scope, GeneratedSqlType type) {
    return type == GeneratedSqlType.BOOLEAN
        ? predicate(scope)
        : choices.part("expression", () -> new TypedExpressionGenerator(this, scope, type).any());
  }

  String predicate(GeneratorScope scope) {
    return choices.part("predicate", () -> new PredicateGenerator(this, scope).any());
  }

  /** An expression of any type, which is often just a column. */
  GeneratedExpression term(GeneratorScope scope) {
    List<VisibleColumn> columns = scope.local().isEmpty() ? scope.references() : scope.local();
    return choices.part(
        "term",
        () ->
            choices.oneOf(
                RecordedChoices.option(
                    5, () -> columns.isEmpty() ? computed(scope) : column(columns)),
                RecordedChoices.option(5, () -> computed(scope)),
                RecordedChoices.option(
                    when(!scope.padded().isEmpty(), 4), () -> withoutPadding(scope))));
  }

  private GeneratedExpression computed(GeneratorScope scope) {
    GeneratedSqlType type = GeneratedSqlType.any(choices);
    return new GeneratedExpression(expression(scope, type), type);
  }

  /**
   * Wraps a padded column in COALESCE. The result is not NULL where the column's own outer join
   * pads, but is NULL where a later outer join does.
   */
  private GeneratedExpression withoutPadding(GeneratorScope scope) {
    GeneratedExpression column = column(scope.padded());
    return new GeneratedExpression(
        "coalesce(%s, %s)".formatted(column.sql(), column.type().literal(choices)), column.type());
  }

  /** A term to group or sort by. There a bare constant would mean a position, or be an error. */
  GeneratedExpression key(GeneratorScope scope) {
    GeneratedExpression term = term(scope);
    boolean constant = term.sql().matches("[\\d.]+|'[^']*'|true|false");
    return constant ? new GeneratedExpression(term.type().cast(term.sql()), term.type()) : term;
  }

  GeneratedExpression column(List<VisibleColumn> references) {
    return choices.part("column", () -> spell(choices.among(references)));
  }

  GeneratedExpression spell(VisibleColumn reference) {
    boolean bare = choices.percent(35);
    List<String> spellings = reference.spellings();
    return new GeneratedExpression(
        bare ? spellings.getLast() : spellings.getFirst(), reference.type());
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
  List<GeneratedOutputColumn> named(List<GeneratedSqlType> types) {
    List<GeneratedOutputColumn> outputs = new ArrayList<>();
    for (GeneratedSqlType type : types) {
      outputs.add(
          new GeneratedOutputColumn(choices.part("name", () -> columnName(names(outputs))), type));
    }
    return outputs;
  }

  static List<String> names(List<GeneratedOutputColumn> outputs) {
    return outputs.stream().map(GeneratedOutputColumn::name).toList();
  }

  static String list(List<String> items) {
    return String.join(", ", items);
  }
}
