package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.names;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.when;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Generates the outputs of one SELECT, each with a name of its own, and keys that refer to them.
 */
final class SelectListGenerator {
  private final SqlGrammarGenerator grammar;
  private final RecordedChoices choices;
  private final WindowCallGenerator windows;
  private final GeneratorScope scope;
  private final List<String> items = new ArrayList<>();
  private final List<String> expressions = new ArrayList<>();
  private final List<GeneratedOutputColumn> outputs = new ArrayList<>();
  private final boolean startsWithAggregate;

  SelectListGenerator(
      SqlGrammarGenerator grammar, GeneratorScope input, List<GeneratedSqlType> wanted) {
    this.grammar = grammar;
    this.choices = grammar.choices;
    this.windows = new WindowCallGenerator(grammar, input);
    this.scope = input.in(SqlFeature.SUBQUERY_IN_SELECT).with(windows);
    Optional<GeneratorScope.GroupingContext> total =
        scope.groups().filter(groups -> groups.keys().isEmpty());
    this.startsWithAggregate = total.isPresent() && !choices.percent(15);
    if (startsWithAggregate) {
      GeneratedSqlType type = wanted.isEmpty() ? GeneratedSqlType.any(choices) : wanted.getFirst();
      add(
          new GeneratedExpression(
              choices.part(
                  "aggregate",
                  () ->
                      new AggregateCallGenerator(grammar, total.get().input())
                          .ofGroup(type, total.get())),
              type));
    }
    if (wanted.isEmpty()) {
      anyItems();
    } else {
      wanted
          .subList(items.size(), wanted.size())
          .forEach(
              type ->
                  choices.part(
                      "element",
                      () -> add(new GeneratedExpression(grammar.expression(scope, type), type))));
    }
  }

  String sql() {
    return list(items);
  }

  List<GeneratedOutputColumn> outputs() {
    return outputs;
  }

  boolean startsWithAggregate() {
    return startsWithAggregate;
  }

  String windowClause() {
    return windows.clause();
  }

  /** One or more keys to sort by, which need not be selected. */
  List<String> keys() {
    GeneratorScope within = scope.in(SqlFeature.SUBQUERY_ELSEWHERE).nested();
    return choices.several(
        1, 2, () -> choices.percent(50) ? grammar.key(within).sql() : selectedKey());
  }

  /** Under DISTINCT, only what is selected can be sorted by. */
  List<String> selectedKeys() {
    return choices.several(1, 2, this::selectedKey);
  }

  /** A key that is selected may be given by its position, or by a name that no input has. */
  String groupKey(String key) {
    int position = expressions.indexOf(key);
    if (position < 0 || (scope.groups().orElseThrow().hasSets() && isSelectedTwice(key))) {
      return key;
    }
    String name = outputs.get(position).name();
    boolean free =
        scope.levels().getLast().columns().stream().noneMatch(column -> column.name().equals(name));
    return choices.part(
        "group key",
        () ->
            choices.oneOf(
                option(2, () -> key),
                option(1, () -> String.valueOf(position + 1)),
                option(when(free, 2), () -> name)));
  }

  /**
   * PostgreSQL groups by two equal outputs as two keys, of which a grouping set may have only one,
   * but sorts by them as if they were the same. There is then no answer to compare with.
   */
  private boolean isSelectedTwice(String expression) {
    String name = withoutTables(expression);
    return expressions.stream().map(SelectListGenerator::withoutTables).filter(name::equals).count()
        > 1;
  }

  private static String withoutTables(String expression) {
    return expression.replaceAll("\\b[a-z]\\w*\\.", "");
  }

  private String selectedKey() {
    int position = choices.between(0, outputs.size() - 1);
    String expression = expressions.get(position);
    boolean qualified = expression.matches("[a-z]\\w*\\.\\w+");
    return choices.oneOf(
        option(1, () -> String.valueOf(position + 1)),
        option(2, () -> outputs.get(position).name()),
        option(when(qualified, 2), () -> expression));
  }

  private void anyItems() {
    List<FromClauseColumn> all = scope.levels().getLast().columns();
    List<FromClauseColumn> unhidden = all.stream().filter(column -> !column.hidden()).toList();
    List<String> relations =
        all.stream()
            .map(FromClauseColumn::relation)
            .filter(name -> !name.isEmpty())
            .distinct()
            .toList();
    boolean mayExpand = scope.groups().isEmpty() && !all.isEmpty();
    boolean distinctNames =
        unhidden.stream().map(FromClauseColumn::name).distinct().count() == unhidden.size();
    choices.oneOf(
        option(10, () -> outputs),
        option(when(mayExpand && distinctNames, 1), () -> expand("*", unhidden)),
        option(
            when(mayExpand, 1),
            () -> {
              String relation = choices.among(relations);
              return expand(
                  relation + ".*",
                  all.stream().filter(column -> column.relation().equals(relation)).toList());
            }));
    choices.several(
        items.isEmpty() ? 1 : 0, items.isEmpty() ? 3 : 1, () -> add(grammar.term(scope)));
  }

  private List<GeneratedOutputColumn> expand(String star, List<FromClauseColumn> columns) {
    items.add(star);
    for (FromClauseColumn column : columns) {
      expressions.add(column.toString());
      outputs.add(new GeneratedOutputColumn(column.name(), column.type()));
    }
    return outputs;
  }

  /** A column mostly keeps its own name. */
  private GeneratedOutputColumn add(GeneratedExpression term) {
    Optional<String> own =
        scope.references().stream()
            .filter(reference -> reference.spellings().contains(term.sql()))
            .map(reference -> reference.column().name())
            .filter(name -> !names(outputs).contains(name))
            .findFirst();
    Optional<String> alias =
        choices.part(
            "alias",
            () ->
                choices.percent(25) || own.isEmpty()
                    ? Optional.of(grammar.columnName(names(outputs)))
                    : Optional.empty());
    items.add(term.sql() + alias.map(name -> " AS " + name).orElse(""));
    expressions.add(term.sql());
    outputs.add(new GeneratedOutputColumn(alias.or(() -> own).orElseThrow(), term.type()));
    return outputs.getLast();
  }
}
