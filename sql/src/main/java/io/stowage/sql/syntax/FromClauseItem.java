package io.stowage.sql.syntax;

import io.stowage.model.external.ExternalTableName;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.table.Field;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A source of rows in FROM. A comma is a join without a condition. */
public sealed interface FromClauseItem {
  /** A new name for a source, and for its first columns. */
  record Alias(SqlToken name, List<SqlToken> columns) {}

  /** A table or a WITH query. */
  record NamedTable(List<SqlToken> name, Optional<Alias> alias) implements FromClauseItem {}

  /** A subquery. */
  record DerivedTable(QueryExpression query, boolean lateral, Optional<Alias> alias)
      implements FromClauseItem {}

  /**
   * A function that returns rows.
   *
   * @param declared the columns that the alias lists with their types
   */
  record TableFunction(
      SqlToken name,
      List<ExpressionSyntax> arguments,
      List<NamedArgument> options,
      Optional<Alias> alias,
      List<Field> declared,
      boolean withOrdinality)
      implements FromClauseItem {
    /**
     * The call that an Iceberg table's name stands for. Without an alias, it goes by its last part.
     */
    public static TableFunction reading(
        IcebergTableReference table, SqlToken lastPart, Optional<Alias> alias) {
      return new TableFunction(
          lastPart.synthetic(SqlToken.Kind.WORD, ExternalTableName.READ_ICEBERG),
          Stream.of(table.location(), table.path())
              .<ExpressionSyntax>map(
                  text ->
                      new ExpressionSyntax.Constant(lastPart.synthetic(SqlToken.Kind.STRING, text)))
              .toList(),
          List.of(),
          alias.or(() -> Optional.of(new Alias(lastPart, List.of()))),
          List.of(),
          false);
    }
  }

  /** {@code name => value}. */
  record NamedArgument(SqlToken name, ExpressionSyntax value) {}

  /** A join. */
  record JoinedTable(
      SqlToken token,
      JoinKind kind,
      FromClauseItem left,
      FromClauseItem right,
      JoinCriteria criteria)
      implements FromClauseItem {}

  /** A join in parentheses whose alias hides the names inside. */
  record AliasedJoin(FromClauseItem join, Alias alias) implements FromClauseItem {}

  /** Which pairs of rows a join matches. */
  sealed interface JoinCriteria {
    /** ON. */
    record On(ExpressionSyntax condition) implements JoinCriteria {}

    /** USING. A cross join has no columns to compare. */
    record Using(List<SqlToken> columns) implements JoinCriteria {}

    /** ASOF with ON or USING: of each left row's matches, only the nearest. */
    record Nearest(JoinCriteria among) implements JoinCriteria {}

    /** NATURAL. */
    record Natural() implements JoinCriteria {}
  }
}
