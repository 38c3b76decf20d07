package io.stowage.sql.typing;

import static io.stowage.model.type.DataType.BOOLEAN;
import static io.stowage.model.type.DataType.INTEGER;
import static io.stowage.model.type.DataType.TEXT;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Declares the SQL functions and operators on text, including LIKE and regular expressions. */
final class TextFunctions {
  private static final Pattern HAS_GROUP = Pattern.compile("(?<!\\\\)\\((?!\\?)");
  private static final Literal EMPTY = Literal.text("");

  private TextFunctions() {}

  static void define(Definitions table) {
    definePlain(table);
    table.expr("||", 2, Definitions.MANY, TextFunctions::join);
    table.expr(
        "concat", 1, Definitions.MANY, a -> concat(a.terms().stream().map(TextFunctions::asText)));
    table.expr("concat_ws", 2, Definitions.MANY, TextFunctions::separated);
    table.alias("position", "strpos");
    table.expr("substring", 2, 3, TextFunctions::substring);
    table.alias("substr", "substring");
    table.expr("format", 1, Definitions.MANY, TextFunctions::format);
    table.term("overlay", 3, 4, TextFunctions::overlay);
    table.term(
        "bit_length",
        1,
        1,
        a ->
            Functions.call(
                "*", Functions.call("octet_length", a.get(0)), Term.of(Literals.integer(8))));
    for (ScalarFunction trim : EnumSet.range(ScalarFunction.LTRIM, ScalarFunction.BTRIM)) {
      table.expr(
          Definitions.nameOf(trim), 1, 2, a -> Call.of(trim, TEXT, a.text(0), a.textOr(1, " ")));
    }
    for (ScalarFunction pad : List.of(ScalarFunction.LPAD, ScalarFunction.RPAD)) {
      table.expr(
          Definitions.nameOf(pad),
          2,
          3,
          a -> Call.of(pad, TEXT, a.text(0), a.integer(1), a.textOr(2, " ")));
    }
    definePatterns(table);
  }

  private static void definePlain(Definitions table) {
    table.plain(ScalarFunction.LENGTH, "T", INTEGER);
    table.alias("char_length", "length");
    table.alias("character_length", "length");
    table.plain(ScalarFunction.OCTET_LENGTH, "T", INTEGER);
    table.plain(ScalarFunction.ASCII, "T", INTEGER);
    table.plain(ScalarFunction.STRPOS, "TT", INTEGER);
    table.plain(ScalarFunction.STARTS_WITH, "TT", BOOLEAN);
    table.plain(ScalarFunction.LOWER, "T", TEXT);
    table.plain(ScalarFunction.UPPER, "T", TEXT);
    table.plain(ScalarFunction.INITCAP, "T", TEXT);
    table.plain(ScalarFunction.REVERSE, "T", TEXT);
    table.plain(ScalarFunction.MD5, "T", TEXT);
    table.plain(ScalarFunction.CHR, "I", TEXT);
    table.plain(ScalarFunction.LEFT, "TI", TEXT);
    table.plain(ScalarFunction.RIGHT, "TI", TEXT);
    table.plain(ScalarFunction.REPEAT, "TI", TEXT);
    table.plain(ScalarFunction.REPLACE, "TTT", TEXT);
    table.plain(ScalarFunction.TRANSLATE, "TTT", TEXT);
    table.plain(ScalarFunction.SPLIT_PART, "TTI", TEXT);
    table.expr("version", 0, 0, _ -> Literal.text("PostgreSQL 15 (Stowage)"));
    table.expr("current_schema", 0, 0, _ -> Literal.text("public"));
    table.expr("current_database", 0, 0, _ -> Literal.text("stowage"));
  }

