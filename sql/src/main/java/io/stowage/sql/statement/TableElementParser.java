package io.stowage.sql.statement;

import io.stowage.model.error.SqlState;
import io.stowage.model.table.Field;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the columns, constraints and LIKE clauses of CREATE TABLE. */
record TableElementParser(TokenCursor tokens) {
  private static final Set<String> LIKE_OPTIONS =
      SqlToken.words(
          "comments compression constraints defaults generated identity indexes statistics storage");

  /** False before the list of names that CREATE TABLE AS may have. */
  boolean isAtElements() {
    return tokens.peek().is("(") && (tokens.peek(2).isName() || tokens.peek(2).is("("));
  }

  TableElements elements() {
    List<ColumnDefinition> columns = new ArrayList<>();
    List<TableElements.Like> likes = new ArrayList<>();
    List<ColumnAction> constraints = new ArrayList<>();
    Set<String> taken = new HashSet<>();
    ConstraintParser parser = new ConstraintParser(tokens);
    tokens.expect("(");
    do {
      if (tokens.accept("like")) {
        likes.add(
            new TableElements.Like(
                columns.size(),
                CanonicalTableName.of(TargetNameParser.parts(tokens)),
                including()));
      } else if (parser.isAtConstraint()) {
        constraints.add(parser.ofTable());
      } else {
        columns.add(ColumnDefinitionParser.parse(tokens, newName(tokens, taken), constraints::add));
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    Field.requireFewEnough(columns);
    return new TableElements(List.copyOf(columns), List.copyOf(likes), List.copyOf(constraints));
  }

  private Set<String> including() {
    Set<String> included = new HashSet<>();
    while (tokens.accept("including") || tokens.accept("excluding")) {
      boolean includes = tokens.peek(-1).is("including");
      SqlToken option = tokens.name();
      if (!option.is("all") && !option.isOneOf(LIKE_OPTIONS)) {
        throw option.syntaxError();
      }
      Set<String> meant = option.is("all") ? LIKE_OPTIONS : Set.of(option.value());
      var _ = includes ? included.addAll(meant) : included.removeAll(meant);
    }
    return Set.copyOf(included);
  }

  /** Names of columns in parentheses. */
  static List<SqlToken> distinctNames(TokenCursor tokens) {
    Set<String> taken = new HashSet<>();
    return tokens.list(() -> newName(tokens, taken));
  }

  private static SqlToken newName(TokenCursor tokens, Set<String> taken) {
    SqlToken name = tokens.name();
    if (!taken.add(name.value())) {
      throw name.error(
          SqlState.DUPLICATE_COLUMN, "column \"%s\" is named twice".formatted(name.value()));
    }
    return name;
  }

  /** The names in parentheses that come next, if any do. */
  static List<SqlToken> optionalNames(TokenCursor tokens) {
    return tokens.peek().is("(") ? distinctNames(tokens) : List.of();
  }
}
