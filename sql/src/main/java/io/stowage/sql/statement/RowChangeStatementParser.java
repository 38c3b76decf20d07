package io.stowage.sql.statement;

import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.ParsedRowChange;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Parses TRUNCATE, and finds the target of a DELETE, UPDATE or MERGE. The rest of those is left to
 * the grammar.
 */
record RowChangeStatementParser(TokenCursor tokens, String text) {
  private static final Set<String> VERBS = SqlToken.words("delete update merge");

  /** Takes no tokens unless it returns a statement. */
  Optional<SqlStatement> statement() {
    if (tokens.accept("truncate")) {
      return Optional.of(truncate());
    }
    int verb = positionOfVerb();
    if (!tokens.peek(verb).isOneOf(VERBS) && !(tokens.peek(verb).is("insert") && hasOnConflict())) {
      return Optional.empty();
    }
    List<SqlToken> all = tokens.takeUntil(_ -> false);
    TokenCursor head = new TokenCursor(all.subList(verb, all.size()));
    switch (head.take().value()) {
      case "delete" -> head.expect("from");
      case "merge", "insert" -> head.expect("into");
      default -> {}
    }
    head.accept("only");
    return Optional.of(
        new SqlStatement.ChangeRows(
            text, StatementParser.target(head), new LazilyParsedRowChange(all)));
  }

  private boolean hasOnConflict() {
    List<SqlToken> all = tokens.all().toList();
    return IntStream.range(0, all.size()).anyMatch(i -> ParsedRowChange.startsOnConflict(all, i));
  }

  /** How far ahead the statement's verb is. */
  int positionOfVerb() {
    return tokens.peek().is("with") ? endOfWith() : 0;
  }

  /** How far ahead the token after the last WITH query is. */
  private int endOfWith() {
    int depth = 0;
    int ahead = 0;
    while (tokens.peek(ahead).kind() != SqlToken.Kind.END && !tokens.peek(ahead).is(";")) {
      SqlToken token = tokens.peek(ahead++);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      if (depth < 0
          || (depth == 0
              && token.is(")")
              && !tokens.peek(ahead).is(",")
              && !tokens.peek(ahead).is("as"))) {
        break;
      }
    }
    return ahead;
  }

  private SqlStatement truncate() {
    tokens.accept("table");
    tokens.accept("only");
    List<List<SqlToken>> tables = TargetNameParser.several(tokens);
    // There are no sequences and no foreign keys for these to act on.
    var _ = tokens.accept("restart", "identity") || tokens.accept("continue", "identity");
    var _ = tokens.accept("cascade") || tokens.accept("restrict");
    tokens.expectEnd();
    return SqlStatement.Several.of(
        text,
        tables,
        "TRUNCATE",
        (own, name) -> new SqlStatement.Truncate(own, TargetNameParser.existing(name)));
  }
}