  private static void definePatterns(Definitions table) {
    table.expr("like", 2, 3, a -> like(a, text -> text));
    table.expr("ilike", 2, 3, a -> like(a, text -> Call.of(ScalarFunction.LOWER, TEXT, text)));
    table.expr("regexp_like", 2, 3, a -> matches(a, ""));
    table.alias("~~", "like");
    table.alias("~~*", "ilike");
    table.alias("^@", "starts_with");
    table.term("!~~", 2, 2, a -> Functions.call("not", Functions.apply("like", a.terms())));
    table.term("!~~*", 2, 2, a -> Functions.call("not", Functions.apply("ilike", a.terms())));
    table.expr(
        "~", 1, 2, a -> a.size() == 1 ? Arithmetic.complement(a.integer(0)) : matches(a, ""));
    table.expr("~*", 2, 2, a -> matches(a, "i"));
    table.expr("!~", 2, 2, a -> Logic.not(matches(a, "")));
    table.expr("!~*", 2, 2, a -> Logic.not(matches(a, "i")));
    table.expr("regexp_substr", 2, 2, a -> firstMatch(a, 0));
    table.expr(
        "regexp_replace",
        3,
        4,
        a ->
            Call.of(
                ScalarFunction.REGEXP_REPLACE,
                TEXT,
                a.text(0),
                a.text(1),
                a.text(2),
                a.textOr(3, "")));
  }

  private static Expr join(Arguments a) {
    if (a.terms().stream()
        .limit(2)
        .noneMatch(t -> t instanceof Term.Untyped || t.is(DataType.Kind.TEXT))) {
      throw a.mismatch();
    }
    return new Call(
        ScalarFunction.CONCAT, a.terms().stream().map(t -> Casts.to(t, TEXT)).toList(), TEXT);
  }

  /**
   * A value's text as a client would see it. For a BOOLEAN that is t or f, while a cast gives the
   * whole word.
   */
  private static Expr asText(Term term) {
    Expr text = Casts.to(term, TEXT);
    return term.is(DataType.Kind.BOOLEAN)
        ? Call.of(ScalarFunction.LEFT, TEXT, text, Literals.integer(1))
        : text;
  }

  private static Expr concat(Stream<Expr> parts) {
    List<Expr> present = parts.map(part -> Logic.coalesce(part, EMPTY)).toList();
    return present.size() == 1
        ? present.getFirst()
        : new Call(ScalarFunction.CONCAT, present, TEXT);
  }

  /** Puts the separator before each value that is not NULL, and cuts off the first one. */
  private static Expr separated(Arguments a) {
    Expr separator = a.text(0);
    Expr all =
        concat(
            a.terms().stream()
                .skip(1)
                .map(t -> Call.of(ScalarFunction.CONCAT, TEXT, separator, asText(t))));
    Expr length = Call.of(ScalarFunction.LENGTH, INTEGER, separator);
    return Call.of(
        ScalarFunction.SUBSTRING,
        TEXT,
        all,
        Arithmetic.numbers(ScalarFunction.ADD, length, Literals.integer(1)));
  }

  private static Expr substring(Arguments a) {
    if (a.size() == 3) {
      return Call.of(ScalarFunction.SUBSTRING, TEXT, a.text(0), a.integer(1), a.integer(2));
    }
    boolean isPattern =
        a.function().equals("substring")
            && a.get(1) instanceof Term.Untyped untyped
            && untyped.text().isPresent();
    return isPattern
        ? firstMatch(a, HAS_GROUP.matcher(a.constantText(1)).find() ? 1 : 0)
        : Call.of(ScalarFunction.SUBSTRING, TEXT, a.text(0), a.integer(1));
  }

  private static Expr format(Arguments a) {
    List<Expr> parts = new ArrayList<>(List.of(EMPTY));
    int next = 1;
    for (String part : a.constantText(0).splitWithDelimiters("(?s)%.?", -1)) {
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

  private static Term overlay(Arguments a) {
    Term length = a.size() == 4 ? a.get(3) : Functions.call("length", a.get(1));
    Term start = Term.of(a.integer(2));
    return Functions.call(
        "||",
        Functions.call(
            "substr", a.get(0), Term.whole(1), Functions.call("-", start, Term.whole(1))),
        Term.of(a.text(1)),
        Functions.call("substr", a.get(0), Functions.call("+", start, length)));
  }

  private static Expr like(Arguments a, UnaryOperator<Expr> folding) {
    return Call.predicate(
        ScalarFunction.LIKE,
        folding.apply(a.text(0)),
        folding.apply(a.text(1)),
        folding.apply(a.textOr(2, "\\")));
  }

  private static Expr matches(Arguments a, String flags) {
    return Call.predicate(ScalarFunction.REGEXP_LIKE, a.text(0), a.text(1), a.textOr(2, flags));
  }

  private static Expr firstMatch(Arguments a, int group) {
    return Call.of(
        ScalarFunction.REGEXP_SUBSTR, TEXT, a.text(0), a.text(1), EMPTY, Literals.integer(group));
  }
}
