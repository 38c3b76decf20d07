package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.grammar.QueryGrammarParser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.TokenStream;

/** Presents our lexer's tokens to the ANTLR parser, and maps the parser's tokens back to ours. */
final class AntlrTokenAdapter {
  private static final int MAX_NESTING = 100;
  private static final Map<String, Integer> LITERALS = literals();
  private static final Set<String> OPERATORS =
      SqlToken.words(
          "|| & | # << >> ~* !~ !~* ~~ ~~* !~~ !~~* ^@ -> ->> #> #>> @> <@ && ? ?| ?& #-");
  private static final Set<String> OPENERS = SqlToken.words("( [ case");
  private static final Set<String> CLOSERS = SqlToken.words(") ] end");
  private static final Set<String> QUERY_STARTS = SqlToken.words("select with table");
  private static final Set<String> CHANGES = SqlToken.words("insert update delete");
  private static final Set<String> AFTER_QUERY =
      SqlToken.words(") union intersect except order limit offset fetch");

  private static final Set<String> AFTER_ASOF = SqlToken.words("join inner left right full");
  private static final Set<String> BEFORE_NAME =
      SqlToken.words("as from join only using on and or not like ilike");

  private static final Set<String> BEFORE_OPERAND =
      SqlToken.words(
          "select distinct all by where having case when then else between with set update into using qualify window over");
  private static final Set<String> AFTER_NAME =
      SqlToken.words(
          "as from where group having window order limit offset fetch union intersect except join inner left right full cross natural asof on using set when then else end and or is isnull notnull in like ilike similar between asc desc nulls qualify returning");

  private final List<SqlToken> tokens;

  /** The last token only marks the end. */
  AntlrTokenAdapter(List<SqlToken> tokens) {
    this.tokens = tokens;
  }

  TokenStream stream() {
    BitSet aroundQueries = queryParentheses();
    List<CommonToken> typed = new ArrayList<>(tokens.size());
    for (SqlToken token : tokens.subList(0, tokens.size() - 1)) {
      boolean aroundQuery = aroundQueries.get(typed.size());
      int type =
          isOnlyName(typed.size())
              ? QueryGrammarParser.NAME
              : startsPastPoint(typed.size()) ? QueryGrammarParser.FOR_PAST : type(token);
      type =
          ParsedRowChange.startsOnConflict(tokens, typed.size())
              ? QueryGrammarParser.ON_CONFLICT
              : type;
      typed.add(new CommonToken(aroundQuery ? QueryGrammarParser.QUERY_PARENTHESIS : type, ""));
    }
    typed.add(new CommonToken(QueryGrammarParser.EOF, ""));
    return new CommonTokenStream(new ListTokenSource(typed));
  }

  /** Whether a word that PostgreSQL does not reserve stands where it cannot be our keyword. */
  private boolean isOnlyName(int position) {
    SqlToken word = tokens.get(position);
    SqlToken next = tokens.get(position + 1);
    return word.kind() == SqlToken.Kind.WORD
        && switch (word.value()) {
          case "asof" -> !startsJoin(position);
          case "qualify" -> !startsQualify(position);
          case "try_cast" -> !next.is("(");
          case "ignore", "respect" ->
              !(next.is("nulls")
                  && position + 2 < tokens.size()
                  && tokens.get(position + 2).isOneOf(Set.of("over", ")")));
          default -> false;
        };
  }

  /**
   * QUALIFY is a keyword only between a complete source or operand, and the start of a condition.
   */
  private boolean startsQualify(int position) {
    SqlToken before = tokens.get(Math.max(0, position - 1));
    SqlToken next = tokens.get(position + 1);
    boolean followsEnd =
        before.kind() == SqlToken.Kind.SYMBOL
            ? before.isOneOf(CLOSERS)
            : !before.isOneOf(BEFORE_NAME) && !before.isOneOf(BEFORE_OPERAND);
    if (!followsEnd || position + 2 == tokens.size()) {
      return false;
    }
    if (next.is("(")) {
      // After an alias, there would be nothing but the names of its columns.
      return tokens.stream()
          .skip(position + 2L)
          .takeWhile(token -> !token.is(")"))
          .anyMatch(token -> !token.isName() && !token.is(","));
    }
    return next.kind() != SqlToken.Kind.SYMBOL && !next.isOneOf(AFTER_NAME);
  }

  boolean startsPastPoint(int position) {
    return tokens.get(position).is("for")
        && position + 3 < tokens.size()
        && tokens.get(position + 2).is("as")
        && tokens.get(position + 3).is("of");
  }

