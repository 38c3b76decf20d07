package io.stowage.sql.syntax;

import io.stowage.model.error.SqlState;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.Token.Kind;
import io.stowage.sql.text.Tokens;
import io.stowage.sql.text.TypeName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Respells PostgreSQL's tokens for Calcite's grammar, leaving it names, placeholders, plain calls
 * and the clauses of a query.
 *
 * <p>Its own {@code ::} would read {@code a / b::int} as {@code (a / b)::int}, its {@code ^} is
 * XOR, and its {@code ||} binds as tightly as {@code *}. So the first two become calls here, and
 * {@code a || b}, like every operator of that precedence, becomes {@code a << "||" << b}.
 */
final class Dialect {
  /** The call that {@code DISTINCT ON (...)} becomes, as the first item of its select list. */
  static final String DISTINCT_ON = "distinct on";

  private static final int MAX_NESTING = 100;
  private static final Set<String> PLAIN_SYMBOLS = Keywords.words("+ - * / % = <> < <= > >= , .");
  private static final Set<String> NAMED_OPERATORS = Keywords.words("|| & | # << >> ~ ~* !~ !~*");
  private static final Set<String> CONTINUE_OPERAND = Keywords.words(". ( :: over filter");
  private static final Set<String> TYPES_OF_LITERALS =
      Keywords.words("date timestamp boolean smallint integer int bigint numeric decimal text");
  private static final Set<String> NILADIC =
      Keywords.words("current_date current_timestamp localtimestamp");
  private static final Pattern INTERVAL_UNIT =
      Pattern.compile("(year|month|week|day|hour|minute|second|millisecond|microsecond)s?");
  private static final Map<String, Set<String>> SEPARATORS =
      Map.of(
          "extract", Set.of("from"),
          "position", Set.of("in"),
          "substring", Set.of("from", "for"),
          "substring from", Set.of("for"),
          "trim", Set.of("from"));

  private final Tokens tokens;
  private final Pieces out = new Pieces();

  /** For each open bracket or CASE, the word before it; or "^" for an exponent. */
  private final Deque<String> open = new ArrayDeque<>(List.of(""));

  private Dialect(Tokens tokens) {
    this.tokens = tokens;
  }

  /** The last piece stands for the end, and is empty. */
  static List<Piece> respell(List<Token> query) {
    Dialect dialect = new Dialect(new Tokens(query));
    while (!dialect.tokens.atEnd()) {
      dialect.respellNext();
      dialect.closeExponent();
    }
    dialect.out.add(query.getLast(), "");
    return dialect.out.toList();
  }

  private void respellNext() {
    Token token = tokens.take();
    switch (token.kind()) {
      case NUMBER, STRING, PARAMETER -> out.add(token, Piece.CONSTANT);
      case QUOTED_NAME -> out.add(Piece.name(token.value(), token));
      case WORD -> word(token);
      case SYMBOL, END -> symbol(token);
    }
  }

  private void symbol(Token token) {
    if (token.isOneOf(PLAIN_SYMBOLS)) {
      out.add(token, token.value());
    } else if (token.isOneOf(NAMED_OPERATORS)) {
      out.add(token, "<<");
      out.add(Piece.name(token.value(), token));
      out.add(token, "<<");
    } else if (token.is("(")) {
      parenthesis(token, tokens.peek(-2).kind() == Kind.WORD ? tokens.peek(-2).value() : "");
    } else if (token.is(")")) {
      out.add(token, ")");
      if (leave(token).equals(DISTINCT_ON)) {
        out.add(token, ",");
      }
    } else if (token.is("]") && open.element().equals("array")) {
      leave(token);
    } else if (token.is("::")) {
      out.openCall("cast", token, false);
      castTarget();
      out.add(token, ")");
    } else if (token.is("^")) {
      out.openCall("power", token, true);
      enter(token, "^");
    } else {
      throw token.syntaxError();
    }
  }

  private void parenthesis(Token token, String function) {
    enter(token, function);
    out.add(token, "(");
    if (function.equals("extract")) {
      out.add(tokens.take().standIn(Kind.STRING, tokens.peek(-1).value()), Piece.CONSTANT);
    } else if (function.equals("trim")) {
      boolean sided = tokens.peek().isOneOf(Set.of("leading", "trailing", "both"));
      out.add(token.standIn(Kind.STRING, sided ? tokens.take().value() : "both"), Piece.CONSTANT);
      out.add(token, ",");
      tokens.accept("from");
    }
  }

