package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgtype.PgType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads one {@link FunctionDeclaration}. */
final class FunctionDeclarationParser {
  private static final Set<String> AFTER_TYPE =
      SqlToken.words(", ) ( [ . = % default precision varying with without");
  private static final Set<String> WORDS = SqlToken.words("immutable stable volatile strict");
  private static final Set<String> QUERY_STARTS = SqlToken.words("select with values table (");
  private static final Set<String> NO_VALUE = SqlToken.words("void trigger");
  private static final Set<String> ANY_TYPE =
      SqlToken.words("anyelement anyarray anycompatible anycompatiblearray variadic");
  private static final int MOST_PARAMETERS = 100;

  private final TokenCursor tokens;
  private final List<FunctionDeclaration.Parameter> parameters = new ArrayList<>();
  private final List<Field> results = new ArrayList<>();
  private final Set<String> words = new HashSet<>();
  private List<SqlToken> rowsOf = List.of();
  private boolean returnsSet;
  private String source = "";
  private boolean isQuoted;

  /** The language may follow the body, which must not be read before. */
  private Supplier<List<SqlToken>> body;

  FunctionDeclarationParser(TokenCursor tokens) {
    this.tokens = tokens;
    body =
        () -> {
          throw invalid("a function needs a body");
        };
  }

  FunctionDeclaration declaration() {
    List<SqlToken> name = name();
    var _ = parameters();
    if (!tokens.peek(1).is("null") && tokens.accept("returns")) {
      result();
    }
    while (!tokens.atEnd()) {
      option();
    }
    if (results.isEmpty() && rowsOf.isEmpty()) {
      throw invalid(
          "a function must name the types of its results, as in RETURNS TABLE (n bigint)");
    }
    return new FunctionDeclaration(
        name,
        List.copyOf(parameters),
        List.copyOf(results),
        rowsOf,
        returnsSet,
        Set.copyOf(words),
        source,
        isQuoted,
        body.get());
  }

  List<FunctionDeclaration.Parameter> parameters() {
    tokens.expect("(");
    if (!tokens.accept(")")) {
      do {
        parameter();
      } while (tokens.accept(","));
      tokens.expect(")");
    }
    return parameters;
  }

  List<SqlToken> name() {
    List<SqlToken> parts = new ArrayList<>();
    do {
      parts.add(tokens.name());
    } while (tokens.accept("."));
    return parts;
  }

  private void parameter() {
    boolean isOnlyResult = tokens.accept("out");
    boolean isResult = isOnlyResult || tokens.accept("inout");
    tokens.accept("in");
    boolean isNamed = !tokens.peek(1).isOneOf(AFTER_TYPE) && !tokens.peek().isOneOf(ANY_TYPE);
    String name = isNamed ? tokens.name().value() : "";
    DataType type = type();
    if (isResult) {
      results.add(new Field(isNamed ? name : "column" + (results.size() + 1), type));
    }
    if (isOnlyResult) {
      return;
    }
    Optional<ParsedExpression> byDefault =
        tokens.accept("default") || tokens.accept("=")
            ? Optional.of(ParsedExpression.parse(tokens.takeBalancedUntil(Set.of(","))))
            : Optional.empty();
    for (FunctionDeclaration.Parameter earlier : parameters) {
      if (isNamed && earlier.name().equals(name)) {
        throw invalid("two parameters are named \"%s\"".formatted(name));
      }
      if (byDefault.isEmpty() && earlier.byDefault().isPresent()) {
        throw invalid("a parameter after one with a default needs a default too");
      }
    }
    if (parameters.size() == MOST_PARAMETERS) {
      throw invalid("a function may have %d parameters".formatted(MOST_PARAMETERS));
    }
    parameters.add(new FunctionDeclaration.Parameter(name, type, byDefault));
  }

