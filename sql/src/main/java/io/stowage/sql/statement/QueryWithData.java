package io.stowage.sql.statement;

import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.stream.Stream;

/** A query that may be followed by WITH [NO] DATA. The last of its tokens only marks its end. */
record QueryWithData(List<SqlToken> tokens, boolean withData) {
  static QueryWithData of(List<SqlToken> all) {
    int end = all.size() - 1;
    if (end > 2 && all.get(end - 1).is("data")) {
      if (all.get(end - 2).is("with")) {
        return new QueryWithData(endingAt(end - 2, all), true);
      }
      if (all.get(end - 2).is("no") && all.get(end - 3).is("with")) {
        return new QueryWithData(endingAt(end - 3, all), false);
      }
    }
    return new QueryWithData(all, true);
  }

  /** The query for the rows that are to be stored. */
  LazilyParsedQuery rows() {
    SqlToken end = tokens.getLast();
    return new LazilyParsedQuery(
        withData
            ? tokens
            : StatementParser.enclosed(
                List.of(),
                tokens,
                end.synthetic(SqlToken.Kind.WORD, "limit"),
                end.synthetic(SqlToken.Kind.NUMBER, "0")));
  }

  private static List<SqlToken> endingAt(int end, List<SqlToken> all) {
    return Stream.concat(
            all.stream().limit(end), Stream.of(all.get(end).synthetic(SqlToken.Kind.END, "")))
        .toList();
  }
}