  /** ASOF is not reserved. It is a keyword only between a complete source and the word JOIN. */
  private boolean startsJoin(int position) {
    return position > 0
        && tokens.get(position + 1).isOneOf(AFTER_ASOF)
        && (tokens.get(position - 1).kind() == SqlToken.Kind.SYMBOL
            ? tokens.get(position - 1).isOneOf(CLOSERS)
            : !tokens.get(position - 1).isOneOf(BEFORE_NAME));
  }

  /** Whether the name stands before a dot anywhere. */
  boolean hasQualifier(String name) {
    return IntStream.range(1, tokens.size())
        .anyMatch(i -> tokens.get(i).is(".") && tokens.get(i - 1).value().equals(name));
  }

  SqlToken at(org.antlr.v4.runtime.Token typed) {
    return tokens.get(typed.getTokenIndex());
  }

  SqlToken first(ParserRuleContext rule) {
    return at(rule.getStart());
  }

  SqlToken last(ParserRuleContext rule) {
    return at(rule.getStop());
  }

  /** The tokens that a rule matched. */
  List<SqlToken> of(ParserRuleContext rule) {
    return tokens.subList(rule.getStart().getTokenIndex(), rule.getStop().getTokenIndex() + 1);
  }

  /** A cursor over the tokens that a rule matched. */
  TokenCursor cursor(ParserRuleContext rule) {
    return new TokenCursor(
        tokens.subList(rule.getStart().getTokenIndex(), rule.getStop().getTokenIndex() + 2));
  }

  /**
   * Finds the opening parentheses that enclose a query. The outer one of {@code ((SELECT 1) UNION
   * ...)} does, and that of {@code ((SELECT 1) + 1)} does not. A parser could tell them apart only
   * by looking ahead over the whole inner query, once for each level of nesting.
   */
  private BitSet queryParentheses() {
    BitSet found = new BitSet();
    Deque<Integer> open = new ArrayDeque<>();
    for (int i = 0; i < tokens.size() - 1; i++) {
      SqlToken token = tokens.get(i);
      SqlToken next = tokens.get(i + 1);
      if (i > 0 && (tokens.get(i - 1).is(".") || (tokens.get(i - 1).is("as") && !token.is("(")))) {
        continue;
      }
      if (token.isOneOf(OPENERS)) {
        requireRoom(open.size(), token);
        refuseChangeAsQuery(i);
        open.push(i);
        boolean startsValues =
            next.is("values") && i + 2 < tokens.size() && tokens.get(i + 2).is("(");
        found.set(i, token.is("(") && (next.isOneOf(QUERY_STARTS) || startsValues));
      } else if (token.isOneOf(CLOSERS) && !open.isEmpty()) {
        int start = open.pop();
        if (found.get(start)
            && start > 0
            && tokens.get(start - 1).is("(")
            && next.isOneOf(AFTER_QUERY)) {
          found.set(start - 1);
        }
      }
    }
    return found;
  }

  private void refuseChangeAsQuery(int opener) {
    SqlToken verb = tokens.get(opener + 1);
    if (opener > 0
        && tokens.get(opener - 1).is("as")
        && verb.isOneOf(CHANGES)
        && tokens.stream().anyMatch(token -> token.is("returning"))) {
      throw verb.unsupported(
          "a change inside WITH",
          "use a transaction that first copies the rows with a query, and then changes them");
    }
  }

  private static void requireRoom(int depth, SqlToken opener) {
    if (depth == MAX_NESTING) {
      throw opener.error(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query nests more than %d levels deep; flatten it, or split it into several jobs"
              .formatted(MAX_NESTING));
    }
  }

  private static int type(SqlToken token) {
    return switch (token.kind()) {
      case WORD -> LITERALS.getOrDefault(token.value(), QueryGrammarParser.NAME);
      case QUOTED_NAME -> QueryGrammarParser.NAME;
      case STRING -> QueryGrammarParser.STRING;
      case NUMBER -> QueryGrammarParser.NUMBER;
      case PARAMETER -> QueryGrammarParser.PARAMETER;
      case SYMBOL, END ->
          token.isOneOf(OPERATORS)
              ? QueryGrammarParser.OPERATOR
              : LITERALS.getOrDefault(token.value(), QueryGrammarParser.UNKNOWN_SYMBOL);
    };
  }

  /** The keywords and symbols that the grammar spells out. */
  private static Map<String, Integer> literals() {
    Map<String, Integer> types = new HashMap<>();
    for (int type = 0; type <= QueryGrammarParser.VOCABULARY.getMaxTokenType(); type++) {
      String quoted = QueryGrammarParser.VOCABULARY.getLiteralName(type);
      if (quoted != null) {
        types.put(quoted.substring(1, quoted.length() - 1), type);
      }
    }

    return Map.copyOf(types);
  }
}
