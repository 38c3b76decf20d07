package io.stowage.cli.night;

import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.syntax.RowChangeSyntax;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Recognizes the usual ways to write a statement whose outcome depends on no row. */
final class RowlessForms {
  private static final Set<String> SET_OPERATIONS = Set.of("union", "except", "intersect");

  private RowlessForms() {}

  static boolean deletesAll(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeRows change
        && change.syntax().verb() == RowChangeSyntax.Verb.DELETE
        && !StatementEffect.hasWord(statement, "using")
        && endsWith(statement, "where true", "where 1 = 1");
  }

  /** Whether a CREATE TABLE AS takes only the columns of its query. */
  static boolean createsEmpty(SqlStatement statement) {
    return statement instanceof SqlStatement.CreateTableAs create
        && create.materializing().isEmpty()
        && (endsWith(statement, "with no data", "limit 0")
            || (endsWith(statement, "where false", "where 1 = 0", "where 0 = 1", "where 1 = 2")
                && tokensOf(statement).stream().noneMatch(it -> it.isOneOf(SET_OPERATIONS))));
  }

  private static boolean endsWith(SqlStatement statement, String... endings) {
    List<String> words =
        tokensOf(statement).stream()
            .map(it -> it.kind() == SqlToken.Kind.QUOTED_NAME ? "" : it.value())
            .toList();
    return Stream.of(endings)
        .map(ending -> List.of(ending.split(" ")))
        .anyMatch(
            ending ->
                words
                    .subList(Math.max(0, words.size() - ending.size()), words.size())
                    .equals(ending));
  }

  private static List<SqlToken> tokensOf(SqlStatement statement) {
    return TokenCursor.of(statement.text())
        .all()
        .filter(it -> it.kind() != SqlToken.Kind.END)
        .toList();
  }
}
