package io.stowage.sql.statement;

import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Reads the name of a table, view or schema that a statement changes, and gives the catalog's. */
final class TargetNameParser {
  private TargetNameParser() {}

  static List<SqlToken> parts(TokenCursor tokens) {
    List<SqlToken> parts = new ArrayList<>();
    do {
      parts.add(tokens.name());
    } while (tokens.accept("."));
    return parts;
  }

  /** Names that commas separate. */
  static List<List<SqlToken>> several(TokenCursor tokens) {
    List<List<SqlToken>> names = new ArrayList<>();
    do {
      names.add(parts(tokens));
    } while (tokens.accept(","));
    return names;
  }

  /** The text from the first of these tokens to the last. */
  static String spelling(List<SqlToken> parts) {
    return parts.getFirst().source().substring(parts.getFirst().start(), parts.getLast().end());
  }

  static String existing(List<SqlToken> parts) {
    return writable(CanonicalTableName.of(parts), parts.getFirst());
  }

  static String created(
      TokenCursor tokens,
      boolean temporary,
      BiFunction<NameResolution, String, String> unqualified) {
    List<SqlToken> parts = parts(tokens);
    SqlToken first = parts.getFirst();
    if (temporary && parts.size() == 1) {
      return ObjectNames.of(ObjectNames.TEMPORARY_SCHEMA, CanonicalTableName.part(first));
    }
    String name = writable(CanonicalTableName.of(parts, unqualified), first);
    if (temporary && !ObjectNames.isTemporary(name)) {
      throw first.error(
          SqlState.INVALID_TABLE_DEFINITION,
          "a temporary table or view cannot be in a schema; leave the schema out");
    }
    return name;
  }

  /** A schema as an object. It may be public, which the catalog does not store. */
  static String schema(TokenCursor tokens) {
    SqlToken name = tokens.name();
    if (ObjectNames.isReserved(name.value())) {
      throw name.error(
          SqlState.RESERVED_NAME,
          "the schema \"%s\" is reserved for the system".formatted(name.value()));
    }
    return ObjectNames.ofSchema(CanonicalTableName.part(name));
  }

  /** A schema other than public. */
  static String changeableSchema(TokenCursor tokens) {
    if (tokens.peek().value().equals(ObjectNames.PUBLIC_SCHEMA)) {
      throw tokens
          .peek()
          .unsupported("changing the schema public", "it always exists, and everybody may use it");
    }
    return schema(tokens);
  }

  /** A name has only one function, so the types of its parameters are passed over. */
  static String function(TokenCursor tokens) {
    String name = existing(CanonicalTableName.asFunction(parts(tokens)));
    if (tokens.peek().is("(")) {
      var _ = tokens.takeParenthesized();
    }
    return name;
  }

  static String writable(String name, SqlToken at) {
    // The system archives the audit by statements, which the catalog refuses to anybody else.
    if (ObjectNames.isProvidedBySystem(name) && !name.equals(Privilege.AUDIT)) {
      throw at.error(SqlState.INSUFFICIENT_PRIVILEGE, "system tables can only be read");
    }
    return name;
  }
}
