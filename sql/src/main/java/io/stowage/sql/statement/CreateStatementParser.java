package io.stowage.sql.statement;

import io.stowage.model.schema.NameResolution;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement.IfExists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses CREATE of tables and views, and SELECT INTO and REFRESH, which mean the same. */
record CreateStatementParser(TokenCursor tokens, String text, IcebergNameParser icebergNames) {
  private static final Map<String, String> REFUSED_OBJECTS =
      Map.of(
          "sequence", "use row_number() or gen_random_uuid()",
          "procedure", "send its statements in one transaction",
          "trigger", "send its statements in the transaction of the write");

  SqlStatement selectPerhapsInto() {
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

  SqlStatement create() {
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
      List<SqlToken> columns = TableElementParser.optionalNames(tokens);
      tokens.expect("as");
      return new SqlStatement.CreateView(
          text, view, orReplace, columns, LazilyParsedQuery.ofRest(tokens), Optional.empty());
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
      var definition =
          new SqlStatement.CreateTable(
              text,
              table,
              ifExists,
              elements,
              new LayoutClauseParser(tokens).afterStorageOptions());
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
      CopyStatementParser.expectClient(tokens, "stdin");
      return new SqlStatement.CreateTableFrom(text, definition, CopyOptionsParser.parse(tokens));
    }
    List<SqlToken> columns = TableElementParser.optionalNames(tokens);
    LayoutClauses layout = new LayoutClauseParser(tokens).afterStorageOptions();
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
    List<SqlToken> columns = TableElementParser.optionalNames(tokens);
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
  SqlStatement refresh() {
    tokens.expect("materialized", "view");
    tokens.accept("concurrently");
    List<SqlToken> all =
        new ArrayList<>(List.of(tokens.peek().synthetic(SqlToken.Kind.WORD, "table")));
    all.addAll(tokens.takeUntil(_ -> false));
    QueryWithData query = QueryWithData.of(all);
    TokenCursor name = new TokenCursor(query.tokens().subList(1, query.tokens().size()));
    String view = StatementParser.target(name);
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
}
