package io.stowage.sql.statement;

import io.stowage.model.access.Decree;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.sql.statement.Statement.IfExists;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * Parses SQL text into statements, without a catalog. Queries within statements have a grammar of
 * their own; see {@code QueryGrammar.g4}.
 */
public final class StatementParser {
  private static final Set<String> QUERY_STARTS = Set.of("select", "with", "values", "table", "(");
  private static final Set<String> OTHER_VERBS =
      Token.words(
          "update delete merge truncate prepare execute deallocate declare fetch"
              + " savepoint release vacuum analyze call do listen lock comment");

  private final Tokens tokens;
  private final String text;

  private StatementParser(List<Token> statement) {
    Token first = statement.getFirst();
    this.tokens = new Tokens(statement);
    this.text = first.source().substring(first.start(), statement.get(statement.size() - 2).end());
  }

  /** The statements of a text, at least one. Errors give line and column within that text. */
  public static List<Statement> parse(String text) {
    List<Statement> statements = skim(text);
    statements.forEach(StatementParser::check);
    return statements;
  }

  /** Parses the query of a statement from {@link #skim}, and throws if it has a syntax error. */
  public static void check(Statement statement) {
    var _ = statement.reads();
  }

  /** As {@link #parse}, but much cheaper: a query is left unparsed until it is first used. */
  public static List<Statement> skim(String text) {
    Tokens script = Tokens.of(text);
    List<Statement> statements = new ArrayList<>();
    do {
      List<Token> tokens = script.takeUntil(token -> token.is(";"));
      if (tokens.size() > 1) {
        statements.add(new StatementParser(tokens).statement());
      }
    } while (script.accept(";"));
    return statements.isEmpty() ? List.of(new Statement.Empty("")) : List.copyOf(statements);
  }

  /** The only statement of a text. */
  public static Statement parseOne(String text) {
    List<Statement> statements = parse(text);
    if (statements.size() > 1) {
      throw new StowageException(
          SqlState.SYNTAX_ERROR, "expected one statement, but got " + statements.size());
    }
    return statements.getFirst();
  }

  private Statement statement() {
    if (tokens.peek().isOneOf(QUERY_STARTS)) {
      return new Statement.Select(text, query());
    }
    Token verb = tokens.take(Token.Kind.WORD, "a statement");
    if (verb.isOneOf(OTHER_VERBS)) {
      throw verb.unsupported(verb.value().toUpperCase(Locale.ROOT));
    }
    Statement statement =
        new DecreeParser(tokens, verb, text).statement().orElseGet(() -> after(verb));
    tokens.expectEnd();
    return statement;
  }

  private Statement after(Token verb) {
    return switch (verb.value()) {
      case "create" -> create();
      case "insert" -> insert();
      case "copy" -> copy();
      case "drop" -> drop();
      case "alter" -> alter();
      case "explain" -> explain();
      default -> new SessionParser(tokens, text).statement(verb).orElseThrow(verb::syntaxError);
    };
  }

  private Statement create() {
    IfExists ifExists = tokens.accept("or", "replace") ? IfExists.REPLACE : IfExists.FAIL;
    expectTable("CREATE");
    if (ifExists == IfExists.FAIL && tokens.accept("if", "not", "exists")) {
      ifExists = IfExists.SKIP;
    }
    String table = target();
    if (tokens.peek().is("(") && tokens.peek(2).isName()) {
      Set<String> taken = new HashSet<>();
      List<Field> fields = tokens.list(() -> FieldParser.parse(tokens, () -> newName(taken)));
      Field.requireFewEnough(fields);
      var definition = new Statement.CreateTable(text, table, ifExists, fields, layout());
      if (!tokens.accept("from")) {
        return definition;
      }
      expectClient("stdin");
      return new Statement.CreateTableFrom(text, definition, CopyOptionsParser.parse(tokens));
    }
    List<Token> columns = columns();
    LayoutClauses layout = layout();
    tokens.expect("as");
    return new Statement.CreateTableAs(text, table, ifExists, columns, layout, queryWithData());
  }

  private Statement insert() {
    tokens.expect("into");
    String table = target();
    List<Token> columns = tokens.peek(1).isOneOf(QUERY_STARTS) ? List.of() : columns();
    return new Statement.Insert(text, table, columns, query());
  }

  private Statement copy() {
    if (tokens.accept("(")) {
      QueryText query = new QueryText(tokens.takeBalancedUntil(Set.of()));
      tokens.expect(")");
      return copyOut(query);
    }
    List<Token> name = tokens.takeUntil(token -> token.isOneOf(Set.of("(", "from", "to")));
    List<Token> columns = columns();
    if (!tokens.accept("from")) {
      return copyOut(selectFrom(name, columns));
    }
    expectClient("stdin");
    return new Statement.CopyIn(
        text, target(new Tokens(name)), columns, CopyOptionsParser.parse(tokens));
  }

