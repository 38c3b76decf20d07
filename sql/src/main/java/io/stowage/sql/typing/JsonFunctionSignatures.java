package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Declares the operators that extract from a json or a jsonb. They work on its text: a part of a
 * normalized text is the normalized part.
 */
public final class JsonFunctionSignatures {
  private JsonFunctionSignatures() {}

  static void define(FunctionRegistry table) {
    defineExtraction(table, "->", "->>", 2, JsonFunctionSignatures::fieldOrElement);
    defineExtraction(table, "#>", "#>>", 2, JsonFunctionSignatures::alongArray);
    for (String name : List.of("json_extract_path", "jsonb_extract_path")) {
      defineExtraction(
          table,
          name,
          name + "_text",
          FunctionRegistry.MANY,
          a -> path(document(a), IntStream.range(1, a.size()).mapToObj(a::text).toList()));
    }
    table.expr(
        "json_array_length",
        1,
        1,
        a -> FunctionCall.of(ScalarFunction.JSON_ARRAY_LENGTH, DataType.INTEGER, a.text(0)));
    table.alias("jsonb_array_length", "json_array_length");
  }

  static boolean isJsonb(BoundExpression term) {
    return term.is(DataType.Kind.JSONB);
  }

  /**
   * The least or the greatest of some jsonb texts. {@code pick} gets each behind its key and a line
   * break, which the text of no jsonb has.
   */
  static Expr extreme(List<Expr> values, Function<List<Expr>, Expr> pick) {
    Literal mark = Literal.text("\n");
    List<Expr> marked =
        values.stream()
            .map(
                json ->
                    call(
                        ScalarFunction.CONCAT,
                        ComparisonKeys.sortable(BoundExpression.of(json)),
                        mark,
                        json))
            .toList();
    return call(ScalarFunction.SPLIT_PART, pick.apply(marked), mark, LiteralTyping.integer(-1));
  }

  /** Throws for JSON, which an aggregate would order and tell from others by its text. */
  public static void refuseAsText(String aggregate, BoundExpression term) {
    if (isJsonb(term) || term.is(DataType.Kind.JSON)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s of %s is not supported; take the value with ->>, and cast it"
              .formatted(aggregate, term.typeName().toLowerCase(Locale.ROOT)));
    }
  }

  private static void defineExtraction(
      FunctionRegistry table,
      String asJson,
      String asText,
      int most,
      Function<FunctionArguments, Expr> extract) {
    table.expr(
        asJson,
        2,
        most,
        a ->
            DeclaredTypeCasts.relabeled(
                extract.apply(a),
                isJsonb(a.get(0)) || asJson.startsWith("jsonb") ? DataType.JSONB : DataType.JSON));
    table.expr(asText, 2, most, a -> call(ScalarFunction.JSON_TEXT, extract.apply(a)));
  }

  /** A text becomes a jsonb by being passed to a function of that name. */
  static Expr document(FunctionArguments a) {
    return a.function().startsWith("jsonb") && !isJsonb(a.get(0))
        ? call(ScalarFunction.JSON_NORMALIZE, a.text(0))
        : a.text(0);
  }

  private static Expr fieldOrElement(FunctionArguments a) {
    return a.get(1) instanceof BoundExpression.Typed(Expr index, _) && index.type().isInteger()
        ? part(
            isJsonb(a.get(0)) ? ScalarFunction.JSONB_ELEMENT : ScalarFunction.JSON_ELEMENT,
            a.text(0),
            index)
        : part(ScalarFunction.JSON_FIELD, a.text(0), a.text(1));
  }

  /** A path that is known while binding is taken step by step, so that calls share their steps. */
  private static Expr alongArray(FunctionArguments a) {
    return ArrayTyping.candidates(a.get(1))
        .map(
            steps ->
                path(
                    a.text(0),
                    steps.stream().map(step -> TypeCoercion.to(step, DataType.TEXT)).toList()))
        .orElseGet(() -> call(ScalarFunction.JSON_PATH, a.text(0), a.textArray(1)));
  }

  private static Expr path(Expr json, List<Expr> steps) {
    if (steps.isEmpty()) {
      // PostgreSQL keeps the spaces before a scalar, and no others around the value.
      return call(
          ScalarFunction.REGEXP_REPLACE,
          call(
              ScalarFunction.RTRIM, call(ScalarFunction.JSON_CHECK, json), Literal.text(" \t\n\r")),
          Literal.text("^\\s+([[{])"),
          Literal.text("\\1"),
          Literal.text(""));
    }
    Expr part = json;
    for (Expr step : steps) {
      part = part(ScalarFunction.JSON_PATH_STEP, part, step);
    }
    return part;
  }

  private static Expr part(ScalarFunction function, Expr json, Expr selector) {
    return call(function, json, selector);
  }

  static Expr call(ScalarFunction function, Expr... arguments) {
    return FunctionCall.of(function, DataType.TEXT, arguments);
  }
}
