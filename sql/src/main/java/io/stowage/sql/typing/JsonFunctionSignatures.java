package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.sql.pgtype.PgArrayText;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Declares the casts to json and jsonb, and the operators that extract from them. Both are held as
 * TEXT: a json as it was written, and a jsonb as PostgreSQL would write it. A part of a normalized
 * text is the normalized part.
 */
public final class JsonFunctionSignatures {
  private JsonFunctionSignatures() {}

  static void define(FunctionRegistry table) {
    table.expr("::json", 1, 1, a -> call(ScalarFunction.JSON_CHECK, a.paddedText(0)));
    table.term(
        "::jsonb",
        1,
        1,
        a ->
            BoundExpression.of(call(ScalarFunction.JSON_NORMALIZE, unchecked(a.text(0))))
                .with(TypeDetail.Simple.JSONB));
    defineExtraction(table, "->", "->>", 2, JsonFunctionSignatures::fieldOrElement);
    defineExtraction(table, "#>", "#>>", 2, a -> path(a.text(0), arrayElements(a)));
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
        a ->
            FunctionCall.of(
                ScalarFunction.JSON_ARRAY_LENGTH, DataType.INTEGER, unchecked(a.text(0))));
    table.alias("jsonb_array_length", "json_array_length");
  }

  static boolean isJsonb(BoundExpression term) {
    return term.detail() == TypeDetail.Simple.JSONB;
  }

  /** A text that is the same for equal values of jsonb. */
  static Expr key(BoundExpression term) {
    return key(ScalarFunction.JSON_KEY, term);
  }

  /** A longer one, which also sorts as they do. */
  static Expr sortKey(BoundExpression term) {
    return key(ScalarFunction.JSON_SORT_KEY, term);
  }

  private static Expr key(ScalarFunction kind, BoundExpression term) {
    Expr key = call(kind, TypeCoercion.to(term, DataType.TEXT));
    return term.isConstant() ? ExpressionSimplifier.value(key) : key;
  }

  /**
   * The least or the greatest of some jsonb texts. {@code pick} gets each behind its key and a line
   * break, which the text of no jsonb has.
   */
  static Expr extreme(List<Expr> values, Function<List<Expr>, Expr> pick) {
    Literal mark = Literal.text("\n");
    List<Expr> marked =
        values.stream()
            .map(json -> call(ScalarFunction.CONCAT, sortKey(BoundExpression.of(json)), mark, json))
            .toList();
    return call(ScalarFunction.SPLIT_PART, pick.apply(marked), mark, LiteralTyping.integer(-1));
  }

  /** Throws for a jsonb, which an aggregate would order and tell from others by its text. */
  public static void refuseAsText(String aggregate, BoundExpression term) {
    if (isJsonb(term)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          aggregate + " of jsonb is not supported; take the value with ->>, and cast it");
    }
  }

  private static void defineExtraction(
      FunctionRegistry table,
      String asJson,
      String asText,
      int most,
      Function<FunctionArguments, Expr> extract) {
    table.term(
        asJson,
        2,
        most,
        a ->
            BoundExpression.of(extract.apply(a))
                .with(
                    isJsonb(a.get(0)) || asJson.startsWith("jsonb")
                        ? TypeDetail.Simple.JSONB
                        : TypeDetail.Simple.NONE));
    table.expr(asText, 2, most, a -> call(ScalarFunction.JSON_TEXT, extract.apply(a)));
  }

  /** A literal becomes a jsonb by being passed to a function of that name. */
  private static Expr document(FunctionArguments a) {
    return a.function().startsWith("jsonb") && a.get(0) instanceof BoundExpression.Untyped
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

  private static List<Expr> arrayElements(FunctionArguments a) {
    return PgArrayText.parse(a.constantText(1, "{a}")).stream()
        .<Expr>map(step -> step.map(Literal::text).orElse(Literal.nullOf(DataType.TEXT)))
        .toList();
  }

  private static Expr path(Expr json, List<Expr> steps) {
    if (steps.isEmpty()) {
      // PostgreSQL keeps the spaces before a scalar, and no others around the value.
      return call(
          ScalarFunction.REGEXP_REPLACE,
          call(
              ScalarFunction.RTRIM,
              call(ScalarFunction.JSON_CHECK, unchecked(json)),
              Literal.text(" \t\n\r")),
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
    return call(function, unchecked(json), selector);
  }

  /** Every JSON function checks its text anyway. */
  private static Expr unchecked(Expr json) {
    return json instanceof FunctionCall check && check.function() == ScalarFunction.JSON_CHECK
        ? check.argument(0)
        : json;
  }

  private static Expr call(ScalarFunction function, Expr... arguments) {
    return FunctionCall.of(function, DataType.TEXT, arguments);
  }
}