  private DataType type() {
    if (tokens.peek().isOneOf(ANY_TYPE)) {
      throw tokens
          .peek()
          .unsupported(tokens.peek().value(), "name one type, which may be an array");
    }
    PgType type = PgType.parse(tokens).withModifier(PgType.NO_MODIFIER);
    return type.isArray() ? new ArrayType(type.element().castTarget()) : type.castTarget();
  }

  private void result() {
    if (tokens.peek().isOneOf(NO_VALUE)) {
      throw notOneQuery(tokens.peek());
    }
    if (tokens.accept("table")) {
      returnsSet = true;
      results.addAll(tokens.list(() -> new Field(tokens.name().value(), type())));
      return;
    }
    returnsSet = tokens.accept("setof");
    if (tokens.accept("record")) {
      return;
    }
    SqlToken first = tokens.peek();
    try {
      DataType type = type();
      if (results.isEmpty()) {
        results.add(new Field("", type));
      }
    } catch (SqlTextException e) {
      if (e.state() != SqlState.UNDEFINED_OBJECT) {
        throw e;
      }
      while (!tokens.peek().equals(first)) {
        tokens.putBack();
      }
      rowsOf = name();
    }
  }

  private void option() {
    SqlToken first = tokens.peek();
    if (first.isOneOf(WORDS)) {
      words.add(tokens.take().value());
    } else if (tokens.accept("returns", "null", "on", "null", "input")) {
      words.add("strict");
    } else if (tokens.accept("language")) {
      if (!tokens.take().value().equalsIgnoreCase("sql")) {
        throw first.unsupported(
            "a language other than SQL",
            "write the body as one query, with CASE for its conditions");
      }
    } else if (tokens.accept("parallel") || tokens.accept("cost") || tokens.accept("rows")) {
      tokens.take();
    } else if (tokens.accept("security", "definer")) {
      throw first.unsupported(
          "SECURITY DEFINER", "let the function read a view, which has its owner's rights");
    } else if (first.is("set")) {
      throw first.unsupported(
          "SET in a function", "its names keep the schemas that they have when it is created");
    } else if (!(tokens.accept("security", "invoker")
        || tokens.accept("called", "on", "null", "input")
        || tokens.accept("leakproof")
        || tokens.accept("not", "leakproof"))) {
      body(first);
    }
  }

  private void body(SqlToken first) {
    if (tokens.accept("as")) {
      isQuoted = true;
      source = tokens.take(SqlToken.Kind.STRING, "a string").value();
      body = () -> query(first, TokenCursor.of(source));
      return;
    }
    if (!tokens.accept("return") && !tokens.accept("begin", "atomic")) {
      throw first.syntaxError();
    }
    List<SqlToken> rest = tokens.takeUntil(_ -> false);
    source = first.source().substring(first.start(), tokens.peek(-1).end());
    if (first.is("return")) {
      body =
          () ->
              Stream.concat(Stream.of(first.synthetic(SqlToken.Kind.WORD, "select")), rest.stream())
                  .toList();
    } else if (tokens.peek(-1).is("end") && tokens.peek(-2).is(";")) {
      body =
          () ->
              query(
                  first,
                  new TokenCursor(
                      rest.stream()
                          .filter(token -> !token.equals(rest.get(rest.size() - 2)))
                          .toList()));
    } else {
      throw tokens.peek().syntaxError("; END");
    }
  }

  private static List<SqlToken> query(SqlToken at, TokenCursor statements) {
    List<SqlToken> query = statements.takeUntil(token -> token.is(";"));
    statements.accept(";");
    if (!statements.atEnd() || !query.getFirst().isOneOf(QUERY_STARTS)) {
      throw notOneQuery(at);
    }
    return query.stream().map(token -> token.under(at.resolution())).toList();
  }

  private static SqlTextException notOneQuery(SqlToken at) {
    return at.unsupported(
        "a function that is not one query", "send its statements in one transaction");
  }

  private SqlTextException invalid(String message) {
    return tokens.peek().error(SqlState.INVALID_FUNCTION_DEFINITION, message);
  }
}
