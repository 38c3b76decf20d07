package io.stowage.sql.parser;

import com.google.common.base.Splitter;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A form of PostgreSQL's that the grammar lacks. A statement that fails to parse within one is
 * refused as not supported, and not told that its syntax is wrong.
 *
 * @param pattern its tokens, with {@code _} for any one and {@code |} between choices
 */
record UnsupportedSyntax(String pattern, String feature, String advice) {
  private static final List<UnsupportedSyntax> ALL =
      List.of(
          new UnsupportedSyntax(
              ") ::", "a cast straight after IN, ANY or ALL", "put parentheses around the test"),
          new UnsupportedSyntax(
              "is|not null|true|false|unknown ::",
              "a cast straight after IS",
              "put parentheses around the test"),
          new UnsupportedSyntax(
              ") overlaps (|row", "OVERLAPS", "compare each start with the other end"),
          new UnsupportedSyntax(
              "(|, variadic _", "VARIADIC", "list the arguments, or use array_to_string"),
          new UnsupportedSyntax(") . *", "expanding a value with .*", "put the function in FROM"),
          new UnsupportedSyntax(". *", "a row as a value", "name its columns"),
          new UnsupportedSyntax(
              ". * is|in|::|=|<>|<|>|<=|>=|,", "a row as a value", "name its columns"),
          new UnsupportedSyntax(
              "for update|share|no|key",
              "locking rows",
              "a transaction fails with 40001 if it conflicts with another"),
          new UnsupportedSyntax("tablesample _ (", "TABLESAMPLE", "filter on random()"),
          new UnsupportedSyntax("rows from (", "ROWS FROM", "join the functions WITH ORDINALITY"),
          new UnsupportedSyntax(
              ") search depth|breadth first",
              "SEARCH",
              "keep the path in an array, and order by it"),
          new UnsupportedSyntax(") cycle _", "CYCLE", "keep the path in an array, and test it"),
          new UnsupportedSyntax("using <|>", "ORDER BY with USING", "write ASC or DESC"),
          new UnsupportedSyntax(
              "is|not normalized|nfc|nfd|nfkc|nfkd|document", "this test", "leave it out"),
          new UnsupportedSyntax("where current of", "WHERE CURRENT OF", "find the row by its key"),
          new UnsupportedSyntax(
              "as|materialized ( insert|update|delete",
              "a WITH query that writes",
              "send its statements in one transaction"));

  /** {@code at} is the token at which the parser gave up. */
  static Optional<SqlTextException> refusalAt(SqlToken at, List<SqlToken> statement) {
    int position = statement.indexOf(at);
    return ALL.stream()
        .filter(form -> form.spans(position, statement))
        .findFirst()
        .map(form -> at.unsupported(form.feature, form.advice));
  }

  private boolean spans(int position, List<SqlToken> statement) {
    List<String> words = Splitter.on(' ').splitToList(pattern);
    // The last token only marks the end.
    return IntStream.rangeClosed(
            Math.max(0, position - words.size() + 1),
            Math.min(position, statement.size() - 1 - words.size()))
        .anyMatch(
            start ->
                IntStream.range(0, words.size())
                    .allMatch(i -> matches(words.get(i), statement.get(start + i))));
  }

  private static boolean matches(String word, SqlToken token) {
    return word.equals("_") || Splitter.on('|').splitToStream(word).anyMatch(token::is);
  }
}
