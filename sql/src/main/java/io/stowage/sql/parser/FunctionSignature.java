package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.View;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgtype.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A function's name with the types of its arguments, as DROP, ALTER, COMMENT ON and GRANT may write
 * it. A name has only one function, which the statement does not mean unless it has those types.
 */
public record FunctionSignature(String name, List<PgType> arguments) {
  /** Those of a statement about functions. It need not list types for all, or any. */
  public static List<FunctionSignature> listedIn(String statement, NameResolution resolution) {
    TokenCursor tokens = TokenCursor.of(statement);
    var _ = tokens.takeUntil(token -> token.is("function"));
    List<FunctionSignature> listed = new ArrayList<>();
    for (boolean more = tokens.accept("function"); more; more = tokens.accept(",")) {
      tokens.accept("if", "exists");
      var parser = new FunctionDeclarationParser(tokens);
      List<SqlToken> name = parser.name().stream().map(part -> part.under(resolution)).toList();
      if (tokens.peek().is("(")) {
        listed.add(
            new FunctionSignature(
                CanonicalTableName.of(CanonicalTableName.asFunction(name)),
                typesOf(parser.parameters())));
      }
    }
    return listed;
  }

  public boolean describes(View function) {
    return arguments.equals(
        typesOf(FunctionDeclaration.parse(TokenCursor.of(function.query())).parameters()));
  }

  public StowageException missing() {
    return new StowageException(
        SqlState.UNDEFINED_FUNCTION,
        "function %s(%s) does not exist; the one of that name has other parameters"
            .formatted(
                name.replace(ObjectNames.FUNCTION_MARK, ""),
                arguments.stream().map(PgType::toString).collect(Collectors.joining(", "))));
  }

  private static List<PgType> typesOf(List<FunctionDeclaration.Parameter> parameters) {
    return parameters.stream().map(parameter -> PgType.of(parameter.type())).toList();
  }
}
