package io.stowage.sql.pgtype;

import io.stowage.model.type.ArrayType;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.util.Locale;

/**
 * The types of PostgreSQL that Stowage sends or takes, other than arrays, with the facts that
 * {@code pg_type} has of them. Those from OID on can be neither stored nor sent to a worker as
 * such.
 */
public enum PgBaseType {
  BOOL(16, 1000, "boolean", 1, 'B', DataType.BOOLEAN),
  INT2(21, 1005, "smallint", 2, 'N', DataType.SMALLINT),
  INT4(23, 1007, "integer", 4, 'N', DataType.INTEGER),
  INT8(20, 1016, "bigint", 8, 'N', DataType.BIGINT),
  FLOAT4(700, 1021, "real", 4, 'N', DataType.REAL),
  FLOAT8(701, 1022, "double precision", 8, 'N', DataType.DOUBLE),

  NUMERIC(1700, 1231, "numeric", -1, 'N', NumericType.PLAIN),
  TEXT(25, 1009, "text", -1, 'S', DataType.TEXT),
  BPCHAR(1042, 1014, "character", -1, 'S', CharacterType.BPCHAR),
  VARCHAR(1043, 1015, "character varying", -1, 'S', CharacterType.VARCHAR),
  DATE(1082, 1182, "date", 4, 'D', DataType.DATE),
  TIMESTAMP(1114, 1115, "timestamp without time zone", 8, 'D', DataType.TIMESTAMP),
  TIMESTAMPTZ(1184, 1185, "timestamp with time zone", 8, 'D', DataType.TIMESTAMPTZ),
  TIME(1083, 1183, "time without time zone", 8, 'D', DataType.TIME),
  INTERVAL(1186, 1187, "interval", 16, 'T', DataType.INTERVAL),
  JSON(114, 199, "json", -1, 'U', DataType.JSON),
  JSONB(3802, 3807, "jsonb", -1, 'U', DataType.JSONB),
  UUID(2950, 2951, "uuid", 16, 'U', DataType.UUID),
  BYTEA(17, 1001, "bytea", -1, 'U', DataType.BYTEA),
  OID(26, 1028, "oid", 4, 'N', DataType.BIGINT),
  CHAR(18, 1002, "\"char\"", 1, 'Z', DataType.TEXT),
  NAME(19, 1003, "name", 64, 'S', DataType.TEXT),
  REGCLASS(2205, 2210, "regclass", 4, 'N', DataType.BIGINT),
  REGTYPE(2206, 2211, "regtype", 4, 'N', DataType.BIGINT),
  REGPROC(24, 1008, "regproc", 4, 'N', DataType.BIGINT),
  REGNAMESPACE(4089, 4090, "regnamespace", 4, 'N', DataType.BIGINT),
  REGROLE(4096, 4097, "regrole", 4, 'N', DataType.BIGINT),
  /** This and the next are the texts that clients get of {@linkplain PgType#isVector vectors}. */
  INT2VECTOR(22, 1006, "int2vector", -1, 'A', DataType.TEXT),
  OIDVECTOR(30, 1013, "oidvector", -1, 'A', DataType.TEXT),
  RECORD(2249, 2287, "record", -1, 'P', DataType.TEXT),
  /** A quoted string, NULL or parameter whose context has not given it a type yet. */
  UNKNOWN(705, 0, "unknown", -2, 'X', DataType.TEXT);

  private final int oid;
  private final int arrayOid;
  private final String sqlName;
  private final int size;
  private final char category;

  @SuppressWarnings("ImmutableEnumChecker") // Every type is immutable.
  private final DataType dataType;

  PgBaseType(int oid, int arrayOid, String sqlName, int size, char category, DataType dataType) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.sqlName = sqlName;
    this.size = size;
    this.category = category;
    this.dataType = dataType;
  }

  public static PgBaseType of(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> BOOL;
      case SMALLINT -> INT2;
      case INTEGER -> INT4;
      case BIGINT -> INT8;
      case DOUBLE -> FLOAT8;
      case DECIMAL -> NUMERIC;
      case TEXT -> type instanceof CharacterType text ? text.padded() ? BPCHAR : VARCHAR : TEXT;
      case TIME -> TIME;
      case INTERVAL -> INTERVAL;
      case JSON -> JSON;
      case JSONB -> JSONB;
      case DATE -> DATE;
      case TIMESTAMP -> TIMESTAMP;
      case TIMESTAMPTZ -> TIMESTAMPTZ;
      case REAL -> FLOAT4;
      case UUID -> UUID;
      case BYTEA -> BYTEA;
      case ARRAY -> of(((ArrayType) type).element());
      case BYTES -> throw new IllegalArgumentException("no result has the type " + type);
    };
  }

  public PgType type() {
    return new PgType(this, false, PgType.NO_MODIFIER);
  }

  public PgType array() {
    return new PgType(this, true, PgType.NO_MODIFIER);
  }

  public int oid() {
    return oid;
  }

  /** The OID of an array of this type, or 0 if there is none. */
  public int arrayOid() {
    return arrayOid;
  }

  /** The name in {@code pg_type}, such as {@code int4}. */
  public String internalName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The name that {@code format_type} gives, such as {@code integer}. */
  public String sqlName() {
    return sqlName;
  }

  /** In bytes, or negative if it varies. */
  public int size() {
    return size;
  }

  /** PostgreSQL's letter for the family of the type, such as N for numbers. */
  public char category() {
    return category;
  }

  /** The type that holds its values here. */
  public DataType dataType() {
    return dataType;
  }

  /** Whether it is an OID that is read and written as the name of its object. */
  public boolean isOidAlias() {
    return name().startsWith("REG");
  }
}
