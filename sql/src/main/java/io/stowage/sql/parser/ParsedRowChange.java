package io.stowage.sql.parser;

import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.RowChangeSyntax;
import java.util.List;
import java.util.Set;

/**
 * The syntax tree of a DELETE, UPDATE or MERGE.
 *
 * @param tables the tables that it names apart from its target, not counting WITH queries
 * @param namesColumns whether any of its expressions names a column
 */
public record ParsedRowChange(RowChangeSyntax tree, Set<String> tables, boolean namesColumns) {
  /** CONFLICT is not reserved, so a join's ON may also stand before it. */
  public static boolean startsOnConflict(List<SqlToken> tokens, int position) {
    return position + 2 < tokens.size()
        && tokens.get(position).is("on")
        && tokens.get(position + 1).is("conflict")
        && tokens.get(position + 2).isOneOf(Set.of("(", "do", "on"));
  }

  /** Parses a statement. The last token only marks its end. */
  public static ParsedRowChange parse(List<SqlToken> statement) {
    return ParsedQuery.parse(
        statement,
        (tokens, parser) -> new RowChangeAstBuilder(tokens).build(parser.singleChange()));
  }
}
