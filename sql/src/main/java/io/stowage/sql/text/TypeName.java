package io.stowage.sql.text;

import io.stowage.model.error.SqlState;
import io.stowage.model.type.DataType;
import java.util.OptionalInt;

/**
 * A type as it was written.
 *
 * @param bare whether it is a DECIMAL without precision, which a cast fits to its argument
 * @param length the most characters that a cast to VARCHAR(n) keeps; tables do not limit them
 */
public record TypeName(DataType type, boolean bare, OptionalInt length) {
  /** What a DECIMAL without precision is where no value says otherwise. */
  public static final DataType BARE_DECIMAL = DataType.decimal(DataType.MAX_PRECISION, 10);

  public static TypeName of(DataType type) {
    return new TypeName(type, false, OptionalInt.empty());
  }

  public static TypeName parse(Tokens tokens) {
    tokens.accept("pg_catalog", ".");
    Token name = tokens.name();
    return switch (name.value()) {
      case "boolean", "bool" -> of(DataType.BOOLEAN);
      case "smallint", "int2" -> of(DataType.SMALLINT);
      case "integer", "int", "int4" -> of(DataType.INTEGER);
      case "bigint", "int8" -> of(DataType.BIGINT);
      case "double", "float", "float8" -> {
        tokens.accept("precision");
        yield of(DataType.DOUBLE);
      }
      case "decimal", "numeric", "dec" -> decimal(tokens);
      case "text", "varchar", "char", "character", "bpchar" -> text(tokens);
      case "date" -> of(DataType.DATE);
      case "timestamp" -> timestamp(tokens);
      default ->
          throw name.error(
              SqlState.UNDEFINED_OBJECT,
              ("type \"%s\" does not exist; there are BOOLEAN, SMALLINT, INTEGER, BIGINT, DOUBLE,"
                      + " DECIMAL, TEXT, DATE and TIMESTAMP")
                  .formatted(name.value()));
    };
  }

  private static TypeName decimal(Tokens tokens) {
    if (!tokens.accept("(")) {
      return new TypeName(BARE_DECIMAL, true, OptionalInt.empty());
    }
    int precision = tokens.integer("a DECIMAL's precision", 1, DataType.MAX_PRECISION);
    int scale = tokens.accept(",") ? tokens.integer("this DECIMAL's scale", 0, precision) : 0;
    tokens.expect(")");
    return of(DataType.decimal(precision, scale));
  }

  private static TypeName text(Tokens tokens) {
    tokens.accept("varying");
    if (!tokens.accept("(")) {
      return of(DataType.TEXT);
    }
    int length = tokens.integer("a length", 1, Integer.MAX_VALUE);
    tokens.expect(")");
    return new TypeName(DataType.TEXT, false, OptionalInt.of(length));
  }

  private static TypeName timestamp(Tokens tokens) {
    if (tokens.accept("(")) {
      tokens.integer("a TIMESTAMP's precision", 6, 6);
      tokens.expect(")");
    }
    if (tokens.accept("with", "time", "zone")) {
      throw tokens.peek(-1).unsupported("TIMESTAMP WITH TIME ZONE");
    }
    tokens.accept("without", "time", "zone");
    return of(DataType.TIMESTAMP);
  }
}
