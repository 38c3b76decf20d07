package io.stowage.sql.syntax;

import io.stowage.model.error.SqlState;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.Token.Kind;
import io.stowage.sql.text.Tokens;
import io.stowage.sql.text.TypeName;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Respells PostgreSQL's tokens for Calcite's grammar, leaving it names, placeholders, plain calls
 * and the clauses of a query.
 *
 * <p>Its own {@code ::} would read {@code a / b::int} as {@code (a / b)::int}, its {@code ^} is
 * XOR, and its {@code ||} binds as tightly as {@code *}. So these, and all the operators that it
 * lacks, become calls here.
 */
final class Dialect {
  /** The call that {@code DISTINCT ON (...)} becomes, as the first item of its select list. */
  static final String DISTINCT_ON = "distinct on";

  /** In FROM the grammar won't let a first argument start with a call, so it gets parentheses. */
  private static final String SERIES_START = "start of a series";

  private static final int MAX_NESTING = 100;
  private static final Set<String> ARITHMETIC = Token.words("+ - * / %");
  private static final Set<String> PLAIN_SYMBOLS = Token.words("= <> < <= > >= , .");
  private static final Set<String> NAMED_OPERATORS =
      Token.words("|| & | # << >> ~ ~* !~ !~* ~~ ~~* !~~ !~~* ^@");
  private static final Set<String> CONTINUE_OPERAND =
      Token.words(". ( :: over filter within collate");
  private static final Set<String> NEED_FROM = Token.words("where group having");
  private static final Set<String> NILADIC =
      Token.words(
          "current_date current_timestamp localtimestamp current_schema current_user session_user");
  private static final Set<String> WINDOWS = Token.words("over as");
  private static final String WITHIN_GROUP = "within group";
  private static final Map<String, Set<String>> SEPARATORS =
      Map.of(
          "extract",
          Set.of("from"),
          "position",
          Set.of("in"),
          "substring",
          Set.of("from", "for"),
          "substring from",
          Set.of("for"),
          "overlay",
          Set.of("placing", "from", "for"),
          "trim",
          Set.of("from"));

  private final Tokens tokens;
  private final Pieces out = new Pieces();

  /** For each open bracket or CASE, the word before it; or an operator whose call is still open. */
  private final Deque<String> open = new ArrayDeque<>(List.of(""));

  /** The depths at which a SELECT has not come to its FROM. */
  private final BitSet selecting = new BitSet();

  private Dialect(Tokens tokens) {
    this.tokens = tokens;
  }

