package io.stowage.sql.lexer;

import io.stowage.model.error.SqlState;
import io.stowage.model.table.FieldConstraints;
import io.stowage.model.type.DataType;
import java.util.OptionalInt;
import java.util.Set;

/**
 * A type as it was written.
 *
 * @param bare whether it is a DECIMAL without precision, which a cast fits to its argument
 * @param length the most characters that a VARCHAR(n) or CHAR(n) holds
 * @param padded whether it is a CHAR(n)
 */
public record ParsedTypeName(DataType type, boolean bare, OptionalInt length, boolean padded) {
  /** What a DECIMAL without precision is where no value says otherwise. */
  public static final DataType BARE_DECIMAL = DataType.decimal(DataType.MAX_PRECISION, 16);

  /** A CHAR of any length. */
  public static final ParsedTypeName ANY_CHAR =
      new ParsedTypeName(DataType.TEXT, false, OptionalInt.empty(), true);

  private static final String KNOWN =
      "there are BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DECIMAL, TEXT, BYTEA, UUID, DATE, TIMESTAMP and TIMESTAMPTZ";

  public ParsedTypeName(DataType type, boolean bare, OptionalInt length) {
    this(type, bare, length, false);
  }

  public static ParsedTypeName of(DataType type) {
    return new ParsedTypeName(type, false, OptionalInt.empty());
  }

  public static ParsedTypeName parse(TokenCursor tokens) {
    tokens.accept("pg_catalog", ".");
    SqlToken name = tokens.name();
    return switch (name.value()) {
      case "boolean", "bool" -> of(DataType.BOOLEAN);
      case "smallint", "int2" -> of(DataType.SMALLINT);
      case "integer", "int", "int4" -> of(DataType.INTEGER);
      case "bigint", "int8" -> of(DataType.BIGINT);
      case "double", "float", "float8" -> real(tokens);
      case "decimal", "numeric", "dec" -> decimal(tokens);
      case "text" -> text(tokens, OptionalInt.empty(), false);
      case "varchar" -> text(tokens, FieldConstraints.ANY_LENGTH, false);
      case "bpchar" -> text(tokens, OptionalInt.empty(), true);
      case "char", "character" ->
          tokens.accept("varying")
              ? text(tokens, FieldConstraints.ANY_LENGTH, false)
              : text(tokens, OptionalInt.of(1), true);
      case "date" -> of(DataType.DATE);
      case "timestamp" -> timestamp(tokens, DataType.TIMESTAMP);
      case "timestamptz" -> timestamp(tokens, DataType.TIMESTAMPTZ);
      case "real", "float4" -> of(DataType.REAL);
      case "uuid" -> of(DataType.UUID);
      case "bytea" -> of(DataType.BYTEA);
      case "json", "jsonb" ->
          throw name.unsupported(
              "a column of the type " + name.value(),
              "store it as TEXT, and cast that where it is read");
      case "time", "interval", "bit", "serial", "bigserial" ->
          throw name.unsupported("the type " + name.value(), KNOWN);
      default ->
          throw name.error(
              SqlState.UNDEFINED_OBJECT,
              "type \"%s\" does not exist; %s".formatted(name.value(), KNOWN));
    };
  }

  /** Reads the name after COLLATE. Text has one order, that of its bytes. */
  public static void skipCollation(TokenCursor tokens) {
    tokens.accept("pg_catalog", ".");
    if (!Set.of("C", "POSIX", "default", "ucs_basic").contains(tokens.name().value())) {
      throw tokens.peek(-1).unsupported("a collation other than \"C\"");
    }
  }

  private static ParsedTypeName real(TokenCursor tokens) {
    if (!tokens.accept("precision") && tokens.accept("(")) {
      int bits = tokens.integer("a FLOAT's precision", 1, Double.PRECISION);
      tokens.expect(")");
      return of(bits <= Float.PRECISION ? DataType.REAL : DataType.DOUBLE);
    }
    return of(DataType.DOUBLE);
  }

  private static ParsedTypeName decimal(TokenCursor tokens) {
    if (!tokens.accept("(")) {
      return new ParsedTypeName(BARE_DECIMAL, true, OptionalInt.empty());
    }
    int precision = tokens.integer("a DECIMAL's precision", 1, DataType.MAX_PRECISION);
    int scale = tokens.accept(",") ? tokens.integer("this DECIMAL's scale", 0, precision) : 0;
    tokens.expect(")");
    return of(DataType.decimal(precision, scale));
  }

  private static ParsedTypeName text(TokenCursor tokens, OptionalInt usualLength, boolean padded) {
    if (!tokens.accept("(")) {
      return new ParsedTypeName(DataType.TEXT, false, usualLength, padded);
    }
    int length = tokens.integer("a length", 1, Integer.MAX_VALUE);
    tokens.expect(")");
    return new ParsedTypeName(DataType.TEXT, false, OptionalInt.of(length), padded);
  }

  private static ParsedTypeName timestamp(TokenCursor tokens, DataType usual) {
    if (tokens.accept("(")) {
      if (tokens.integer("a TIMESTAMP's precision", 0, 6) < 6) {
        throw tokens
            .peek(-1)
            .unsupported("a TIMESTAMP coarser than microseconds", "use date_trunc");
      }
      tokens.expect(")");
    }
    if (tokens.accept("with", "time", "zone")) {
      return of(DataType.TIMESTAMPTZ);
    }
    tokens.accept("without", "time", "zone");
    return of(usual);
  }
}
