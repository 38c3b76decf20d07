package io.stowage.sql.statement;

import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.SelectItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads the actions of an ALTER TABLE that changes columns. */
record ColumnActionParser(TokenCursor tokens) {
  private static final Set<String> VERBS = SqlToken.words("add drop alter rename");

  private static final Set<String> SUBQUERY_STARTS = SqlToken.words("select values table");

  boolean isAtAction() {
    return tokens.peek().isOneOf(VERBS);
  }

  /** As in PostgreSQL, a RENAME cannot be combined with other actions. */
  List<ColumnAction> actions() {
    if (tokens.accept("rename")) {
      tokens.accept("column");
      SqlToken column = tokens.name();
      tokens.expect("to");
      return List.of(new ColumnAction.RenameColumn(column, tokens.name()));
    }
    List<ColumnAction> actions = new ArrayList<>();
    do {
      actions.add(action());
    } while (tokens.accept(","));
    return List.copyOf(actions);
  }

  private ColumnAction action() {
    SqlToken verb = tokens.take(SqlToken.Kind.WORD, "ADD, DROP or ALTER");
    tokens.accept("column");
    return switch (verb.value()) {
      case "add" -> add();
      case "drop" -> drop();
      case "alter" -> alter();
      default -> throw verb.syntaxError("ADD, DROP or ALTER");
    };
  }

  private ColumnAction add() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    SqlToken column = tokens.peek();
    return new ColumnAction.AddColumn(
        column, ColumnDefinitionParser.parse(tokens, tokens::name), ifNotExists);
  }

  private ColumnAction drop() {
    if (tokens.peek().is("constraint")) {
      throw tokens.peek().unsupported("DROP CONSTRAINT", "use ALTER COLUMN ... DROP NOT NULL");
    }
    boolean ifExists = tokens.accept("if", "exists");
    SqlToken column = tokens.name();
    boolean cascade = tokens.accept("cascade");
    if (!cascade) {
      tokens.accept("restrict");
    }
    return new ColumnAction.DropColumn(column, ifExists, cascade);
  }

  private ColumnAction alter() {
    SqlToken column = tokens.name();
    if (tokens.accept("set", "default")) {
      return new ColumnAction.SetDefault(
          column, Optional.of(ColumnDefinitionParser.fallback(tokens)));
    }
    if (tokens.accept("drop", "default")) {
      return new ColumnAction.SetDefault(column, Optional.empty());
    }
    if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
      DataType type = TypeNameParser.parse(tokens);
      if (tokens.accept("collate")) {
        TypeNameParser.skipCollation(tokens);
      }
      return new ColumnAction.SetType(
          column, type, tokens.accept("using") ? Optional.of(using()) : Optional.empty());
    }
    if (tokens.accept("drop", "not", "null")) {
      return new ColumnAction.DropNotNull(column);
    }
    throw tokens
        .peek()
        .unsupported(
            "this form of ALTER COLUMN", "add a new column, fill it, and drop the old one");
  }

  /** The grammar of queries reads the expression, as that of {@code SELECT (expression)}. */
  private ExpressionSyntax using() {
    List<SqlToken> written = tokens.takeBalancedUntil(Set.of(","));
    for (SqlToken token : written) {
      if (token.isOneOf(SUBQUERY_STARTS)) {
        throw token.unsupported("a subquery in USING");
      }
    }
    SqlToken end = written.getLast();
    List<SqlToken> query = new ArrayList<>(written.subList(0, written.size() - 1));
    query.addAll(
        0,
        List.of(
            end.synthetic(SqlToken.Kind.WORD, "select"), end.synthetic(SqlToken.Kind.SYMBOL, "(")));
    query.addAll(List.of(end.synthetic(SqlToken.Kind.SYMBOL, ")"), end));
    var select = (QueryBody.Select) new LazilyParsedQuery(query).syntax().body();
    return ((SelectItem.OneColumn) select.items().getFirst()).value();
  }
}
