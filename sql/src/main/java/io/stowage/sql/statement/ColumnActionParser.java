package io.stowage.sql.statement;

import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import io.stowage.sql.parser.ParsedExpression;
import io.stowage.sql.syntax.ExpressionSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads the actions of an ALTER TABLE that changes columns. */
record ColumnActionParser(TokenCursor tokens) {
  private static final Set<String> VERBS = SqlToken.words("add drop alter rename");

  private static final Set<String> TUNING =
      SqlToken.words("statistics storage compression ( logged unlogged");

  boolean isAtAction() {
    return tokens.peek().isOneOf(VERBS) || isAtTuning();
  }

  private boolean isAtTuning() {
    return (tokens.peek().is("set") || tokens.peek().is("reset")) && tokens.peek(1).isOneOf(TUNING);
  }

  /** As in PostgreSQL, a RENAME cannot be combined with other actions. */
  List<ColumnAction> actions() {
    if (tokens.accept("rename")) {
      boolean isConstraint = !tokens.accept("column") && tokens.accept("constraint");
      SqlToken column = tokens.name();
      tokens.expect("to");
      return List.of(
          isConstraint
              ? new ColumnAction.RenameConstraint(column, tokens.name())
              : new ColumnAction.RenameColumn(column, tokens.name()));
    }
    List<ColumnAction> actions = new ArrayList<>();
    do {
      if (isAtTuning()) {
        tokens.takeBalancedUntil(Set.of(","));
      } else {
        actions.add(action());
      }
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
    ConstraintParser parser = new ConstraintParser(tokens);
    if (parser.isAtConstraint()) {
      return parser.ofTable();
    }
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    SqlToken column = tokens.name();
    List<ColumnAction> constraints = new ArrayList<>();
    return new ColumnAction.AddColumn(
        column,
        ColumnDefinitionParser.parse(tokens, column, constraints::add),
        constraints,
        ifNotExists);
  }

  private ColumnAction drop() {
    boolean isConstraint = tokens.accept("constraint");
    boolean ifExists = tokens.accept("if", "exists");
    SqlToken column = tokens.name();
    boolean cascade = tokens.accept("cascade");
    if (!cascade) {
      tokens.accept("restrict");
    }
    return isConstraint
        ? new ColumnAction.DropConstraint(column, ifExists)
        : new ColumnAction.DropColumn(column, ifExists, cascade);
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
    if (tokens.accept("set", "not", "null")) {
      return new ColumnAction.SetNotNull(column);
    }
    if (isAtTuning()) {
      tokens.takeBalancedUntil(Set.of(","));
      return new ColumnAction.TuneColumn(column);
    }
    if (tokens.accept("drop", "not", "null")) {
      return new ColumnAction.DropNotNull(column);
    }
    throw tokens
        .peek()
        .unsupported(
            "this form of ALTER COLUMN", "add a new column, fill it, and drop the old one");
  }

  private ExpressionSyntax using() {
    return ParsedExpression.parse(tokens.takeBalancedUntil(Set.of(","))).tree();
  }
}
