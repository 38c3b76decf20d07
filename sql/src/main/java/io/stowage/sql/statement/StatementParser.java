package io.stowage.sql.statement;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.PastTableName;
import io.stowage.sql.lexer.AsOfClause;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Parses SQL text into statements, without a catalog. Queries within statements have a grammar of
 * their own; see {@code QueryGrammar.g4}.
 */
public final class StatementParser {
  private static final Set<String> QUERY_STARTS = Set.of("select", "with", "values", "table", "(");
  private static final Map<String, String> REFUSED_VERBS =
      Map.of(
          "call", "send the procedure's statements in one transaction",
          "do", "send the block's statements in one transaction, and decide in the client",
          "cluster", "use ALTER TABLE ... SET SORTED BY",
          "listen", "poll system.jobs",
          "lock", "leave it out, since a transaction that conflicts with another fails with 40001");

  private final TokenCursor tokens;
  private final String text;
  private final IcebergNameParser icebergNames;

  private StatementParser(List<SqlToken> statement) {
    SqlToken first = statement.getFirst();
    this.tokens = new TokenCursor(statement);
    this.icebergNames = new IcebergNameParser(tokens);
    this.text = first.source().substring(first.start(), statement.get(statement.size() - 2).end());
  }

  /** The statements of a text, at least one. Errors give line and column within that text. */
  public static List<SqlStatement> parse(String text) {
    List<SqlStatement> statements = parseLazily(text);
    statements.forEach(StatementParser::check);
    return statements;
  }

  /**
   * Parses the query of a statement from {@link #parseLazily}, and throws if it has a syntax error.
   */
  public static void check(SqlStatement statement) {
    var _ = statement.reads();
  }

  /** As {@link #parse}, but much cheaper: a query is left unparsed until it is first used. */
  public static List<SqlStatement> parseLazily(String text) {
    return parseLazily(TokenCursor.of(text));
  }

  public static List<SqlStatement> parseLazily(TokenCursor script) {
    List<SqlStatement> statements = new ArrayList<>();
    do {
      List<SqlToken> tokens = takeStatement(script);
      if (tokens.size() > 1) {
        statements.add(new StatementParser(tokens).statement());
      }
    } while (script.accept(";"));
    return statements.isEmpty() ? List.of(new SqlStatement.Empty("")) : List.copyOf(statements);
  }

  /**
   * The tokens before the semicolon that ends the next statement. The last one only marks the end.
   */
  public static List<SqlToken> takeStatement(TokenCursor script) {
    boolean isAtomic = startsAtomicFunction(script);
    return script.takeUntil(
        token ->
            token.is(";") && !(isAtomic && script.peek(1).is("end") && !script.peek(-2).is(";")));
  }

  /** Whether the next statement has BEGIN ATOMIC, and so goes on to an END after a semicolon. */
  public static boolean startsAtomicFunction(TokenCursor script) {
    return script.peek().is("create")
        && IntStream.iterate(
                0,
                i -> script.peek(i).kind() != SqlToken.Kind.END && !script.peek(i).is(";"),
                i -> i + 1)
            .anyMatch(i -> script.peek(i).is("begin") && script.peek(i + 1).is("atomic"));
  }

  /**
   * Parses a statement again, with its unqualified names meaning what the session's search path
   * makes of them. Errors then give line and column within the statement's own text.
   */
  public static SqlStatement resolve(SqlStatement statement, NameResolution resolution) {
    boolean needsZone =
        AsOfClause.mayBeIn(statement.text())
            && statement.reads().stream().anyMatch(PastTableName::isOne);
    if (resolution.isAllPublic() && !needsZone) {
      return statement;
    }
    List<SqlToken> tokens = TokenCursor.of(statement.text()).takeUntil(_ -> false);
    return new StatementParser(tokens.stream().map(token -> token.under(resolution)).toList())
        .statement();
  }

  /** The only statement of a text. */
  public static SqlStatement parseOne(String text) {
    List<SqlStatement> statements = parse(text);
    if (statements.size() > 1) {
      throw new StowageException(
          SqlState.SYNTAX_ERROR, "expected one statement, but got " + statements.size());
    }
    return statements.getFirst();
  }

