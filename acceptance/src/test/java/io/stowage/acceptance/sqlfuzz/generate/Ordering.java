package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.Choices.option;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.list;

import io.stowage.acceptance.sqlfuzz.choice.Choices;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the ORDER BY and LIMIT of a query. Only a totally ordered query gets a LIMIT, so that
 * its answer is determined.
 */
record Ordering(Kind kind, String limit) {
  enum Kind {
    NONE,
    /** By some keys. The order of the result is then not compared. */
    PARTIAL,
    /** By all the outputs. */
    OUTPUTS,
    /** By some keys, and then by all the outputs. */
    KEYS_AND_OUTPUTS
  }

  static Ordering any(Grammar grammar) {
    Choices choices = grammar.choices;
    return choices.part(
        "order",
        () ->
            choices.oneOf(
                option(14, () -> new Ordering(Kind.NONE, "")),
                option(2, () -> new Ordering(Kind.PARTIAL, "")),
                option(2, () -> new Ordering(total(choices), "")),
                grammar.using(
                    Feature.LIMIT, 7, () -> new Ordering(total(choices), limit(choices)))));
  }

  static Ordering firstRow(Choices choices) {
    return new Ordering(
        total(choices),
        choices.oneOf(" LIMIT 1", " LIMIT 1", " LIMIT 1 OFFSET 1", " FETCH FIRST ROW ONLY"));
  }

  static String direction(Choices choices) {
    return choices.part(
        "direction",
        () -> choices.oneOf("", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"));
  }

  boolean needsKeys() {
    return kind == Kind.PARTIAL || kind == Kind.KEYS_AND_OUTPUTS;
  }

  Relation applyTo(Relation body, List<String> leadingKeys, Choices choices) {
    if (kind == Kind.NONE) {
      return body;
    }
    List<String> keys = new ArrayList<>(leadingKeys);
    for (int position = 0; kind != Kind.PARTIAL && position < body.outputs().size(); position++) {
      boolean named = choices.part("output", () -> choices.percent(50));
      keys.add(named ? body.outputs().get(position).name() : String.valueOf(position + 1));
    }
    String order = list(keys.stream().map(key -> key + direction(choices)).toList());
    return new Relation(
        body.sql() + " ORDER BY " + order + limit,
        body.outputs(),
        kind == Kind.PARTIAL ? Relation.Form.COMPOUND : Relation.Form.TOTALLY_ORDERED);
  }

  private static Kind total(Choices choices) {
    return choices.percent(50) ? Kind.KEYS_AND_OUTPUTS : Kind.OUTPUTS;
  }

  private static String limit(Choices choices) {
    return choices.oneOf(
        " LIMIT 1",
        " LIMIT 2",
        " LIMIT 3",
        " LIMIT 4",
        " LIMIT 2 OFFSET 1",
        " OFFSET 1",
        " OFFSET 2 FETCH FIRST 3 ROWS ONLY",
        " LIMIT 1 OFFSET 1",
        " LIMIT 2",
        " LIMIT ALL",
        " LIMIT 0");
  }
}
