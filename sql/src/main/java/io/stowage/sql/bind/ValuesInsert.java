package io.stowage.sql.bind;

import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.RowChangeSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An INSERT of VALUES that reads nothing, and whose ON CONFLICT, if it has one, does nothing or
 * copies columns of {@code excluded}.
 *
 * @param updated the columns that DO UPDATE copies; empty without that
 */
public record ValuesInsert(
    SqlStatement.Planned statement,
    List<SqlToken> columns,
    QueryBody.ValuesList values,
    List<SqlToken> updated,
    Form form) {
  /**
   * Two statements of one form differ only in their rows.
   *
   * @param alias the name by which ON CONFLICT refers to the table; empty without that clause
   */
  public record Form(
      String table, List<String> columns, int width, String alias, String onConflict) {}

  /** Empty for any other statement. Throws on a syntax error. */
  public static Optional<ValuesInsert> of(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Insert insert when insert.replacedSubpartition().isEmpty() ->
          of(insert, insert.columns(), List.of(), "");
      case SqlStatement.ChangeRows change when change.syntax().upsert().isPresent() ->
          copiedColumns(change.syntax())
              .flatMap(
                  updated ->
                      onConflictOf(change.body().tokens())
                          .flatMap(
                              clause ->
                                  of(
                                      change,
                                      change.syntax().upsert().orElseThrow().columns(),
                                      updated,
                                      clause)));
      default -> Optional.empty();
    };
  }

  private static Optional<ValuesInsert> of(
      SqlStatement.Planned write, List<SqlToken> columns, List<SqlToken> updated, String clause) {
    return GatheredWriteQuery.valuesOf(write)
        .filter(_ -> GatheredWriteQuery.readsOnlyItsTarget(write))
        .map(
            values ->
                new ValuesInsert(
                    write,
                    columns,
                    values,
                    updated,
                    new Form(
                        write.writes().orElseThrow(),
                        columns.stream().map(SqlToken::value).toList(),
                        values.rows().getFirst().fields().size(),
                        write instanceof SqlStatement.ChangeRows change
                            ? change.syntax().target().value()
                            : "",
                        clause)));
  }

  /** The text from ON CONFLICT on, unless it has a parameter. */
  private static Optional<String> onConflictOf(List<SqlToken> tokens) {
    for (int at = tokens.size() - 2; at >= 0; at--) {
      SqlToken token = tokens.get(at);
      if (token.kind() == SqlToken.Kind.PARAMETER) {
        break;
      }
      if (token.is("on") && tokens.get(at + 1).is("conflict")) {
        return Optional.of(
            token.source().substring(token.start(), tokens.get(tokens.size() - 2).end()));
      }
    }
    return Optional.empty();
  }

  private static Optional<List<SqlToken>> copiedColumns(RowChangeSyntax change) {
    List<SqlToken> copied = new ArrayList<>();
    for (RowChangeSyntax.WhenClause clause : change.clauses()) {
      if (clause.action() != RowChangeSyntax.Action.UPDATE) {
        continue;
      }
      if (clause.condition().isPresent() || change.condition().isPresent()) {
        return Optional.empty();
      }
      for (RowChangeSyntax.SetClause set : clause.assignments()) {
        if (set.isRow()
            || set.columns().size() != 1
            || !(set.value() instanceof ExpressionSyntax.ColumnName(List<SqlToken> parts))
            || !parts.stream()
                .map(SqlToken::value)
                .toList()
                .equals(List.of("excluded", set.columns().getFirst().value()))) {
          return Optional.empty();
        }
        copied.add(set.columns().getFirst());
      }
    }
    return Optional.of(copied);
  }

  public int rowsEach() {
    return values.rows().size();
  }
}
