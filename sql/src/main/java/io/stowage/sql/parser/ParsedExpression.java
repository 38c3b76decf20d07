package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ColumnContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ExpressionContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SubqueryContext;
import io.stowage.sql.syntax.ExpressionSyntax;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/**
 * An expression in a table's definition, such as a CHECK. It has no subquery and no parameter.
 *
 * @param columns for the first token of each name of a column, the position of its last
 */
public record ParsedExpression(
    ExpressionSyntax tree, List<SqlToken> tokens, Map<Integer, Integer> columns) {
  private static final int MOST_TOKENS = 10_000;

  /** The last token only marks the end. */
  public static ParsedExpression parse(List<SqlToken> written) {
    if (written.size() > MOST_TOKENS) {
      throw written
          .getFirst()
          .error(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "this expression is too long for a table's definition");
    }
    for (SqlToken token : written) {
      if (token.kind() == SqlToken.Kind.PARAMETER) {
        throw token.error(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + token);
      }
    }
    return ParsedQuery.parse(
        written,
        (tokens, parser) -> {
          ExpressionContext expression = parser.singleExpression().expression();
          Map<Integer, Integer> columns = new HashMap<>();
          for (ParseTree node : Trees.getDescendants(expression)) {
            if (node instanceof SubqueryContext subquery) {
              throw tokens.first(subquery).unsupported("a subquery in a table's definition");
            }
            if (node instanceof ColumnContext column) {
              columns.put(column.getStart().getTokenIndex(), column.getStop().getTokenIndex());
            }
          }
          return new ParsedExpression(
              new QueryAstBuilder(tokens, /* isStored= */ false).expressions().of(expression),
              written.subList(0, written.size() - 1),
              columns);
        });
  }

  /** The names of the columns that it reads, in order and with repeats. */
  public Stream<SqlToken> columnNames() {
    return columns.values().stream().sorted().map(tokens::get);
  }

  /** Its SQL without comments, and with {@code $n} for the n-th of these columns. */
  public String withPlaceholders(List<String> names) {
    StringBuilder sql = new StringBuilder();
    for (int i = 0; i < tokens.size(); i = columns.getOrDefault(i, i) + 1) {
      SqlToken token = tokens.get(i);
      if (i > 0
          && (tokens.get(i - 1).end() < token.start()
              || (tokens.get(i - 1).isName() && token.isName()))) {
        sql.append(' ');
      }
      if (columns.containsKey(i)) {
        sql.append('$').append(names.indexOf(tokens.get(columns.get(i)).value()) + 1);
      } else {
        sql.append(
            token.kind() == SqlToken.Kind.STRING
                ? "'" + token.value().replace("'", "''") + "'"
                : token.toString());
      }
    }
    return sql.toString();
  }
}
