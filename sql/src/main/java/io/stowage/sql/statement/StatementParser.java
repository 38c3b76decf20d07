package io.stowage.sql.statement;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.PastTableName;
import io.stowage.sql.lexer.AsOfClause;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement.IfExists;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiFunction;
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
  private static final Map<String, String> REFUSED_OBJECTS =
      Map.of(
          "sequence", "use row_number() or gen_random_uuid()",
          "procedure", "send its statements in one transaction",
          "trigger", "send its statements in the transaction of the write");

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
      return selectPerhapsInto();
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
      case "create" -> icebergNames.wrap(create());

      case "copy" -> copy();
      case "drop" -> new SchemaStatementParser(tokens, text).drop();
      case "alter" -> new SchemaStatementParser(tokens, text).alter(this::alter);
      case "comment" -> new SchemaStatementParser(tokens, text).comment();
      case "purge" -> new HistoryStatementParser(tokens, text).purge();
      case "undrop" -> new HistoryStatementParser(tokens, text).undrop();
      case "explain" -> explain();
      case "refresh" -> refresh();
      default ->
          new SessionStatementParser(tokens, text).statement(verb).orElseThrow(verb::syntaxError);
    };
  }

  private Optional<SqlStatement> onConnection(SqlToken verb) {
    return new ConnectionCommandParser(tokens, inner -> new StatementParser(inner).statement())
        .command(verb)
        .map(command -> new SqlStatement.OnConnection(text, command));
  }

  private SqlStatement selectPerhapsInto() {
    List<SqlToken> all = tokens.takeUntil(_ -> false);
    int into =
        IntStream.range(1, all.size())
            .filter(
                i ->
                    all.get(i).is("into")
                        && !all.get(i - 1).isOneOf(Set.of("as", ".", "insert", "merge")))
            .findFirst()
            .orElse(0);
    if (into == 0) {
      return new SqlStatement.Select(text, new LazilyParsedQuery(all));
    }
    TokenCursor rest = new TokenCursor(all.subList(into + 1, all.size()));
    boolean temporary = acceptTemporary(rest);
    rest.accept("table");
    String table = TargetNameParser.created(rest, temporary, NameResolution::created);
    List<SqlToken> query =
        Stream.concat(all.stream().limit(into), rest.takeUntil(_ -> false).stream()).toList();
    return new SqlStatement.CreateTableAs(
        text,
        table,
        IfExists.FAIL,
        List.of(),
        LayoutClauses.NONE,
        new LazilyParsedQuery(query),
        List.of());
  }

  private SqlStatement create() {
    if (tokens.accept("schema")) {
      return new SchemaStatementParser(tokens, text).createSchema();
    }
    boolean orReplace = tokens.accept("or", "replace");
    IfExists ifExists = orReplace ? IfExists.REPLACE : IfExists.FAIL;
    boolean temporary = acceptTemporary(tokens);
    if (tokens.accept("view")) {
      String view =
          TargetNameParser.created(
              tokens,
              temporary,
              orReplace ? NameResolution::foundOrCreated : NameResolution::created);
      List<SqlToken> columns = columns();
      tokens.expect("as");
      return new SqlStatement.CreateView(text, view, orReplace, columns, query(), Optional.empty());
    }
    boolean materialized = !temporary && tokens.accept("materialized", "view");
    if (!temporary && !materialized && tokens.accept("function")) {
      return new SchemaStatementParser(tokens, text).createFunction(orReplace);
    }
    if (!materialized && !tokens.accept("table")) {
      SqlToken kind = tokens.name();
      String advice = REFUSED_OBJECTS.get(kind.value());
      throw advice == null
          ? kind.unsupported("CREATE " + kind)
          : kind.unsupported("CREATE " + kind, advice);
    }
    if (ifExists == IfExists.FAIL && tokens.accept("if", "not", "exists")) {
      ifExists = IfExists.SKIP;
    }
    SqlToken clause = tokens.peek();
    boolean excludes = orReplace && tokens.accept("excluding", "constraints");
    SqlStatement create = createTable(ifExists, temporary, materialized);
    if (!excludes) {
      return create;
    }
    if (create instanceof SqlStatement.CreateTableAs query) {
      return query.excludingConstraints();
    }
    throw clause.unsupported("EXCLUDING CONSTRAINTS without a query");
  }

  private SqlStatement createTable(IfExists ifExists, boolean temporary, boolean materialized) {
    BiFunction<NameResolution, String, String> meaning =
        switch (ifExists) {
          case FAIL -> NameResolution::created;
          case REPLACE -> NameResolution::replaced;
          case SKIP -> NameResolution::foundOrCreated;
        };
    String table =
        ((temporary || materialized) ? Optional.<String>empty() : icebergNames.target())
            .orElseGet(() -> TargetNameParser.created(tokens, temporary, meaning));
    if (materialized) {
      return materializedView(table, ifExists);
    }
    if (tokens.accept("clone")) {
      return new HistoryStatementParser(tokens, text).cloneInto(table, ifExists);
    }
    TableElementParser elementParser = new TableElementParser(tokens);
    if (elementParser.isAtElements()) {
      TableElements elements = elementParser.elements();
      var definition = new SqlStatement.CreateTable(text, table, ifExists, elements, layout());
      if (!tokens.accept("from")) {
        return definition;
      }
      if (!elements.likes().isEmpty() || !elements.constraints().isEmpty()) {
        throw tokens
            .peek(-1)
            .unsupported(
                "FROM STDIN with LIKE, a key or a CHECK",
                "create the table, and COPY into it in the same transaction");
      }
      expectClient("stdin");
      return new SqlStatement.CreateTableFrom(text, definition, CopyOptionsParser.parse(tokens));
    }
    List<SqlToken> columns = columns();
    LayoutClauses layout = layout();
    tokens.expect("as");
    return new SqlStatement.CreateTableAs(
        text,
        table,
        ifExists,
        columns,
        layout,
        QueryWithData.of(tokens.takeUntil(_ -> false)).rows(),
        List.of());
  }

  private SqlStatement materializedView(String name, IfExists ifExists) {
    List<SqlToken> columns = columns();
    if (tokens.accept("with")) {
      tokens.takeParenthesized();
    }
    SqlToken first = tokens.peek();
    LayoutClauses layout = new LayoutClauseParser(tokens).clauses();
    String clauses = first.source().substring(first.start(), tokens.peek().start());
    tokens.expect("as");
    QueryWithData query = QueryWithData.of(tokens.takeUntil(_ -> false));
    var view =
        new SqlStatement.CreateView(
            text, name, false, columns, new LazilyParsedQuery(query.tokens()), Optional.empty());
    return new SqlStatement.CreateTableAs(
        text,
        name,
        ifExists,
        columns,
        layout,
        query.rows(),
        List.of(),
        Optional.of(new SqlStatement.Materializing(Optional.of(view), clauses, query.withData())));
  }

  /** No REFRESH keeps readers waiting, so CONCURRENTLY changes nothing. */
  private SqlStatement refresh() {
    tokens.expect("materialized", "view");
    tokens.accept("concurrently");
    List<SqlToken> all =
        new ArrayList<>(List.of(tokens.peek().synthetic(SqlToken.Kind.WORD, "table")));
    all.addAll(tokens.takeUntil(_ -> false));
    QueryWithData query = QueryWithData.of(all);
    TokenCursor name = new TokenCursor(query.tokens().subList(1, query.tokens().size()));
    String view = target(name);
    name.expectEnd();
    return new SqlStatement.CreateTableAs(
        text,
        view,
        IfExists.REPLACE,
        List.of(),
        LayoutClauses.NONE,
        query.rows(),
        List.of(),
        Optional.of(new SqlStatement.Materializing(Optional.empty(), "", query.withData())));
  }

  /** UNLOGGED only allows a table to be less durable, and is ignored. */
  private static boolean acceptTemporary(TokenCursor tokens) {
    if (tokens.accept("unlogged")) {
      return false;
    }
    var _ = tokens.accept("local") || tokens.accept("global");
    return tokens.accept("temporary") || tokens.accept("temp");
  }

  /** {@code with} is what stands before the word INSERT. */
  private SqlStatement insert(List<SqlToken> with) {
    tokens.expect("insert", "into");
    String table = icebergNames.target().orElseGet(this::target);
    if (tokens.accept("as")) {
      tokens.name();
    }
    List<SqlToken> columns = tokens.peek(1).isOneOf(QUERY_STARTS) ? List.of() : columns();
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
    if (tokens.peek().kind() == SqlToken.Kind.STRING) {
      return new CopyFromFilesParser(tokens).parse(text, target(new TokenCursor(name)), columns);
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

  private static LazilyParsedQuery selectFrom(List<SqlToken> table, List<SqlToken> columns) {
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
          Optional.of(
              new SqlStatement.Insert(text, table, List.of(), query(), Optional.of(value))));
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
    return tokens.peek().is("(") ? TableElementParser.distinctNames(tokens) : List.of();
  }

  private LayoutClauses layout() {
    if (tokens.accept("with")) {
      // Parameters such as fillfactor only tune PostgreSQL's storage.
      tokens.takeParenthesized();
    }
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
}
