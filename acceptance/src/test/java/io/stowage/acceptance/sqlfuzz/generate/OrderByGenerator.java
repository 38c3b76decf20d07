package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the ORDER BY and LIMIT of a query. Only a totally ordered query gets a LIMIT, so that
 * its answer is determined.
 */
record OrderByGenerator(Kind kind, String limit) {
  enum Kind {
    NONE,
    /** By some keys. The order of the result is then not compared. */
    PARTIAL,
    /** By all the outputs. */
    OUTPUTS,
    /** By some keys, and then by all the outputs. */
    KEYS_AND_OUTPUTS
  }

  static OrderByGenerator any(SqlGrammarGenerator grammar) {
    RecordedChoices choices = grammar.choices;
    return choices.part(
        "order",
        () ->
            choices.oneOf(
                option(14, () -> new OrderByGenerator(Kind.NONE, "")),
                option(2, () -> new OrderByGenerator(Kind.PARTIAL, "")),
                option(2, () -> new OrderByGenerator(total(choices), "")),
                grammar.using(
                    SqlFeature.LIMIT,
                    7,
                    () -> new OrderByGenerator(total(choices), limit(choices)))));
  }

  static OrderByGenerator firstRow(RecordedChoices choices) {
    return new OrderByGenerator(
        total(choices),
        choices.oneOf(" LIMIT 1", " LIMIT 1", " LIMIT 1 OFFSET 1", " FETCH FIRST ROW ONLY"));
  }

  static String direction(RecordedChoices choices) {
    return choices.part(
        "direction",
        () -> choices.oneOf("", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"));
  }

  boolean needsKeys() {
    return kind == Kind.PARTIAL || kind == Kind.KEYS_AND_OUTPUTS;
  }

  GeneratedSubquery applyTo(
      GeneratedSubquery body, List<String> leadingKeys, RecordedChoices choices) {
    if (kind == Kind.NONE) {
      return body;
    }
    List<String> keys = new ArrayList<>(leadingKeys);
    for (int position = 0; kind != Kind.PARTIAL && position < body.outputs().size(); position++) {
      boolean named = choices.part("output", () -> choices.percent(50));
      keys.add(named ? body.outputs().get(position).name() : String.valueOf(position + 1));
    }
    String order = list(keys.stream().map(key -> key + direction(choices)).toList());
    return new GeneratedSubquery(
        body.sql() + " ORDER BY " + order + limit,
        body.outputs(),
        kind == Kind.PARTIAL
            ? GeneratedSubquery.Form.COMPOUND
            : GeneratedSubquery.Form.TOTALLY_ORDERED);
  }

  private static Kind total(RecordedChoices choices) {
    return choices.percent(50) ? Kind.KEYS_AND_OUTPUTS : Kind.OUTPUTS;
  }

  private static String limit(RecordedChoices choices) {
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
