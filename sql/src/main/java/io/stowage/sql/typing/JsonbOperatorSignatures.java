package io.stowage.sql.typing;

import static io.stowage.sql.typing.JsonFunctionSignatures.call;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.json.JsonEditor;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Declares the operators and functions that test a JSON value, or make a changed copy of it. */
final class JsonbOperatorSignatures {
  private JsonbOperatorSignatures() {}

  /** The operators of numbers and TEXT must have been defined. */
  static void define(FunctionRegistry table) {
    table.expr(
        "[]",
        2,
        2,
        a ->
            DeclaredTypeCasts.relabeled(
                call(
                    ScalarFunction.JSON_PATH_STEP,
                    a.jsonb(0),
                    TypeCoercion.to(a.get(1), DataType.TEXT)),
                DataType.JSONB));
    table.expr("json_typeof", 1, 1, a -> call(ScalarFunction.JSON_TYPEOF, a.text(0)));
    table.alias("jsonb_typeof", "json_typeof");
    table.expr("jsonb_pretty", 1, 1, a -> call(ScalarFunction.JSON_PRETTY, a.jsonb(0)));
    table.expr(
        "@>",
        2,
        2,
        a -> FunctionCall.predicate(ScalarFunction.JSON_CONTAINS, a.jsonb(0), a.jsonb(1)));
    table.expr(
        "?", 2, 2, a -> FunctionCall.predicate(ScalarFunction.JSON_EXISTS, a.jsonb(0), a.text(1)));
    table.expr("?|", 2, 2, a -> anyKey(a, exists -> exists));
    table.expr(
        "?&",
        2,
        2,
        a -> ConditionalFunctionResolver.not(anyKey(a, ConditionalFunctionResolver::not)));
    // JDBC takes a question mark for a parameter.
    table.alias("jsonb_exists", "?");
    table.alias("jsonb_exists_any", "?|");
    table.alias("jsonb_exists_all", "?&");
    defineEdits(table);
  }

  private static void defineEdits(FunctionRegistry table) {
    Function<FunctionArguments, BoundExpression> joinOthers = table.find("||").orElseThrow();
    table.term("||", 2, FunctionRegistry.MANY, a -> chain(a, joinOthers));
    table.overload("-", Kind.JSONB, a -> without(a.requireSize(2, 2)));
    table.expr("#-", 2, 2, a -> deleted(a.jsonb(0), a.textArray(1)));
    table.expr(
        "jsonb_set",
        3,
        4,
        a -> edited(a, Literal.TRUE, JsonEditor.Edit.SET, JsonEditor.Edit.REPLACE));
    table.expr(
        "jsonb_insert",
        3,
        4,
        a -> edited(a, Literal.FALSE, JsonEditor.Edit.INSERT_AFTER, JsonEditor.Edit.INSERT_BEFORE));
    table.expr(
        "jsonb_strip_nulls", 1, 1, a -> asJsonb(call(ScalarFunction.JSON_STRIP_NULLS, a.jsonb(0))));
    table.expr(
        "json_strip_nulls",
        1,
        1,
        a ->
            DeclaredTypeCasts.relabeled(
                call(ScalarFunction.JSON_STRIP_NULLS, a.text(0)), DataType.JSON));
  }

  /** Keys that are NULL do not count. */
  private static Expr anyKey(FunctionArguments a, UnaryOperator<Expr> ofExists) {
    Expr json = a.jsonb(0);
    return ConditionalFunctionResolver.when(
        ConditionalFunctionResolver.isNotNull(json),
        ArrayTyping.any(
            a.textArray(1),
            key ->
                BoundExpression.of(
                    ConditionalFunctionResolver.coalesce(
                        ofExists.apply(
                            FunctionCall.predicate(ScalarFunction.JSON_EXISTS, json, key.value())),
                        Literal.FALSE))));
  }

  /** A chain of {@code ||} is read from the left. It joins jsonb until it meets another type. */
  private static BoundExpression chain(
      FunctionArguments a, Function<FunctionArguments, BoundExpression> joinOthers) {
    return a.joinLeading(
        Kind.JSONB,
        count ->
            asJsonb(
                IntStream.range(0, count)
                    .mapToObj(a::jsonb)
                    .reduce((x, y) -> call(ScalarFunction.JSON_CONCAT, x, y))
                    .orElseThrow()),
        joinOthers);
  }

  private static Expr without(FunctionArguments a) {
    Expr json = a.jsonb(0);
    if (!a.get(1).is(Kind.INTEGER) && !a.get(1).is(Kind.SMALLINT)) {
      Expr keys = a.get(1).is(Kind.ARRAY) ? a.textArray(1) : singletonOrNull(a.text(1));
      return asJsonb(call(ScalarFunction.JSON_WITHOUT, json, keys));
    }
    Expr isObject = FunctionCall.predicate(ScalarFunction.STARTS_WITH, json, Literal.text("{"));
    return ConditionalFunctionResolver.unless(
        Expr.and(List.of(isObject, ConditionalFunctionResolver.isNotNull(a.integer(1)))),
        "cannot delete from an object by an integer index",
        deleted(json, singletonOrNull(TypeCoercion.to(a.get(1), DataType.TEXT))));
  }

  private static Expr singletonOrNull(Expr text) {
    return ConditionalFunctionResolver.when(
        ConditionalFunctionResolver.isNotNull(text), ArrayTyping.singleton(text));
  }

  private static Expr deleted(Expr json, Expr path) {
    return asJsonb(
        call(
            ScalarFunction.JSON_EDIT,
            json,
            path,
            Literal.text(JsonEditor.Edit.DELETE.name()),
            Literal.text("null")));
  }

  private static Expr edited(
      FunctionArguments a, Expr usual, JsonEditor.Edit ifTrue, JsonEditor.Edit ifFalse) {
    Expr flag = a.size() == 4 ? TypeCoercion.condition(a.get(3)) : usual;
    Expr edit =
        call(
            ScalarFunction.CASE,
            flag,
            Literal.text(ifTrue.name()),
            ConditionalFunctionResolver.when(
                ConditionalFunctionResolver.not(flag), Literal.text(ifFalse.name())));
    return asJsonb(call(ScalarFunction.JSON_EDIT, a.jsonb(0), a.textArray(1), edit, a.jsonb(2)));
  }

  private static Expr asJsonb(Expr text) {
    return TypeCoercion.to(text, DataType.JSONB);
  }
}
