package io.stowage.sql.statement;

import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Reads one column of CREATE TABLE or ADD COLUMN. A constraint is either enforced or refused, never
 * ignored.
 */
final class ColumnDefinitionParser {
  private static final Set<String> ACROSS_ROWS =
      SqlToken.words("primary unique foreign references");
  private static final Set<String> AFTER_CONSTANT = SqlToken.words(", ) not null constraint check");

  private ColumnDefinitionParser() {}

  static ColumnDefinition parse(TokenCursor tokens, Supplier<SqlToken> newName) {
    skipOrRefuseConstraint(tokens);
    String name = newName.get().value();
    DataType type = TypeNameParser.parse(tokens);
    boolean required = false;
    Optional<UntypedConstant> fallback = Optional.empty();
    while (true) {
      skipOrRefuseConstraint(tokens);
      if (tokens.accept("not", "null")) {
        required = true;
      } else if (tokens.accept("default")) {
        fallback = Optional.of(fallback(tokens));
      } else if (tokens.accept("collate")) {
        TypeNameParser.skipCollation(tokens);
      } else if (!tokens.accept("null")) {
        return new ColumnDefinition(name, type, required, fallback);
      }
    }
  }

  /** Passes over a constraint's name, and stops at a kind that cannot be enforced. */
  private static void skipOrRefuseConstraint(TokenCursor tokens) {
    if (tokens.accept("constraint")) {
      tokens.name();
    }
    SqlToken kind = tokens.peek();
    if (kind.isOneOf(ACROSS_ROWS)) {
      throw kind.unsupported(
          "a key constraint",
          "a write does not read the rows that are there, so it could not be enforced");
    }
    if (kind.is("check")) {
      throw kind.unsupported(
          "CHECK", "the catalog keeps no expressions, so filter the query that writes the table");
    }
  }

  static UntypedConstant fallback(TokenCursor tokens) {
    SqlToken first = tokens.peek();
    boolean isCall =
        first.is("(") || tokens.peek(1).is("(") || first.value().startsWith("current_");
    if (first.kind() == SqlToken.Kind.STRING || !isCall) {
      UntypedConstant constant = UntypedConstant.parse(tokens);
      if (tokens.atEnd()
          || tokens.peek().isOneOf(AFTER_CONSTANT)
          || tokens.peek().isOneOf(ACROSS_ROWS)) {
        return constant;
      }
    }
    throw first.unsupported("a DEFAULT that is not a literal");
  }
}
