package io.stowage.sql.statement;

import io.stowage.model.table.TableConstraint.IndexForm;
import io.stowage.model.table.TableConstraint.Kind;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.ParsedExpression;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Reads keys, CHECKs and foreign keys. A constraint is enforced, or says that it is not, or is
 * refused.
 */
record ConstraintParser(TokenCursor tokens) {
  private static final Set<String> STARTS =
      SqlToken.words("constraint primary unique check foreign references");

  boolean isAtConstraint() {
    return tokens.peek().isOneOf(STARTS)
        || (tokens.peek().is("exclude") && (tokens.peek(1).is("(") || tokens.peek(1).is("using")));
  }

  Optional<SqlToken> name() {
    return tokens.accept("constraint") ? Optional.of(tokens.name()) : Optional.empty();
  }

  /** One that lists its columns. */
  ColumnAction ofTable() {
    return constraint(name(), Optional.empty());
  }

  ColumnAction constraint(Optional<SqlToken> name, Optional<SqlToken> column) {
    SqlToken start = tokens.peek();
    if (tokens.accept("check")) {
      ParsedExpression condition = ParsedExpression.parse(tokens.takeParenthesized());
      tokens.accept("no", "inherit");
      requireEnforced();
      return new ColumnAction.AddConstraint(
          start,
          name,
          Kind.CHECK,
          List.of(),
          Optional.of(condition),
          false,
          "",
          List.of(),
          IndexForm.DEFAULT,
          false);
    }
    if (start.is("references") || tokens.accept("foreign", "key")) {
      return new ColumnAction.AddConstraint(
          start,
          name,
          Kind.FOREIGN_KEY,
          keys(column),
          Optional.empty(),
          false,
          references(),
          List.of(),
          IndexForm.DEFAULT,
          false);
    }
    if (start.is("exclude")) {
      throw start.unsupported("EXCLUDE", "test for overlaps with a join");
    }
    Kind kind = tokens.accept("primary", "key") ? Kind.PRIMARY_KEY : Kind.UNIQUE;
    if (kind == Kind.UNIQUE) {
      tokens.expect("unique");
    }
    if (column.isEmpty() && tokens.accept("using", "index")) {
      return new ColumnAction.AdoptIndex(tokens.name(), name, kind);
    }
    boolean nullsEqual = nullsEqual();
    List<ParsedExpression> keys = keys(column);
    List<SqlToken> included = indexOptions();
    requireEnforced();
    return new ColumnAction.AddConstraint(
        start,
        name,
        kind,
        keys,
        Optional.empty(),
        nullsEqual,
        "",
        included,
        IndexForm.DEFAULT,
        false);
  }

  boolean nullsEqual() {
    return !tokens.accept("nulls", "distinct") && tokens.accept("nulls", "not", "distinct");
  }

  /** These say how PostgreSQL stores an index. Returns the columns after INCLUDE. */
  List<SqlToken> indexOptions() {
    List<SqlToken> included = tokens.accept("include") ? tokens.list(tokens::name) : List.of();
    if (tokens.accept("with")) {
      tokens.takeParenthesized();
    }
    if (tokens.accept("tablespace") || tokens.accept("using", "index", "tablespace")) {
      tokens.name();
    }
    return included;
  }

  private List<ParsedExpression> keys(Optional<SqlToken> column) {
    return column.map(List::of).orElseGet(() -> TableElementParser.distinctNames(tokens)).stream()
        .map(
            name ->
                ParsedExpression.parse(
                    List.of(name.synthetic(SqlToken.Kind.QUOTED_NAME, name.value()), name)))
        .toList();
  }

  /** Keys are checked at the end of each statement, which is what DEFERRABLE alone asks for. */
  private void requireEnforced() {
    skipTiming();
    tokens.accept("enforced");
    SqlToken option = tokens.peek();
    if (tokens.accept("initially", "deferred")
        || tokens.accept("not", "valid")
        || tokens.accept("not", "enforced")) {
      throw option.unsupported(
          option + " " + tokens.peek(-1),
          "leave it out, since all rows are checked at the end of each statement");
    }
  }

  private void skipTiming() {
    var _ = tokens.accept("deferrable") || tokens.accept("not", "deferrable");
    tokens.accept("initially", "immediate");
  }

  private String references() {
    SqlToken start = tokens.peek();
    tokens.expect("references");
    String table =
        TargetNameParser.parts(tokens).stream()
            .map(SqlToken::toString)
            .collect(Collectors.joining("."));
    String columns =
        tokens.peek().is("(")
            ? tokens.list(tokens::name).stream()
                .map(SqlToken::toString)
                .collect(Collectors.joining(", ", "(", ")"))
            : "";
    var _ = tokens.accept("match", "simple") || tokens.accept("match", "full");
    while (tokens.accept("on", "delete") || tokens.accept("on", "update")) {
      if (!tokens.accept("no", "action") && !tokens.accept("restrict")) {
        throw tokens
            .peek()
            .unsupported(
                "an action of a foreign key",
                "change the other table in the same transaction, and declare the key NOT ENFORCED");
      }
    }
    skipTiming();
    tokens.accept("initially", "deferred");
    if (!tokens.accept("not", "enforced")) {
      throw start.unsupported(
          "enforcing a foreign key", "add NOT ENFORCED, and test it with a query");
    }
    return table + columns;
  }
}
