package io.stowage.sql.parser;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What follows CREATE FUNCTION. As in PostgreSQL, its types have no lengths or scales.
 *
 * @param results one without a name for a plain value; none if {@code rowsOf} has them
 * @param rowsOf the name of the table whose columns it returns, if any
 * @param words the options that are single words, such as {@code stable} and {@code strict}
 * @param source the text of its body
 * @param isQuoted whether that is a string after AS, and not a RETURN or a BEGIN ATOMIC
 * @param body the tokens of its query, of which the last only marks the end
 */
public record FunctionDeclaration(
    List<SqlToken> name,
    List<Parameter> parameters,
    List<Field> results,
    List<SqlToken> rowsOf,
    boolean returnsSet,
    Set<String> words,
    String source,
    boolean isQuoted,
    List<SqlToken> body) {
  /** A parameter without a name has an empty one. */
  public record Parameter(String name, DataType type, Optional<ParsedExpression> byDefault) {}

  public static FunctionDeclaration parse(TokenCursor tokens) {
    return new FunctionDeclarationParser(tokens).declaration();
  }

  /** The catalog's name for each table, view and function that it names, by its spelling. */
  public Map<String, String> references() {
    Map<String, String> all =
        new TreeMap<>(locateErrors(() -> ParsedQuery.parse(body)).references());
    if (!rowsOf.isEmpty()) {
      all.put(CanonicalTableName.spelling(rowsOf), CanonicalTableName.of(rowsOf));
    }
    return all;
  }

  /** The catalog's name for the table or view whose rows this stored function returns. */
  public Optional<String> tableOfRows(View function) {
    return function.inputs().stream()
        .filter(input -> input.written().equals(CanonicalTableName.spelling(rowsOf)))
        .map(View.Input::relation)
        .findAny();
  }

  /** {@code immutable}, {@code stable} or {@code volatile}. */
  public String volatility() {
    return Stream.of("immutable", "stable").filter(words::contains).findFirst().orElse("volatile");
  }

  /** What a function must keep when it is replaced. */
  public List<Field> signature() {
    String kind = (returnsSet ? "setof " : "") + CanonicalTableName.spelling(rowsOf);
    return Stream.of(
            parameters.stream().map(each -> new Field("$" + each.name(), each.type())),
            Stream.of(new Field("returns " + kind, DataType.BOOLEAN)),
            results.stream())
        .flatMap(some -> some)
        .toList();
  }

  /** As PostgreSQL lists them, but without defaults. */
  public String parameterList() {
    return listed(parameters.stream().map(each -> new Field(each.name(), each.type())));
  }

  /** What follows RETURNS. */
  public String resultType() {
    boolean isPlain = results.size() == 1 && (!returnsSet || results.getFirst().name().isEmpty());
    if (rowsOf.isEmpty() && !isPlain) {
      return returnsSet ? "TABLE(" + listed(results.stream()) + ")" : "record";
    }
    return (returnsSet ? "SETOF " : "")
        + (isPlain
            ? PgType.of(results.getFirst().type()).toString()
            : CanonicalTableName.spelling(rowsOf));
  }

  private static String listed(Stream<Field> fields) {
    return fields
        .map(field -> (field.name() + " " + PgType.of(field.type())).strip())
        .collect(Collectors.joining(", "));
  }

  /** A position in the body is not one in the text that the client sent. */
  public <T> T locateErrors(Supplier<T> work) {
    try {
      return work.get();
    } catch (SqlTextException e) {
      throw new StowageException(
          e.state(), "in function %s: %s".formatted(name.getLast().value(), e.getMessage()), e);
    }
  }
}
