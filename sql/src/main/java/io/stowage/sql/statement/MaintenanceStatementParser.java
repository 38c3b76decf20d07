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
  private static final Set<String> ORDER_WORDS = SqlToken.words("asc desc nulls");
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
    String method =
        tokens.accept("using") ? tokens.name().value() : TableConstraint.IndexForm.DEFAULT.method();
    List<IndexKey> keys = tokens.list(this::indexKey);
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
                keys.stream().map(IndexKey::value).toList(),
                condition,
                nullsEqual,
                "",
                included,
                new TableConstraint.IndexForm(
                    method, keys.stream().map(IndexKey::options).toList()),
                ifNotExists)));
  }

  private record IndexKey(ParsedExpression value, String options) {}

  /**
   * A column, a call or an expression in parentheses. Its order and operator class are only listed.
   */
  private IndexKey indexKey() {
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
    return new IndexKey(ParsedExpression.parse(key), keyOptions());
  }

  /** As PostgreSQL prints them, without the defaults. */
  private String keyOptions() {
    List<String> options = new ArrayList<>();
    if (tokens.peek().isName() && !tokens.peek().isOneOf(ORDER_WORDS)) {
      options.add(TargetNameParser.parts(tokens).getLast().toString());
      if (tokens.peek().is("(")) {
        tokens.takeParenthesized();
      }
    }
    boolean descends = !tokens.accept("asc") && tokens.accept("desc");
    if (descends) {
      options.add("DESC");
    }
    if (tokens.accept("nulls", "first") && !descends) {
      options.add("NULLS FIRST");
    } else if (tokens.accept("nulls", "last") && descends) {
      options.add("NULLS LAST");
    }
    return String.join(" ", options);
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
