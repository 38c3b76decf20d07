package io.stowage.model.type;

/** A SQL type. Precision and scale are zero for every kind but DECIMAL. */
public record DataType(Kind kind, int precision, int scale) {
  public static final int MAX_PRECISION = 38;

  /** A product or quotient is rounded to fewer places than this only if the query asks for it. */
  public static final int FEWEST_ROUNDED_PLACES = 10;

  public static final DataType BOOLEAN = of(Kind.BOOLEAN);
  public static final DataType SMALLINT = of(Kind.SMALLINT);
  public static final DataType INTEGER = of(Kind.INTEGER);
  public static final DataType BIGINT = of(Kind.BIGINT);
  public static final DataType DOUBLE = of(Kind.DOUBLE);
  public static final DataType TEXT = of(Kind.TEXT);
  public static final DataType DATE = of(Kind.DATE);
  public static final DataType TIMESTAMP = of(Kind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
  public static final DataType REAL = of(Kind.REAL);
  public static final DataType UUID = of(Kind.UUID);
  public static final DataType BYTEA = of(Kind.BYTEA);
  public static final DataType BYTES = of(Kind.BYTES);

  /** The length of every UUID. */
  public static final int UUID_BYTES = 16;

  /** The families of types. */
  public enum Kind {
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    DOUBLE,
    DECIMAL,
    TEXT,
    /** Days since 1970-01-01. */
    DATE,
    /** Microseconds since 1970-01-01 00:00. */
    TIMESTAMP,
    /** An instant, in microseconds since 1970-01-01 00:00 UTC. */
    TIMESTAMPTZ,
    /** A number of single precision, held as the DOUBLE that equals it. */
    REAL,
    /** Sixteen bytes, held and compared as a BYTEA is. */
    UUID,
    /** Any bytes, held and compared as those of a TEXT are. */
    BYTEA,
    /** The opaque state of a partial aggregate. No table or query result has this type. */
    BYTES
  }

  public DataType {
    boolean valid =
        kind == Kind.DECIMAL
            ? 1 <= precision && precision <= MAX_PRECISION && 0 <= scale && scale <= precision
            : precision == 0 && scale == 0;
    if (!valid) {
      throw new IllegalArgumentException("no type %s(%d,%d)".formatted(kind, precision, scale));
    }
  }

  public static DataType of(Kind kind) {
    return new DataType(kind, 0, 0);
  }

  public static DataType decimal(int precision, int scale) {
    return new DataType(Kind.DECIMAL, precision, scale);
  }

  public boolean isInteger() {
    return kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
  }

  /** Whether it has a negative zero, which equals zero and yet can be told from it. */
  public boolean isFloatingPoint() {
    return kind == Kind.DOUBLE || kind == Kind.REAL;
  }

  public boolean isDateOrTime() {
    return kind == Kind.DATE || kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
  }

  /** Whether its values are strings of bytes, whose lengths are added to the {@link #width}. */
  public boolean isByteString() {
    return kind == Kind.TEXT || kind == Kind.BYTEA || kind == Kind.UUID || kind == Kind.BYTES;
  }

  /**
   * The widest type whose values hash and sort exactly as this type's do. Columns of one key type
   * join, and share a scheme, without a cast.
   */
  public DataType keyType() {
    return switch (kind) {
      case SMALLINT, INTEGER, BIGINT -> BIGINT;
      case DECIMAL -> decimal(MAX_PRECISION, scale);
      case BOOLEAN, DOUBLE, TEXT, DATE, TIMESTAMP, TIMESTAMPTZ, REAL, UUID, BYTEA, BYTES -> this;
    };
  }

  /**
   * The bytes that one value counts for in a {@link DataSize}. Strings of bytes add their length to
   * this, a NULL counts as zero, and each row adds {@link DataSize#ROW_BYTES}.
   */
  public int width() {
    return switch (kind) {
      case BOOLEAN -> 1;
      case SMALLINT -> 2;
      case INTEGER, DATE, REAL, TEXT, UUID, BYTEA, BYTES -> 4;
      case BIGINT, DOUBLE, TIMESTAMP, TIMESTAMPTZ -> 8;
      case DECIMAL -> precision <= 18 ? 8 : 16;
    };
  }

  @Override
  public String toString() {
    return kind == Kind.DECIMAL ? "DECIMAL(%d,%d)".formatted(precision, scale) : kind.name();
  }
}
