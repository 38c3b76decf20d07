package io.stowage.sql.statement;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.Field;
import io.stowage.sql.lexer.AsOfClause;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement.IfExists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Parses SQL text into statements, without a catalog. Queries within statements have a grammar of
 * their own; see {@code QueryGrammar.g4}.
 */
public final class StatementParser {
  private static final Set<String> QUERY_STARTS = Set.of("select", "with", "values", "table", "(");
  private static final Set<String> OTHER_VERBS =
      SqlToken.words("vacuum analyze call do listen lock");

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
      List<SqlToken> tokens = script.takeUntil(token -> token.is(";"));
      if (tokens.size() > 1) {
        statements.add(new StatementParser(tokens).statement());
      }
    } while (script.accept(";"));
    return statements.isEmpty() ? List.of(new SqlStatement.Empty("")) : List.copyOf(statements);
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
    if (tokens.peek().isOneOf(QUERY_STARTS)) {
      return new SqlStatement.Select(text, query());
    }
    SqlToken verb = tokens.take(SqlToken.Kind.WORD, "a statement");
    if (verb.isOneOf(OTHER_VERBS)) {
      throw verb.unsupported(verb.value().toUpperCase(Locale.ROOT));
    }
    SqlStatement statement =
        new AccessCommandParser(tokens, verb, text)
            .statement()
            .or(new LocationCommandParser(tokens, verb, text)::statement)
            .or(() -> onConnection(verb))
            .orElseGet(() -> after(verb));
    tokens.expectEnd();
    return statement;
  }

  private SqlStatement after(SqlToken verb) {
    return switch (verb.value()) {
      case "create" -> icebergNames.wrap(create());
      case "insert" -> icebergNames.wrap(insert());
      case "copy" -> copy();
      case "drop" -> new SchemaStatementParser(tokens, text).drop();
      case "alter" -> new SchemaStatementParser(tokens, text).alter(this::alter);
      case "comment" -> new SchemaStatementParser(tokens, text).comment();
      case "purge" -> new HistoryStatementParser(tokens, text).purge();
      case "undrop" -> new HistoryStatementParser(tokens, text).undrop();
      case "explain" -> explain();
      default ->
          new SessionStatementParser(tokens, text).statement(verb).orElseThrow(verb::syntaxError);
    };
  }

  private Optional<SqlStatement> onConnection(SqlToken verb) {
    return new ConnectionCommandParser(tokens, inner -> new StatementParser(inner).statement())
        .command(verb)
        .map(command -> new SqlStatement.OnConnection(text, command));
  }

  private SqlStatement create() {
    if (tokens.accept("schema")) {
      return new SchemaStatementParser(tokens, text).createSchema();
    }
    boolean orReplace = tokens.accept("or", "replace");
    IfExists ifExists = orReplace ? IfExists.REPLACE : IfExists.FAIL;
    boolean temporary = acceptTemporary();
    if (tokens.accept("view")) {
      String view =
          TargetNameParser.created(
              tokens,
              temporary,
              orReplace ? NameResolution::replacedView : NameResolution::created);
      List<SqlToken> columns = columns();
      tokens.expect("as");
      return new SqlStatement.CreateView(text, view, orReplace, columns, query());
    }
    if (!tokens.accept("table")) {
      throw tokens.name().unsupported("CREATE " + tokens.peek(-1));
    }
    if (ifExists == IfExists.FAIL && tokens.accept("if", "not", "exists")) {
      ifExists = IfExists.SKIP;
    }
    String table =
        (temporary ? Optional.<String>empty() : icebergNames.target())
            .orElseGet(
                () ->
                    TargetNameParser.created(
                        tokens,
                        temporary,
                        orReplace ? NameResolution::replaced : NameResolution::created));
    if (tokens.accept("clone")) {
      return new HistoryStatementParser(tokens, text).cloneInto(table, ifExists);
    }
    if (tokens.peek().is("(") && tokens.peek(2).isName()) {
      Set<String> taken = new HashSet<>();
      List<ColumnDefinition> fields =
          tokens.list(() -> ColumnDefinitionParser.parse(tokens, () -> newName(taken)));
      Field.requireFewEnough(fields);
      var definition = new SqlStatement.CreateTable(text, table, ifExists, fields, layout());
      if (!tokens.accept("from")) {
        return definition;
      }
      expectClient("stdin");
      return new SqlStatement.CreateTableFrom(text, definition, CopyOptionsParser.parse(tokens));
    }
    List<SqlToken> columns = columns();
    LayoutClauses layout = layout();
    tokens.expect("as");
    return new SqlStatement.CreateTableAs(
        text, table, ifExists, columns, layout, queryWithData(), List.of());
  }

  /** UNLOGGED only allows a table to be less durable, and is ignored. */
  private boolean acceptTemporary() {
    if (tokens.accept("unlogged")) {
      return false;
    }
    var _ = tokens.accept("local") || tokens.accept("global");
    return tokens.accept("temporary") || tokens.accept("temp");
  }

  private SqlStatement insert() {
    tokens.expect("into");
    String table = icebergNames.target().orElseGet(this::target);
    List<SqlToken> columns = tokens.peek(1).isOneOf(QUERY_STARTS) ? List.of() : columns();
    return new SqlStatement.Insert(text, table, columns, query());
  }

  private SqlStatement copy() {
    if (tokens.accept("(")) {
      LazilyParsedQuery query = new LazilyParsedQuery(tokens.takeBalancedUntil(Set.of()));
      tokens.expect(")");
      return copyOut(query);
    }
    List<SqlToken> name = tokens.takeUntil(token -> token.isOneOf(Set.of("(", "from", "to")));
    List<SqlToken> columns = columns();
    if (!tokens.accept("from")) {
      return copyOut(selectFrom(name, columns));
    }
    expectClient("stdin");
    return new SqlStatement.CopyIn(
        text, target(new TokenCursor(name)), columns, CopyOptionsParser.parse(tokens));
  }

  private SqlStatement copyOut(LazilyParsedQuery query) {
    tokens.expect("to");
    if (tokens.peek().kind() == SqlToken.Kind.STRING) {
      return CopyOptionsParser.parseToLocation(tokens, text, query);
    }
    expectClient("stdout");
    return new SqlStatement.CopyOut(text, query, CopyOptionsParser.parse(tokens));
  }

  static LazilyParsedQuery selectFrom(List<SqlToken> table, List<SqlToken> columns) {
    SqlToken at = table.getFirst();
    List<SqlToken> query = new ArrayList<>(List.of(at.synthetic(SqlToken.Kind.WORD, "select")));
    for (SqlToken column : columns) {
      query.addAll(List.of(column, at.synthetic(SqlToken.Kind.SYMBOL, ",")));
    }
    if (columns.isEmpty()) {
      query.add(at.synthetic(SqlToken.Kind.SYMBOL, "*"));
    } else {
      query.removeLast();
    }
    query.add(at.synthetic(SqlToken.Kind.WORD, "from"));
    query.addAll(table);
    return new LazilyParsedQuery(query);
  }

  private void expectClient(String stream) {
    if (tokens.peek().kind() == SqlToken.Kind.STRING || tokens.peek().is("program")) {
      throw tokens
          .peek()
          .error(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "COPY cannot run a program or read the server's files; use STDIN, psql's \\copy, or INSERT ... SELECT * FROM read_csv('url')");
    }
    tokens.expect(stream);
  }

  private SqlStatement alter(String table, boolean tableIfExists) {
    if (tokens.accept("split", "partition")) {
      return new SqlStatement.SplitPartition(
          text, table, tokens.integer("the partition's index", 0, Integer.MAX_VALUE));
    }
    if (tokens.accept("split", "large", "partitions")) {
      return new SqlStatement.SplitLargePartitions(text, table, targetRows());
    }
    if (tokens.accept("regroup", "with")) {
      return new SqlStatement.Regroup(
          text, table, Optional.of(target(tokens)), OptionalInt.empty());
    }
    if (tokens.accept("regroup")) {
      OptionalInt slices =
          tokens.accept("slices")
              ? OptionalInt.of(tokens.integer("the number of slices", 1, Integer.MAX_VALUE))
              : OptionalInt.empty();
      return new SqlStatement.Regroup(text, table, Optional.empty(), slices);
    }
    if (tokens.accept("drop", "subpartition", "(")) {
      return new SqlStatement.ReplaceSubpartition(
          text, table, subpartitionValue(), Optional.empty());
    }
    if (tokens.accept("replace", "subpartition", "(")) {
      UntypedConstant value = subpartitionValue();
      tokens.expect("as");
      return new SqlStatement.ReplaceSubpartition(
          text,
          table,
          value,
          Optional.of(new SqlStatement.Insert(text, table, List.of(), query())));
    }
    if (tokens.accept("compact")) {
      Optional<String> layout =
          tokens.accept("layout") ? Optional.of(tokens.name().value()) : Optional.empty();
      return new SqlStatement.CompactTable(text, table, layout, tokens.accept("minor"));
    }
    if (tokens.accept("add", "layout")) {
      return AddLayoutParser.parse(tokens, text, table);
    }
    if (tokens.accept("refresh", "layout")) {
      return new SqlStatement.RefreshLayout(text, table, tokens.name().value());
    }
    if (tokens.accept("drop", "layout")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new SqlStatement.DropLayout(text, table, tokens.name().value(), ifExists);
    }
    ColumnActionParser columnActions = new ColumnActionParser(tokens);
    if (columnActions.isAtAction()) {
      return new SqlStatement.AlterColumns(text, table, tableIfExists, columnActions.actions());
    }
    if (!tokens.accept("set")) {
      throw tokens
          .peek()
          .syntaxError("ADD, DROP, RENAME, ALTER, SET, SPLIT, COMPACT, REFRESH LAYOUT or OWNER TO");
    }
    return new SqlStatement.SetLayout(text, table, requiredLayout());
  }

  private UntypedConstant subpartitionValue() {
    UntypedConstant value = UntypedConstant.parse(tokens);
    tokens.expect(")");
    return value;
  }

  private OptionalInt targetRows() {
    if (!tokens.accept("target")) {
      return OptionalInt.empty();
    }
    int rows = tokens.integer("the number of rows", 1, Integer.MAX_VALUE);
    tokens.expect("rows");
    return OptionalInt.of(rows);
  }

  private LayoutClauses requiredLayout() {
    LayoutClauses layout = layout();
    if (layout.equals(LayoutClauses.NONE)) {
      throw tokens.peek().syntaxError("a layout");
    }
    return layout;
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

  private List<SqlToken> columns() {
    Set<String> taken = new HashSet<>();
    return tokens.peek().is("(") ? tokens.list(() -> newName(taken)) : List.of();
  }

  private SqlToken newName(Set<String> taken) {
    SqlToken name = tokens.name();
    if (!taken.add(name.value())) {
      throw name.error(
          SqlState.DUPLICATE_COLUMN, "column \"%s\" is named twice".formatted(name.value()));
    }
    return name;
  }

  private LayoutClauses layout() {
    if (tokens.accept("on", "commit") && !tokens.accept("preserve", "rows")) {
      throw tokens
          .peek()
          .unsupported("ON COMMIT, other than PRESERVE ROWS,", "drop the table yourself");
    }
    return new LayoutClauseParser(tokens).clauses();
  }

  private LazilyParsedQuery query() {
    return new LazilyParsedQuery(tokens.takeUntil(_ -> false));
  }

  private LazilyParsedQuery queryWithData() {
    List<SqlToken> query = tokens.takeUntil(_ -> false);
    int end = query.size() - 1;
    if (end > 2
        && query.get(end - 1).is("data")
        && query.get(end - 2).is("no")
        && query.get(end - 3).is("with")) {
      throw query.get(end - 3).unsupported("WITH NO DATA", "end the query with LIMIT 0");
    }
    boolean withData = end > 2 && query.get(end - 1).is("data") && query.get(end - 2).is("with");
    return new LazilyParsedQuery(withData ? query.subList(0, end - 1) : query);
  }
}
