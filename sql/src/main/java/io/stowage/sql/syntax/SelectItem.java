package io.stowage.sql.syntax;

import io.stowage.sql.text.Token;
import java.util.List;
import java.util.Optional;

/** One item of a select list. */
public sealed interface SelectItem {
  /** {@code *}, or with a qualifier {@code t.*}. */
  record AllColumns(Token token, List<Token> qualifier) implements SelectItem {}

  /** An expression, and the name after it. */
  record OneColumn(Expression value, Optional<Token> alias) implements SelectItem {}
}
