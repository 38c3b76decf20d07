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
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Declares the SQL functions on BYTEA. Some extend a function on TEXT of the same name. */
final class ByteaFunctionSignatures {
  private static final Set<String> FORMATS = Set.of("hex", "base64", "escape");

  private ByteaFunctionSignatures() {}

  /** The functions on TEXT must have been defined. */
  static void define(FunctionRegistry table) {
    table.expr(
        "encode",
        2,
        2,
        a -> FunctionCall.of(ScalarFunction.ENCODE, DataType.TEXT, a.bytea(0), format(a)));
    table.expr(
        "decode",
        2,
        2,
        a -> FunctionCall.of(ScalarFunction.DECODE, DataType.BYTEA, a.text(0), format(a)));
    table.expr(
        "convert_from",
        2,
        2,
        a -> FunctionCall.of(ScalarFunction.ENCODE, DataType.TEXT, a.bytea(0), encoding(a)));
    table.expr(
        "convert_to",
        2,
        2,
        a -> FunctionCall.of(ScalarFunction.DECODE, DataType.BYTEA, a.text(0), encoding(a)));
    for (String name : List.of("length", "octet_length")) {
      overload(
          table,
          name,
          a ->
              FunctionCall.of(
                  ScalarFunction.OCTET_LENGTH, DataType.INTEGER, a.requireSize(1, 1).bytea(0)));
    }
    overload(
        table,
        "md5",
        a -> FunctionCall.of(ScalarFunction.MD5, DataType.TEXT, a.requireSize(1, 1).bytea(0)));
    Function<FunctionArguments, BoundExpression> joinTexts = table.find("||").orElseThrow();
    table.term("||", 2, FunctionRegistry.MANY, a -> join(a, joinTexts));
  }

  /** A chain of {@code ||} is read from the left. It joins bytes until it meets a text. */
  private static BoundExpression join(
      FunctionArguments a, Function<FunctionArguments, BoundExpression> joinTexts) {
    return a.joinLeading(
        DataType.Kind.BYTEA,
        count ->
            new FunctionCall(
                ScalarFunction.CONCAT,
                IntStream.range(0, count).mapToObj(a::bytea).toList(),
                DataType.BYTEA),
        joinTexts);
  }

  /** The body is used for calls with a BYTEA and without a TEXT. */
  private static void overload(
      FunctionRegistry table, String name, Function<FunctionArguments, Expr> body) {
    Function<FunctionArguments, BoundExpression> onText = table.find(name).orElseThrow();
    table.term(
        name,
        1,
        FunctionRegistry.MANY,
        a ->
            a.terms().stream().anyMatch(term -> term.is(DataType.Kind.BYTEA))
                    && a.terms().stream().noneMatch(term -> term.is(DataType.Kind.TEXT))
                ? BoundExpression.of(body.apply(a))
                : onText.apply(a));
  }

  private static Literal format(FunctionArguments a) {
    String format = a.constantText(1, "hex").toLowerCase(Locale.ROOT);
    if (!FORMATS.contains(format)) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "unrecognized encoding \"%s\"; there are hex, base64 and escape".formatted(format));
    }
    return Literal.text(format);
  }

  private static Literal encoding(FunctionArguments a) {
    if (!a.constantText(1, "utf8").matches("(?i)utf-?8")) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED, a.function() + " knows no encoding but UTF8");
    }
    return Literal.text("utf8");
  }
}