  private SqlStatement statement() {
    Optional<SqlStatement> change = new RowChangeStatementParser(tokens, text).statement();
    if (change.isPresent()) {
      return change.get();
    }
    int verbAt = new RowChangeStatementParser(tokens, text).positionOfVerb();
    if (tokens.peek(verbAt).is("insert")) {
      List<SqlToken> with = Stream.generate(tokens::take).limit(verbAt).toList();
      return icebergNames.wrap(insert(with));
    }
    if (tokens.peek().isOneOf(QUERY_STARTS)) {
      return creation().selectPerhapsInto();
    }
    SqlToken verb = tokens.take(SqlToken.Kind.WORD, "a statement");
    if (REFUSED_VERBS.containsKey(verb.value())) {
      throw verb.unsupported(
          verb.value().toUpperCase(Locale.ROOT), REFUSED_VERBS.get(verb.value()));
    }
    SqlStatement statement =
        new AccessCommandParser(tokens, verb, text)
            .statement()
            .or(new LocationCommandParser(tokens, verb, text)::statement)
            .or(() -> new MaintenanceStatementParser(tokens, text).statement(verb))
            .or(() -> onConnection(verb))
            .orElseGet(() -> after(verb));
    tokens.expectEnd();
    return statement;
  }

  private SqlStatement after(SqlToken verb) {
    return switch (verb.value()) {
      case "create" -> icebergNames.wrap(creation().create());
      case "copy" -> new CopyStatementParser(tokens, text).copy();
      case "drop" -> new SchemaStatementParser(tokens, text).drop();
      case "alter" ->
          new SchemaStatementParser(tokens, text).alter(new AlterTableParser(tokens, text)::alter);
      case "comment" -> new SchemaStatementParser(tokens, text).comment();
      case "purge" -> new HistoryStatementParser(tokens, text).purge();
      case "undrop" -> new HistoryStatementParser(tokens, text).undrop();
      case "explain" -> explain();
      case "refresh" -> creation().refresh();
      default ->
          new SessionStatementParser(tokens, text).statement(verb).orElseThrow(verb::syntaxError);
    };
  }

  private CreateStatementParser creation() {
    return new CreateStatementParser(tokens, text, icebergNames);
  }

  private Optional<SqlStatement> onConnection(SqlToken verb) {
    return new ConnectionCommandParser(tokens, inner -> new StatementParser(inner).statement())
        .command(verb)
        .map(command -> new SqlStatement.OnConnection(text, command));
  }

  /** {@code with} is what stands before the word INSERT. */
  private SqlStatement insert(List<SqlToken> with) {
    tokens.expect("insert", "into");
    String table = icebergNames.target().orElseGet(this::target);
    if (tokens.accept("as")) {
      tokens.name();
    }
    List<SqlToken> columns =
        tokens.peek(1).isOneOf(QUERY_STARTS) ? List.of() : TableElementParser.optionalNames(tokens);
    List<SqlToken> query =
        tokens.takeUntil(
            token -> token.is("returning") && !tokens.peek(-1).isOneOf(Set.of("as", ".")));
    if (!tokens.atEnd()) {
      throw tokens.peek().unsupported("RETURNING", "select the rows in a query of their own");
    }
    if (columns.isEmpty()
        && query.size() == 3
        && new TokenCursor(query).accept("default", "values")) {
      query = enclosed(List.of(query.get(1)), List.of(query.getFirst(), query.getLast()));
    }
    return new SqlStatement.Insert(
        text,
        table,
        columns,
        new LazilyParsedQuery(with.isEmpty() ? query : enclosed(with, query)));
  }

  /** Puts tokens, of which the last marks the end, in parentheses between others. */
  static List<SqlToken> enclosed(List<SqlToken> before, List<SqlToken> inner, SqlToken... after) {
    List<SqlToken> all = new ArrayList<>(before);
    all.add(inner.getFirst().synthetic(SqlToken.Kind.SYMBOL, "("));
    all.addAll(inner.subList(0, inner.size() - 1));
    all.add(inner.getLast().synthetic(SqlToken.Kind.SYMBOL, ")"));
    all.addAll(List.of(after));
    all.add(inner.getLast());
    return all;
  }

  private SqlStatement explain() {
    ExplainOptions options = ExplainOptions.parse(tokens);
    SqlToken first = tokens.peek();
    if (!tokens.atEnd()
        && !first.is("explain")
        && new StatementParser(tokens.takeUntil(_ -> false)).statement()
            instanceof SqlStatement.Planned planned) {
      return new SqlStatement.Explain(text, options.analyze(), options.json(), planned);
    }
    throw first.syntaxError("a statement that runs a query");
  }

  private String target() {
    return target(tokens);
  }

  static String target(TokenCursor tokens) {
    return TargetNameParser.existing(TargetNameParser.parts(tokens));
  }
}
