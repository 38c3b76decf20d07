package io.stowage.sql.syntax;

import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Optional;

/** One item of a select list. */
public sealed interface SelectItem {
  /** {@code *}, or with a qualifier {@code t.*}. */
  record AllColumns(SqlToken token, List<SqlToken> qualifier) implements SelectItem {}

  /** An expression, and the name after it. */
  record OneColumn(ExpressionSyntax value, Optional<SqlToken> alias) implements SelectItem {}
}
