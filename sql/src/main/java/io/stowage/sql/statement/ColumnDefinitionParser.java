package io.stowage.sql.statement;

import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import io.stowage.sql.parser.ParsedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Reads one column of CREATE TABLE or ADD COLUMN. */
final class ColumnDefinitionParser {
  private static final Set<String> AFTER_DEFAULT =
      SqlToken.words(
          ", not null constraint check primary unique references collate generated case end");
  private static final Set<String> SERIALS =
      SqlToken.words("serial bigserial smallserial serial2 serial4 serial8");

  private ColumnDefinitionParser() {}

  /** {@code constraints} is given the column's keys and CHECKs. */
  static ColumnDefinition parse(
      TokenCursor tokens, SqlToken name, Consumer<ColumnAction> constraints) {
    if (tokens.peek().isOneOf(SERIALS)) {
      throw tokens
          .peek()
          .unsupported(
              "a sequence",
              "use a UUID with DEFAULT gen_random_uuid(), or fill a BIGINT with row_number()");
    }
    DataType type = TypeNameParser.parse(tokens);
    boolean required = false;
    Optional<ColumnDefault> fallback = Optional.empty();
    ConstraintParser parser = new ConstraintParser(tokens);
    while (true) {
      Optional<SqlToken> constraintName = parser.name();
      if (tokens.accept("not", "null")) {
        required = true;
      } else if (tokens.accept("default")) {
        fallback = Optional.of(fallback(tokens));
      } else if (tokens.accept("collate")) {
        TypeNameParser.skipCollation(tokens);
      } else if (parser.isAtConstraint()) {
        constraints.accept(parser.constraint(constraintName, Optional.of(name)));
      } else if (tokens.peek().is("generated")) {
        throw tokens
            .peek()
            .unsupported(
                "a generated column",
                "compute it in the query that writes the table, or in a view");
      } else if (!tokens.accept("null")) {
        return new ColumnDefinition(name.value(), type, required, fallback);
      }
    }
  }

  static ColumnDefault fallback(TokenCursor tokens) {
    List<SqlToken> written = new ArrayList<>();
    int cases = 0;
    do {
      cases += tokens.peek().is("case") ? 1 : tokens.peek().is("end") ? -1 : 0;
      if (tokens.peek().isOneOf(AFTER_DEFAULT) || !written.isEmpty()) {
        written.add(tokens.take());
      }
      List<SqlToken> run = tokens.takeBalancedUntil(AFTER_DEFAULT);
      written.addAll(run.subList(0, run.size() - 1));
    } while (cases > 0 || tokens.peek().is("case"));
    written.add(tokens.peek());
    return literal(new TokenCursor(written)).orElseGet(() -> computed(written));
  }

  private static Optional<ColumnDefault> literal(TokenCursor written) {
    try {
      return Optional.<ColumnDefault>of(UntypedConstant.parse(written))
          .filter(_ -> written.atEnd());
    } catch (SqlTextException _) {
      return Optional.empty();
    }
  }

  private static ColumnDefault computed(List<SqlToken> written) {
    ParsedExpression expression = ParsedExpression.parse(written);
    Optional<SqlToken> column = expression.columnNames().findFirst();
    if (column.isPresent()) {
      throw column.get().unsupported("a column in a DEFAULT");
    }
    return new ColumnDefault.Computed(expression);
  }
}
