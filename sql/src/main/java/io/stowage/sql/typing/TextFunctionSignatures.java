package io.stowage.sql.typing;

import static io.stowage.model.type.DataType.INTEGER;
import static io.stowage.model.type.DataType.TEXT;

import io.stowage.columns.text.RegexMatcher;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Declares the SQL functions and operators on text, including LIKE and regular expressions. */
final class TextFunctionSignatures {

  private static final Literal EMPTY = Literal.text("");
  private static final Literal CAPITALS = Literal.text("ABCDEFGHIJKLMNOPQRSTUVWXYZ");

  private TextFunctionSignatures() {}

  static void define(FunctionRegistry table) {
    definePlain(table);
    table.expr("||", 2, FunctionRegistry.MANY, TextFunctionSignatures::join);
    table.expr(
        "concat",
        1,
        FunctionRegistry.MANY,
        a -> concat(a.terms().stream().map(TextFunctionSignatures::asText)));
    table.expr("concat_ws", 2, FunctionRegistry.MANY, TextFunctionSignatures::separated);
    table.expr("substring", 2, 3, TextFunctionSignatures::substring);
    table.alias("substr", "substring");
    table.expr("format", 1, FunctionRegistry.MANY, TextFunctionSignatures::format);
    table.term("overlay", 3, 4, TextFunctionSignatures::overlay);
    table.term(
        "bit_length",
        1,
        1,
        a ->
            ScalarFunctionResolver.call(
                "*",
                ScalarFunctionResolver.call(
                    "octet_length",
                    PaddedText.isPadded(a.get(0)) ? BoundExpression.of(a.text(0)) : a.get(0)),
                BoundExpression.of(LiteralTyping.integer(8))));
    definePatterns(table);
  }

  private static void definePlain(FunctionRegistry table) {
    table.expr(
        "octet_length",
        1,
        1,
        a -> FunctionCall.of(ScalarFunction.OCTET_LENGTH, INTEGER, a.paddedText(0)));
    table.expr("version", 0, 0, _ -> Literal.text("PostgreSQL 16.0 (Stowage)"));

    table.expr("current_database", 0, 0, _ -> Literal.text("stowage"));
    table.alias("current_catalog", "current_database");
  }

  private static void definePatterns(FunctionRegistry table) {
    table.expr("like", 2, 3, a -> like(a, text -> text));
    table.expr("ilike", 2, 3, TextFunctionSignatures::likeInAnyCase);
    table.expr("regexp_like", 2, 3, a -> matches(a, ""));
    table.term("similar", 2, 3, a -> ScalarFunctionResolver.call("~", a.get(0), similarAsRegex(a)));
    table.alias("~~", "like");
    table.alias("~~*", "ilike");
    table.term(
        "!~~",
        2,
        2,
        a -> ScalarFunctionResolver.call("not", ScalarFunctionResolver.apply("like", a.terms())));
    table.term(
        "!~~*",
        2,
        2,
        a -> ScalarFunctionResolver.call("not", ScalarFunctionResolver.apply("ilike", a.terms())));
    table.expr(
        "~",
        1,
        2,
        a -> a.size() == 1 ? ArithmeticOperatorResolver.complement(a.integer(0)) : matches(a, ""));
    table.expr("~*", 2, 2, a -> matches(a, "i"));
    table.expr("!~", 2, 2, a -> ConditionalFunctionResolver.not(matches(a, "")));
    table.expr("!~*", 2, 2, a -> ConditionalFunctionResolver.not(matches(a, "i")));
    table.expr("regexp_substr", 2, 2, a -> firstMatch(a, 0));
  }

  private static BoundExpression similarAsRegex(FunctionArguments a) {
    return ScalarFunctionResolver.apply("similar_to_escape", a.terms().subList(1, a.size()));
  }

  private static Expr join(FunctionArguments a) {

    if (a.terms().stream()
        .limit(2)
        .noneMatch(t -> t instanceof BoundExpression.Untyped || t.value().type().isText())) {
      throw a.mismatch();
    }
    return new FunctionCall(
        ScalarFunction.CONCAT,
        a.terms().stream().map(t -> TypeCoercion.to(t, TEXT)).toList(),
        TEXT);
  }

  /**
   * A value's text as a client would see it. For a BOOLEAN that is t or f, while a cast gives the
   * whole word.
   */
  static Expr asText(BoundExpression term) {
    Expr text = TypeCoercion.to(PaddedText.shown(term), TEXT);
    return term.is(DataType.Kind.BOOLEAN)
        ? FunctionCall.of(ScalarFunction.LEFT, TEXT, text, LiteralTyping.integer(1))
        : text;
  }

  private static Expr concat(Stream<Expr> parts) {
    List<Expr> present =
        parts.map(part -> ConditionalFunctionResolver.coalesce(part, EMPTY)).toList();
    return present.size() == 1
        ? present.getFirst()
        : new FunctionCall(ScalarFunction.CONCAT, present, TEXT);
  }

