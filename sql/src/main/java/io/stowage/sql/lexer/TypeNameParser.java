package io.stowage.sql.lexer;

import io.stowage.model.error.SqlState;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.RoundedTimeType;
import java.util.OptionalInt;
import java.util.Set;

/** Reads the name of a type. */
public final class TypeNameParser {

  private static final Set<String> INTERVAL_FIELDS =
      SqlToken.words("year month day hour minute second");

  private static final String KNOWN =
      "there are BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, TEXT, VARCHAR, CHAR, BYTEA, UUID, JSON, JSONB, DATE, TIME, TIMESTAMP, TIMESTAMPTZ and INTERVAL";

  private TypeNameParser() {}

  /** As in PostgreSQL, the sizes and the number of an array's dimensions mean nothing. */
  public static DataType parse(TokenCursor tokens) {
    DataType element = parseScalar(tokens);
    boolean isArray = tokens.accept("array");
    while (tokens.accept("[")) {
      isArray = true;
      if (tokens.peek().kind() == SqlToken.Kind.NUMBER) {
        tokens.take();
      }
      tokens.expect("]");
    }
    return isArray ? new ArrayType(element) : element;
  }

  private static DataType parseScalar(TokenCursor tokens) {
    tokens.accept("pg_catalog", ".");
    SqlToken name = tokens.name();
    return switch (name.value()) {
      case "boolean", "bool" -> DataType.BOOLEAN;
      case "smallint", "int2" -> DataType.SMALLINT;
      case "integer", "int", "int4" -> DataType.INTEGER;
      case "bigint", "int8" -> DataType.BIGINT;
      case "double", "float", "float8" -> real(tokens);
      case "decimal", "numeric", "dec" -> decimal(tokens);
      case "text" -> DataType.TEXT;
      case "varchar" -> text(tokens, CharacterType.VARCHAR);
      case "bpchar" -> text(tokens, CharacterType.BPCHAR);
      case "char", "character" ->
          text(
              tokens,
              tokens.accept("varying") ? CharacterType.VARCHAR : CharacterType.character(1));
      case "date" -> DataType.DATE;
      case "time" -> withSeconds(tokens, DataType.TIME);
      case "timestamp" -> withSeconds(tokens, DataType.TIMESTAMP);
      case "timestamptz" -> withSeconds(tokens, DataType.TIMESTAMPTZ);
      case "interval" -> withSeconds(tokens, DataType.INTERVAL);
      case "real", "float4" -> DataType.REAL;
      case "uuid" -> DataType.UUID;
      case "bytea" -> DataType.BYTEA;
      case "json" -> DataType.JSON;
      case "jsonb" -> DataType.JSONB;
      case "xml" ->
          throw name.unsupported(
              "the type xml",
              "keep documents as TEXT and read them with regexp_match, or load them as JSONB");
      case "timetz", "bit", "serial", "bigserial" ->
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

  private static DataType real(TokenCursor tokens) {
    if (!tokens.accept("precision") && tokens.accept("(")) {
      int bits = tokens.integer("a FLOAT's precision", 1, Double.PRECISION);
      tokens.expect(")");
      return bits <= Float.PRECISION ? DataType.REAL : DataType.DOUBLE;
    }
    return DataType.DOUBLE;
  }

  private static DataType decimal(TokenCursor tokens) {
    if (!tokens.accept("(")) {
      return NumericType.PLAIN;
    }
    int most = NumericType.MAX_DECLARED_DIGITS;
    int precision = tokens.integer("a NUMERIC's precision", 1, most);
    int scale =
        tokens.accept(",")
            ? (tokens.accept("-") ? -1 : 1) * tokens.integer("a NUMERIC's scale", 0, most)
            : 0;
    tokens.expect(")");
    return NumericType.of(precision, scale);
  }

  private static DataType text(TokenCursor tokens, CharacterType usual) {
    if (!tokens.accept("(")) {
      return usual;
    }
    int length = tokens.integer("a length", 1, Integer.MAX_VALUE);
    tokens.expect(")");
    return new CharacterType(usual.padded(), OptionalInt.of(length));
  }

  private static DataType withSeconds(TokenCursor tokens, DataType usual) {
    if (usual.equals(DataType.INTERVAL) && tokens.peek().isOneOf(INTERVAL_FIELDS)) {
      throw tokens
          .peek()
          .unsupported(
              "a unit in the type INTERVAL", "leave it out, or write n * INTERVAL '1 day'");
    }
    OptionalInt places = OptionalInt.empty();
    if (tokens.accept("(")) {
      // As in PostgreSQL, more places than there are stand for all of them.
      places =
          OptionalInt.of(
              Math.min(
                  tokens.integer("a precision", 0, Integer.MAX_VALUE),
                  RoundedTimeType.MOST_PLACES));
      tokens.expect(")");
    }
    DataType type = usual;
    if (usual.isDateOrTime() && tokens.accept("with", "time", "zone")) {
      type = DataType.TIMESTAMPTZ;
    } else if (tokens.accept("with", "time", "zone")) {
      throw tokens.peek(-3).unsupported(usual + " WITH TIME ZONE", "use TIME or TIMESTAMPTZ");
    }
    tokens.accept("without", "time", "zone");
    return places.isPresent() ? new RoundedTimeType(type.kind(), places.getAsInt()) : type;
  }
}
