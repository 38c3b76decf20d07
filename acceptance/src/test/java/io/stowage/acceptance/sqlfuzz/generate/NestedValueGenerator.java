package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates the calls that make or read arrays and jsonb, from templates. In those, {@code <TEXT>}
 * stands for any expression of that type, {@code <A>} for an array, and {@code <E>} for a value of
 * the type of its elements. None can fail.
 */
record NestedValueGenerator(SqlGrammarGenerator grammar, GeneratorScope scope) {
  private static final Pattern HOLE = Pattern.compile("<([A-Z]+)>");

  private static final List<String> ARRAYS =
      List.of(
          "ARRAY[<E>, <E>]",
          "(<A> || <E>)",
          "(<A> || <A>)",
          "array_prepend(<E>, <A>)",
          "(<A>)[<INTEGER>:2]",
          "(<A>)[2:]",
          "array_remove(<A>, <E>)",
          "array_replace(<A>, <E>, <E>)");

  private static final Map<GeneratedSqlType, List<String>> VALUES =
      Map.of(
          GeneratedSqlType.INTEGER,
              List.of(
                  "(<INTEGERS>)[<INTEGER>]",
                  "cardinality(<A>)",
                  "array_length(<A>, 1)",
                  "array_position(<A>, <E>)",
                  "jsonb_array_length(to_jsonb(<A>))"),
          GeneratedSqlType.TEXT,
              List.of(
                  "(<TEXTS>)[<INTEGER>]",
                  "array_to_string(<A>, <TEXT>)",
                  "array_to_string(<A>, '', <TEXT>)",
                  "CAST(<A> AS text)",
                  "(<JSONB> ->> <TEXT>)",
                  "(<JSONB> #>> <TEXTS>)",
                  "jsonb_typeof(<JSONB>)"),
          GeneratedSqlType.BOOLEAN,
              List.of(
                  "(<E> = ANY (<A>))",
                  "(<E> < ALL (<A>))",
                  "(<NUMERIC> <> ALL (<INTEGERS>))",
                  "(<A> @> <A>)",
                  "(<A> && <A>)",
                  "(<JSONB> @> <JSONB>)",
                  "jsonb_exists(<JSONB>, <TEXT>)",
                  "jsonb_exists_all(<JSONB>, <TEXTS>)",
                  "(ARRAY[<NUMERIC>] <= ARRAY[<NUMERIC>])"),
          GeneratedSqlType.JSONB,
              List.of(
                  "to_jsonb(<A>)",
                  "to_jsonb(<E>)",
                  "to_jsonb(<TIMESTAMPTZ>)",
                  "jsonb_build_object('b', <E>, 'a', <JSONB>)",
                  "jsonb_build_array(<E>, <JSONB>)",
                  "(<JSONB> || <JSONB>)",
                  "((<JSONB> || '{}') - <TEXT>)",
                  "jsonb_set(<JSONB> || '[]', '{1}', <JSONB>)",
                  "jsonb_strip_nulls(<JSONB>)"),
          GeneratedSqlType.INTEGERS,
              List.of("array_positions(<A>, <E>)", "CAST(CAST(<INTEGERS> AS text) AS integer[])"),
          GeneratedSqlType.TEXTS,
              List.of(
                  "string_to_array(<TEXT>, <TEXT>)",
                  "regexp_match(<TEXT>, '(a)(b)?')",
                  "CAST(<INTEGERS> AS text[])"));

  private static final List<GeneratedExpression> ROWS =
      List.of(
          new GeneratedExpression("unnest(<INTEGERS>)", GeneratedSqlType.INTEGER),
          new GeneratedExpression("unnest(ARRAY[<INTEGER>, <INTEGER>])", GeneratedSqlType.INTEGER),
          new GeneratedExpression("generate_series(<INTEGER> % 3, 2)", GeneratedSqlType.INTEGER),
          new GeneratedExpression("unnest(<TEXTS>)", GeneratedSqlType.TEXT),
          new GeneratedExpression("regexp_split_to_table(<TEXT>, 'a')", GeneratedSqlType.TEXT),
          new GeneratedExpression(
              "jsonb_array_elements_text(to_jsonb(<A>))", GeneratedSqlType.TEXT),
          new GeneratedExpression("jsonb_array_elements(<JSONB> || '[]')", GeneratedSqlType.JSONB));

  static boolean canMake(GeneratedSqlType type) {
    return VALUES.containsKey(type);
  }

  String value(GeneratedSqlType type) {
    return grammar.choices.oneOf(
        option(
            1,
            () ->
                filled(
                    grammar.choices.among(VALUES.getOrDefault(type, List.of())), anyArrayType())),
        option(
            SqlGrammarGenerator.when(type.isArray(), 3),
            () -> filled(grammar.choices.among(ARRAYS), type)));
  }

  /** A call of a function that returns rows. */
  GeneratedExpression rows() {
    GeneratedExpression template = grammar.choices.among(ROWS);
    return new GeneratedExpression(filled(template.sql(), anyArrayType()), template.type());
  }

  private GeneratedSqlType anyArrayType() {
    return grammar.choices.percent(50) ? GeneratedSqlType.TEXTS : GeneratedSqlType.INTEGERS;
  }

  /**
   * Each expression is cast, since a quoted string or a subquery would mean something else here.
   */
  private String filled(String template, GeneratedSqlType array) {
    return HOLE.matcher(template)
        .replaceAll(
            hole -> {
              GeneratedSqlType type =
                  switch (hole.group(1)) {
                    case "A" -> array;
                    case "E" -> array.element();
                    default -> GeneratedSqlType.valueOf(hole.group(1));
                  };
              return Matcher.quoteReplacement(type.cast(grammar.expression(scope.nested(), type)));
            });
  }
}