  /** The last piece stands for the end, and is empty. */
  static List<Piece> respell(List<Token> query) {
    Dialect dialect = new Dialect(new Tokens(query));
    while (!dialect.tokens.atEnd()) {
      dialect.respellNext();
      dialect.closeOperators();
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
    if (open.element().equals(SERIES_START) && (token.is(",") || token.is(")"))) {
      out.add(token, ")");
      open.pop();
    }
    if (token.isOneOf(ARITHMETIC) || token.isOneOf(PLAIN_SYMBOLS)) {
      out.add(token, token.value());
    } else if (token.isOneOf(NAMED_OPERATORS)) {
      namedOperator(token);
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
      out.openCall("cast", token, false, Set.of());
      castTarget();
      out.add(token, ")");
      if (tokens.peek(-1).is("interval")) {
        out.parenthesizeOperand(token);
      }
    } else if (token.is("^")) {
      out.openCall("power", token, true, Set.of());
      enter(token, "^");
    } else if (token.is("[")) {
      throw token.unsupported("an array outside ANY and ALL");
    } else {
      throw token.syntaxError();
    }
  }

  /** A chain of {@code ||} is one call, however long. */
  private void namedOperator(Token token) {
    if (token.is("||") && open.element().equals("||")) {
      out.add(token, ",");
    } else if (token.is("~") && !out.endsOperand()) {
      out.add(Piece.name("~", token));
      out.add(token, "(");
      enter(token, "~");
    } else {
      out.openCall(token.value(), token, true, ARITHMETIC);
      enter(token, token.value());
    }
  }

  private void parenthesis(Token token, String function) {
    enter(token, function);
    out.add(token, "(");
    if (function.equals("extract")) {
      out.addText(tokens.peek(), tokens.take().value());
    } else if (function.equals("trim")) {
      boolean sided = tokens.peek().isOneOf(Set.of("leading", "trailing", "both"));
      out.addText(token, sided ? tokens.take().value() : "both");
      out.add(token, ",");
      tokens.accept("from");
    } else if (function.equals("generate_series")) {
      enter(token, SERIES_START);
      out.add(token, "(");
    }
  }

  private void word(Token token) {
    if (tokens.peek(-2).is(".") || !(specialForm(token) || WordConstants.respell(tokens, out))) {
      keywordOrName(token);
    }
  }

  private void keywordOrName(Token token) {
    if (!Keywords.isKeyword(tokens, WINDOWS.contains(open.element()))) {
      out.add(Piece.name(token.value(), token));
      return;
    }
    if (token.isOneOf(RowCounts.STARTS)) {
      tokens.putBack();
      RowCounts.respell(tokens, out);
      return;
    }
    if (token.is("order") && open.element().endsWith("_agg")) {
      throw token.unsupported(open.element(), "no aggregate collects its values");
    }
    if (token.is("case")) {
      enter(token, "case");
    } else if (token.is("end")) {
      leave(token);
    } else if (token.isOneOf(NEED_FROM) && selecting.get(open.size())) {
      // Calcite has these clauses only after a FROM.
      out.add(token.standIn(Kind.WORD, "true"), "from", "(", "select", Piece.CONSTANT, ")");
    }
    if (token.is("select")
        || token.isOneOf(NEED_FROM)
        || (token.is("from") && !tokens.peek(-2).is("distinct"))) {
      selecting.set(open.size(), token.is("select"));
    }
    out.add(token, token.value());
    if (token.is("select") && open.element().equals("exists") && tokens.peek().is("from")) {
      out.add(token.standIn(Kind.WORD, "true"), Piece.CONSTANT);
    }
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
    } else if (token.is("within") && tokens.accept("group")) {
      withinGroup(token);
    } else if (within.equals(WITHIN_GROUP) && (token.is("asc") || token.is("desc"))) {
      out.add(token, ",");
      out.addText(token, token.value());
    } else if (token.is("collate") && out.endsOperand()) {
      TypeName.skipCollation(tokens);
    } else if (token.is("isnull") || token.is("notnull")) {
      out.add(token, token.is("isnull") ? "is null" : "is not null");
    } else if (token.isOneOf(NILADIC) && !tokens.peek(-2).is("as") && !tokens.peek().is("(")) {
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
      out.addText(token, "from");
      out.add(token, ",");
    } else if (function.equals("substring") && token.is("for")) {
      out.add(token.standIn(Kind.NUMBER, "1"), Piece.CONSTANT, ",");
    } else if (function.equals("substring")) {
      open.pop();
      open.push("substring from");
    }
  }

  /** {@code f(a) WITHIN GROUP (ORDER BY b DESC)} becomes {@code f(a, b, 'desc')}. */
  private void withinGroup(Token token) {
    tokens.expect("(", "order", "by");
    out.reopenCall(token);
    enter(token, WITHIN_GROUP);
  }

  /** INTERVAL is no type of ours, so it goes as a placeholder without one. */
  private void castTarget() {
    Token name = tokens.peek();
    Optional<TypeName> type =
        tokens.accept("interval") ? Optional.empty() : Optional.of(TypeName.parse(tokens));
    out.add(Piece.typed(name, type));
  }

  /** Ends the calls that operators began, once their right operands are complete. */
  private void closeOperators() {
    Token next = tokens.peek();
    while (out.endsOperand() && (tokens.atEnd() || !continues(open.element(), next))) {
      if (!open.element().equals("^") && !NAMED_OPERATORS.contains(open.element())) {
        return;
      }
      out.add(tokens.peek(-1), ")");
      open.pop();
    }
  }

  private static boolean continues(String operator, Token next) {
    boolean tighter =
        next.isOneOf(ARITHMETIC) || next.is("^") || (operator.equals("||") && next.is("||"));
    return next.isOneOf(CONTINUE_OPERAND) || (tighter && !operator.equals("^"));
  }

  private void enter(Token token, String construct) {
    if (open.size() > MAX_NESTING) {
      throw token.error(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query nests more than %d levels deep; flatten it, or split it into several jobs"
              .formatted(MAX_NESTING));
    }
    open.push(construct);
    selecting.clear(open.size());
  }

  private String leave(Token token) {
    if (open.size() == 1) {
      throw token.syntaxError();
    }
    return open.pop();
  }
}