  private Statement copyOut(QueryText query) {
    tokens.expect("to");
    expectClient("stdout");
    return new Statement.CopyOut(text, query, CopyOptionsParser.parse(tokens));
  }

  private static QueryText selectFrom(List<Token> table, List<Token> columns) {
    Token at = table.getFirst();
    List<Token> query = new ArrayList<>(List.of(at.standIn(Token.Kind.WORD, "select")));
    for (Token column : columns) {
      query.addAll(List.of(column, at.standIn(Token.Kind.SYMBOL, ",")));
    }
    if (columns.isEmpty()) {
      query.add(at.standIn(Token.Kind.SYMBOL, "*"));
    } else {
      query.removeLast();
    }
    query.add(at.standIn(Token.Kind.WORD, "from"));
    query.addAll(table);
    return new QueryText(query);
  }

  private void expectClient(String stream) {
    if (tokens.peek().kind() == Token.Kind.STRING || tokens.peek().is("program")) {
      throw tokens
          .peek()
          .error(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "COPY cannot reach the server's files; use STDIN or STDOUT, or psql's \\copy");
    }
    tokens.expect(stream);
  }

  private Statement drop() {
    expectTable("DROP");
    boolean ifExists = tokens.accept("if", "exists");
    String table = target();
    if (tokens.peek().is(",")) {
      throw tokens.peek().unsupported("dropping several tables in one statement");
    }
    if (!tokens.accept("cascade")) {
      tokens.accept("restrict");
    }
    return new Statement.DropTable(text, table, ifExists);
  }

  private Statement alter() {
    expectTable("ALTER");
    String table = target();
    if (tokens.accept("split", "partition")) {
      return new Statement.SplitPartition(
          text, table, tokens.integer("the partition's index", 0, Integer.MAX_VALUE));
    }
    if (tokens.accept("owner", "to")) {
      return new Statement.Administer(
          text, new Decree.SetOwner(table, tokens.name().value()), Optional.empty());
    }
    if (!tokens.accept("set")) {
      throw tokens.peek().syntaxError("SET, SPLIT PARTITION or OWNER TO");
    }
    LayoutClauses layout = layout();
    if (layout.equals(LayoutClauses.NONE)) {
      throw tokens.peek().syntaxError("a layout");
    }
    return new Statement.SetLayout(text, table, layout);
  }

  private Statement explain() {
    boolean analyze = tokens.accept("analyze") || tokens.accept("(", "analyze", ")");
    tokens.accept("verbose");
    Token first = tokens.peek();
    if (!tokens.atEnd()
        && !first.is("explain")
        && new StatementParser(tokens.takeUntil(_ -> false)).statement()
            instanceof Statement.Planned planned) {
      return new Statement.Explain(text, analyze, planned);
    }
    throw first.syntaxError("a statement that runs a query");
  }

  private void expectTable(String verb) {
    if (!tokens.accept("table")) {
      throw tokens.name().unsupported(verb + " " + tokens.peek(-1));
    }
  }

  private String target() {
    return target(tokens);
  }

  static String target(Tokens tokens) {
    tokens.accept("public", ".");
    Token name = tokens.name();
    if (name.is("system") && tokens.peek().is(".")) {
      throw name.error(SqlState.INSUFFICIENT_PRIVILEGE, "system tables can only be read");
    }
    if (tokens.peek().is(".") || name.value().contains(".")) {
      throw name.unsupported("a table outside the schema public, or with a dot in its name,");
    }
    return name.value();
  }

  private List<Token> columns() {
    Set<String> taken = new HashSet<>();
    return tokens.peek().is("(") ? tokens.list(() -> newName(taken)) : List.of();
  }

  private Token newName(Set<String> taken) {
    Token name = tokens.name();
    if (!taken.add(name.value())) {
      throw name.error(
          SqlState.DUPLICATE_COLUMN, "column \"%s\" is named twice".formatted(name.value()));
    }
    return name;
  }

  private LayoutClauses layout() {
    return new LayoutParser(tokens).clauses();
  }

  private QueryText query() {
    return new QueryText(tokens.takeUntil(_ -> false));
  }

  private QueryText queryWithData() {
    List<Token> query = tokens.takeUntil(_ -> false);
    int end = query.size() - 1;
    if (end > 2
        && query.get(end - 1).is("data")
        && query.get(end - 2).is("no")
        && query.get(end - 3).is("with")) {
      throw query.get(end - 3).unsupported("WITH NO DATA", "end the query with LIMIT 0");
    }
    boolean withData = end > 2 && query.get(end - 1).is("data") && query.get(end - 2).is("with");
    return new QueryText(withData ? query.subList(0, end - 1) : query);
  }
}