  /** Puts the separator before each value that is not NULL, and cuts off the first one. */
  private static Expr separated(FunctionArguments a) {
    Expr separator = a.text(0);
    Expr all =
        concat(
            a.terms().stream()
                .skip(1)
                .map(t -> FunctionCall.of(ScalarFunction.CONCAT, TEXT, separator, asText(t))));
    Expr length = FunctionCall.of(ScalarFunction.LENGTH, INTEGER, separator);
    return FunctionCall.of(
        ScalarFunction.SUBSTRING,
        TEXT,
        all,
        ArithmeticOperatorResolver.numbers(ScalarFunction.ADD, length, LiteralTyping.integer(1)));
  }

  private static Expr substring(FunctionArguments a) {
    boolean isPattern =
        a.function().equals("substring")
            && a.terms().stream().skip(1).allMatch(BoundExpression.Untyped.class::isInstance);
    if (a.size() == 3) {
      if (isPattern) {
        return groupOrMatch(
            new FunctionArguments(a.function(), List.of(a.get(0), similarAsRegex(a))));
      }
      return FunctionCall.of(ScalarFunction.SUBSTRING, TEXT, a.text(0), a.integer(1), a.integer(2));
    }
    return isPattern
        ? groupOrMatch(a)
        : FunctionCall.of(ScalarFunction.SUBSTRING, TEXT, a.text(0), a.integer(1));
  }

  private static Expr groupOrMatch(FunctionArguments a) {
    return firstMatch(a, new RegexMatcher(a.constantText(1, ""), "").hasGroups() ? 1 : 0);
  }

  private static Expr format(FunctionArguments a) {
    List<Expr> parts = new ArrayList<>(List.of(EMPTY));
    int next = 1;
    for (String part : a.constantText(0, "").splitWithDelimiters("(?s)%.?", -1)) {
      if (part.equals("%s") && next < a.size()) {
        parts.add(asText(a.get(next++)));
      } else if (part.startsWith("%") && !part.equals("%%")) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE,
            "format takes no conversion but s, and needs a value for each");
      } else {
        parts.add(Literal.text(part.replace("%%", "%")));
      }
    }
    return concat(parts.stream());
  }

  private static BoundExpression overlay(FunctionArguments a) {
    BoundExpression length =
        a.size() == 4 ? a.get(3) : ScalarFunctionResolver.call("length", a.get(1));
    BoundExpression start = BoundExpression.of(a.integer(2));
    return ScalarFunctionResolver.call(
        "||",
        ScalarFunctionResolver.call(
            "substr",
            a.get(0),
            BoundExpression.whole(1),
            ScalarFunctionResolver.call("-", start, BoundExpression.whole(1))),
        BoundExpression.of(a.text(1)),
        ScalarFunctionResolver.call(
            "substr", a.get(0), ScalarFunctionResolver.call("+", start, length)));
  }

  private static Expr like(FunctionArguments a, UnaryOperator<Expr> folding) {
    return FunctionCall.predicate(
        ScalarFunction.LIKE,
        folding.apply(a.paddedText(0)),
        folding.apply(a.text(1)),
        a.textOr(2, "\\"));
  }

  private static Expr likeInAnyCase(FunctionArguments a) {
    UnaryOperator<Expr> lower = text -> FunctionCall.of(ScalarFunction.LOWER, TEXT, text);
    if (a.size() < 3
        || (a.text(2) instanceof Literal(Value.Text(String escape), _)
            && !escape.matches("[a-zA-Z]"))) {
      return like(a, lower);
    }
    // A letter escapes only in its own case. So it becomes the pattern's only capital.
    Expr capital = FunctionCall.of(ScalarFunction.UPPER, TEXT, a.text(2));
    Expr escaped = joined(capital, lower.apply(capital));
    Expr pattern = translated(a.text(1), joined(a.text(2), capital), escaped);
    pattern =
        FunctionCall.of(ScalarFunction.REPLACE, TEXT, pattern, joined(capital, capital), escaped);
    pattern =
        translated(pattern, joined(capital, CAPITALS), joined(capital, lower.apply(CAPITALS)));
    return FunctionCall.predicate(
        ScalarFunction.LIKE, lower.apply(a.paddedText(0)), pattern, capital);
  }

  private static Expr translated(Expr text, Expr from, Expr to) {
    return FunctionCall.of(ScalarFunction.TRANSLATE, TEXT, text, from, to);
  }

  private static Expr joined(Expr first, Expr second) {
    return FunctionCall.of(ScalarFunction.CONCAT, TEXT, first, second);
  }

  private static Expr matches(FunctionArguments a, String flags) {
    return FunctionCall.predicate(
        ScalarFunction.REGEXP_LIKE,
        a.function().startsWith("regexp") ? a.text(0) : a.paddedText(0),
        a.text(1),
        a.textOr(2, flags));
  }

  private static Expr firstMatch(FunctionArguments a, int group) {
    return FunctionCall.of(
        ScalarFunction.REGEXP_SUBSTR,
        TEXT,
        a.text(0),
        a.text(1),
        EMPTY,
        LiteralTyping.integer(group));
  }
}
