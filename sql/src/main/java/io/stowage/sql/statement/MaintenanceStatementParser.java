package io.stowage.sql.statement;

import io.stowage.model.table.TableConstraint;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import io.stowage.sql.parser.ParsedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * Reads the statements about indexes, ANALYZE and VACUUM. Every write keeps statistics, compaction
 * runs by itself, and layouts take the place of indexes. So only a unique index has an effect.
 */
record MaintenanceStatementParser(TokenCursor tokens, String text) {
  private static final Set<String> VACUUM_OPTIONS =
      SqlToken.words("full freeze verbose analyze analyse");

  /** The rest of the statement that began with {@code verb}, if that is one of these. */
  Optional<SqlStatement> statement(SqlToken verb) {
    return Optional.ofNullable(
        switch (verb.value()) {
          case "analyze", "analyse" -> ofTables("ANALYZE");
          case "vacuum" -> ofTables("VACUUM");
          case "reindex", "checkpoint" -> {
            tokens.takeUntil(_ -> false);
            yield onlyChecked(verb.value().toUpperCase(Locale.ROOT), List.of());
          }
          case "create" ->
              tokens.accept("index") || tokens.accept("unique", "index")
                  ? createIndex(tokens.peek(-2).is("unique"))
                  : null;
          case "drop" -> tokens.accept("index") ? dropIndexes() : null;
          case "alter" -> tokens.accept("index") ? alterIndex() : null;
          default -> null;
        });
  }

  private SqlStatement ofTables(String tag) {
    if (tokens.peek().is("(")) {
      tokens.takeParenthesized();
    }
    tokens.takeUntil(token -> !token.isOneOf(VACUUM_OPTIONS));
    List<String> queries = new ArrayList<>();
    for (boolean more = !tokens.atEnd(); more; more = tokens.accept(",")) {
      String table = TargetNameParser.spelling(TargetNameParser.parts(tokens));
      queries.add(
          "SELECT %s FROM %s"
              .formatted(
                  tokens.peek().is("(")
                      ? TargetNameParser.spelling(TableElementParser.distinctNames(tokens))
                      : "1",
                  table));
    }
    return onlyChecked(tag, queries);
  }

  private SqlStatement createIndex(boolean isUnique) {
    SqlToken start = tokens.peek();
    tokens.accept("concurrently");
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    Optional<SqlToken> name =
        tokens.peek().is("on") ? Optional.empty() : Optional.of(tokens.name());
    tokens.expect("on");
    tokens.accept("only");
    List<SqlToken> table = TargetNameParser.parts(tokens);
    if (tokens.accept("using")) {
      tokens.name();
    }
    List<ParsedExpression> keys = tokens.list(this::indexKey);
    ConstraintParser options = new ConstraintParser(tokens);
    List<SqlToken> included = new ArrayList<>(options.indexOptions());
    boolean nullsEqual = options.nullsEqual();
    included.addAll(options.indexOptions());
    Optional<ParsedExpression> condition =
        tokens.accept("where")
            ? Optional.of(ParsedExpression.parse(tokens.takeUntil(_ -> false)))
            : Optional.empty();
    return new SqlStatement.AlterColumns(
        text,
        TargetNameParser.existing(table),
        false,
        List.of(
            new ColumnAction.AddConstraint(
                start,
                name,
                isUnique ? TableConstraint.Kind.UNIQUE_INDEX : TableConstraint.Kind.INDEX,
                keys,
                condition,
                nullsEqual,
                "",
                included,
                ifNotExists)));
  }

  /**
   * A column, a call or an expression in parentheses. Its order and operator class mean nothing
   * here.
   */
  private ParsedExpression indexKey() {
    List<SqlToken> key = new ArrayList<>();
    if (tokens.peek().is("(")) {
      key.addAll(tokens.takeParenthesized());
    } else {
      key.add(tokens.name());
      if (tokens.peek().is("(")) {
        key.add(tokens.peek());
        key.addAll(tokens.takeParenthesized());
      }
      key.add(tokens.peek());
    }
    if (tokens.accept("collate")) {
      TypeNameParser.skipCollation(tokens);
    }
    tokens.takeUntil(token -> !token.isName() && !token.is("."));
    if (tokens.peek().is("(")) {
      tokens.takeParenthesized();
    }
    return ParsedExpression.parse(key);
  }

  private SqlStatement dropIndexes() {
    tokens.accept("concurrently");
    tokens.accept("if", "exists");
    List<List<SqlToken>> names = TargetNameParser.several(tokens);
    var _ = tokens.accept("cascade") || tokens.accept("restrict");
    return SqlStatement.Several.of(
        text, names, "DROP INDEX", (own, name) -> changeIndex(own, name, Optional.empty()));
  }

  private SqlStatement alterIndex() {
    tokens.accept("if", "exists");
    List<SqlToken> name = TargetNameParser.parts(tokens);
    tokens.expect("rename", "to");
    return changeIndex(text, name, Optional.of(tokens.name()));
  }

  private static SqlStatement changeIndex(
      String text, List<SqlToken> name, Optional<SqlToken> newName) {
    return new SqlStatement.ChangeIndex(text, TargetNameParser.existing(name), name, newName);
  }

  /** Under a search path, a statement is parsed again from its text. */
  private SqlStatement onlyChecked(String tag, List<String> queries) {
    return new SqlStatement.OnConnection(
        text,
        new ConnectionCommand.OnlyChecked(
            tag,
            queries.stream()
                .map(query -> (SqlStatement.Select) StatementParser.parseOne(query))
                .toList()));
  }
}