  private void word(Token token) {
    if (tokens.peek(-2).is(".") || !(specialForm(token) || constant(token))) {
      keywordOrName(token);
    }
  }

  private void keywordOrName(Token token) {
    if (!Keywords.isKeyword(tokens)) {
      out.add(Piece.name(token.value(), token));
      return;
    }
    if (token.is("case")) {
      enter(token, "case");
    } else if (token.is("end")) {
      leave(token);
    }
    out.add(token, token.value());
  }

  private boolean specialForm(Token token) {
    String within = open.element();
    if (token.isOneOf(SEPARATORS.getOrDefault(within, Set.of()))) {
      separator(token, within);
    } else if (token.is("as") && within.equals("cast")) {
      out.add(token, ",");
      castTarget();
    } else if (token.is("as")
        && tokens.peek(tokens.peek().is("not") ? 2 : 1).is("(")
        && (tokens.accept("materialized") || tokens.accept("not", "materialized"))) {
      out.add(token, "as");
    } else if (token.is("distinct") && tokens.accept("on", "(")) {
      out.add(Piece.name(DISTINCT_ON, token));
      parenthesis(token, DISTINCT_ON);
    } else if (token.is("array") && Set.of("any", "some", "all").contains(within)) {
      tokens.expect("[");
      enter(token, "array");
    } else if (token.is("isnull") || token.is("notnull")) {
      out.add(token, token.is("isnull") ? "is null" : "is not null");
    } else if (token.isOneOf(NILADIC) && !tokens.peek(-2).is("as")) {
      out.add(Piece.name(token.value(), token));
      out.add(token, "(", ")");
    } else {
      return token.is("pg_catalog") && tokens.peek(2).is("(") && tokens.accept(".");
    }
    return true;
  }

  /** Turns a keyword between arguments into a comma, and keeps what that would lose. */
  private void separator(Token token, String function) {
    out.add(token, ",");
    if (function.equals("trim")) {
      out.add(token.standIn(Kind.STRING, "from"), Piece.CONSTANT, ",");
    } else if (function.equals("substring") && token.is("for")) {
      out.add(token.standIn(Kind.NUMBER, "1"), Piece.CONSTANT, ",");
    } else if (function.equals("substring")) {
      open.pop();
      open.push("substring from");
    }
  }

  private boolean constant(Token token) {
    Kind following = tokens.peek().kind();
    if (token.isOneOf(Set.of("null", "true", "false")) && !Keywords.isKeyword(tokens)) {
      out.add(token, Piece.CONSTANT);
    } else if (token.is("interval") && (following == Kind.STRING || following == Kind.NUMBER)) {
      String amount = tokens.take().value();
      boolean hasUnit =
          tokens.peek().kind() == Kind.WORD
              && INTERVAL_UNIT.matcher(tokens.peek().value()).matches();
      out.add(Piece.name("interval", token));
      out.add(token, "(");
      out.add(
          token.standIn(Kind.STRING, hasUnit ? amount + " " + tokens.take().value() : amount),
          Piece.CONSTANT,
          ")");
    } else if (token.isOneOf(TYPES_OF_LITERALS) && following == Kind.STRING) {
      TypeName type = TypeName.parse(new Tokens(List.of(token, tokens.peek())));
      out.add(new Piece(Piece.CONSTANT, tokens.take(), Optional.of(type)));
    } else {
      return false;
    }
    return true;
  }

  /** INTERVAL is no type of ours, so it goes as a placeholder without one. */
  private void castTarget() {
    Token name = tokens.peek();
    Optional<TypeName> type =
        tokens.accept("interval") ? Optional.empty() : Optional.of(TypeName.parse(tokens));
    out.add(new Piece(Piece.CONSTANT, name, type));
  }

  private void closeExponent() {
    if (open.element().equals("^")
        && out.endsOperand()
        && !tokens.peek().isOneOf(CONTINUE_OPERAND)) {
      out.add(tokens.peek(), ")");
      open.pop();
    }
  }

  private void enter(Token token, String construct) {
    if (open.size() > MAX_NESTING) {
      throw token.error(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query nests more than %d levels deep; flatten it, or split it into several jobs"
              .formatted(MAX_NESTING));
    }
    open.push(construct);
  }

  private String leave(Token token) {
    if (open.size() == 1) {
      throw token.syntaxError();
    }
    return open.pop();
  }
}
