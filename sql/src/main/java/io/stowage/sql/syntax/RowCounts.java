package io.stowage.sql.syntax;

import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Respells LIMIT, OFFSET and FETCH FIRST, in any order and with any expressions. */
final class RowCounts {
  static final Set<String> STARTS = Token.words("limit offset fetch");
  private static final Set<String> ENDS =
      Token.words("limit offset fetch row rows union intersect except for");

  private RowCounts() {}

  static void respell(Tokens tokens, Pieces out) {
    // Sorted, since Calcite wants LIMIT before OFFSET.
    SortedMap<String, List<Token>> clauses = new TreeMap<>();
    while (!tokens.atEnd() && tokens.peek().isOneOf(STARTS)) {
      Token clause = tokens.take();
      List<Token> count = clause.is("fetch") ? fetch(tokens) : count(tokens);
      if (clauses.put(clause.is("offset") ? "offset" : "limit", count) != null) {
        throw clause.syntaxError();
      }
    }
    clauses.forEach(
        (keyword, count) -> {
          out.add(count.getFirst(), keyword);
          out.add(Piece.rowCount(count));
        });
  }

  private static List<Token> count(Tokens tokens) {
    if (tokens.accept("all")) {
      return List.of(tokens.peek(-1).standIn(Token.Kind.WORD, "null"), tokens.peek());
    }
    List<Token> count = tokens.takeBalancedUntil(ENDS);
    if (count.size() == 1) {
      throw tokens.peek().syntaxError("a number of rows");
    }
    skipRows(tokens);
    return count;
  }

  private static List<Token> fetch(Tokens tokens) {
    if (!tokens.accept("next")) {
      tokens.expect("first");
    }
    List<Token> count =
        skipRows(tokens)
            ? List.of(tokens.peek(-1).standIn(Token.Kind.NUMBER, "1"), tokens.peek())
            : count(tokens);
    if (tokens.accept("with", "ties")) {
      throw tokens.peek(-2).unsupported("WITH TIES", "filter on rank() instead");
    }
    tokens.expect("only");
    return count;
  }

  private static boolean skipRows(Tokens tokens) {
    return tokens.accept("rows") || tokens.accept("row");
  }
}
