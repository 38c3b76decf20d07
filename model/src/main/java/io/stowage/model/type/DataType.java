package io.stowage.model.type;

/**
 * A SQL type. The cases are the types that have no parameter, and one for each sort of parameter. A
 * parameter may itself be a type. {@link #kind} says what the values mean, and {@link #form} how
 * they are held.
 */
public sealed interface DataType
    permits DataType.Simple, NumericType, CharacterType, RoundedTimeType, ArrayType {
  /** The most digits of a DECIMAL in Parquet and Iceberg, which always fit 128 bits. */
  int MAX_PRECISION = 38;

  DataType BOOLEAN = new Simple(Kind.BOOLEAN);
  DataType SMALLINT = new Simple(Kind.SMALLINT);
  DataType INTEGER = new Simple(Kind.INTEGER);
  DataType BIGINT = new Simple(Kind.BIGINT);
  DataType DOUBLE = new Simple(Kind.DOUBLE);
  DataType TEXT = new Simple(Kind.TEXT);
  DataType DATE = new Simple(Kind.DATE);
  DataType TIMESTAMP = new Simple(Kind.TIMESTAMP);
  DataType TIMESTAMPTZ = new Simple(Kind.TIMESTAMPTZ);
  DataType REAL = new Simple(Kind.REAL);
  DataType UUID = new Simple(Kind.UUID);
  DataType BYTEA = new Simple(Kind.BYTEA);
  DataType BYTES = new Simple(Kind.BYTES);
  DataType TIME = new Simple(Kind.TIME);
  DataType INTERVAL = new Simple(Kind.INTERVAL);
  DataType JSON = new Simple(Kind.JSON);
  DataType JSONB = new Simple(Kind.JSONB);

  /** The length of every UUID. */
  int UUID_BYTES = 16;

  /** The families of types. */
  enum Kind {
    BOOLEAN(PhysicalForm.LONG, 1),
    SMALLINT(PhysicalForm.LONG, 2),
    INTEGER(PhysicalForm.LONG, 4),
    BIGINT(PhysicalForm.LONG, 8),
    DOUBLE(PhysicalForm.DOUBLE, 8),
    /** See {@link NumericType}. */
    DECIMAL(PhysicalForm.NUMERIC, 16),
    /** Also a {@link CharacterType}. */
    TEXT(PhysicalForm.BYTES, 4),
    /** Days since 1970-01-01. */
    DATE(PhysicalForm.LONG, 4),
    /** Microseconds since 1970-01-01 00:00. */
    TIMESTAMP(PhysicalForm.LONG, 8),
    /** An instant, in microseconds since 1970-01-01 00:00 UTC. */
    TIMESTAMPTZ(PhysicalForm.LONG, 8),
    /** A number of single precision, held as the DOUBLE that equals it. */
    REAL(PhysicalForm.DOUBLE, 4),
    /** Sixteen bytes. */
    UUID(PhysicalForm.BYTES, 4),
    /** Any bytes. */
    BYTEA(PhysicalForm.BYTES, 4),
    /** The opaque state of a partial aggregate. No table or query result has this type. */
    BYTES(PhysicalForm.BYTES, 4),
    /** Microseconds since midnight, up to and including 24:00:00. */
    TIME(PhysicalForm.LONG, 8),
    /** See {@link Interval}. */
    INTERVAL(PhysicalForm.BYTES, 4),
    /** A JSON text as it was written. */
    JSON(PhysicalForm.BYTES, 4),
    /** A JSON text as PostgreSQL's jsonb writes it. */
    JSONB(PhysicalForm.BYTES, 4),
    /** See {@link ArrayType}. */
    ARRAY(PhysicalForm.BYTES, 4);

    private final PhysicalForm form;
    private final int width;

    Kind(PhysicalForm form, int width) {
      this.form = form;
      this.width = width;
    }
  }

  /**
   * A type without parameters. Only the constants above make one, so this class is never
   * initialized before the interface, which could deadlock.
   */
  final class Simple implements DataType {
    private final Kind kind;

    private Simple(Kind kind) {
      this.kind = kind;
    }

    @Override
    public Kind kind() {
      return kind;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Simple simple && simple.kind == kind;
    }

    @Override
    public int hashCode() {
      return kind.name().hashCode();
    }

    @Override
    public String toString() {
      return kind.name();
    }
  }

  /** The type of this kind for which nothing is declared. */
  static DataType of(Kind kind) {
    return of(kind, 0, 0);
  }

  /** The type whose {@link #precision} and {@link #scale} these are, as formats store them. */
  static DataType of(Kind kind, int precision, int scale) {
    if (kind == Kind.DECIMAL) {
      return precision == 0 && scale == 0 ? NumericType.PLAIN : NumericType.of(precision, scale);
    }
    if (precision != 0 || scale != 0 || kind == Kind.ARRAY) {
      throw new IllegalArgumentException("no type %s(%d,%d)".formatted(kind, precision, scale));
    }
    return new Simple(kind);
  }

  /** A NUMERIC(p,s) whose values fit in 128 bits. */
  static DataType decimal(int precision, int scale) {
    if (precision > MAX_PRECISION || scale < 0 || scale > precision) {
      throw new IllegalArgumentException("no type DECIMAL(%d,%d)".formatted(precision, scale));
    }
    return NumericType.of(precision, scale);
  }

  Kind kind();

  default PhysicalForm form() {
    return kind().form;
  }

  /** The declared precision of a NUMERIC, or else zero. */
  default int precision() {
    return 0;
  }

  /** The declared scale of a NUMERIC, or else zero. */
  default int scale() {
    return 0;
  }

  /**
   * The type that has all of this one's values, held in the same way: TEXT for a VARCHAR(n) or a
   * jsonb, and TIMESTAMP for a TIMESTAMP(p). Files and kernels know only those. A CAST between two
   * types that are held alike changes no value.
   */
  default DataType heldAs() {
    return isJson() ? TEXT : this;
  }

  /** This type without a declared length, or places of seconds. */
  default DataType unmodified() {
    return this;
  }

  default boolean isJson() {
    return kind() == Kind.JSON || kind() == Kind.JSONB;
  }

  /** Whether its values are texts, as those of a VARCHAR or a json are too. */
  default boolean isText() {
    return kind() == Kind.TEXT || isJson();
  }

  default boolean isInteger() {
    return kind() == Kind.SMALLINT || kind() == Kind.INTEGER || kind() == Kind.BIGINT;
  }

  /** Whether it has a negative zero, which equals zero and yet can be told from it. */
  default boolean isFloatingPoint() {
    return form() == PhysicalForm.DOUBLE;
  }

  /** Whether two values can be equal and yet be told apart, as -0.0 and 0.0, or 1.5 and 1.50. */
  default boolean equalValuesMayDiffer() {
    return isFloatingPoint();
  }

  /** Whether a value of this type can stand for an equal one of the other type. */
  default boolean isInterchangeableWith(DataType other) {
    return keyType().equals(other.keyType())
        && !equalValuesMayDiffer()
        && !other.equalValuesMayDiffer()
        && scale() == other.scale();
  }

  /** Whether a cast to the other type gives a value that equals this one, unless it fails. */
  default boolean castsToEqualKey(DataType target) {
    return keyType().equals(target.keyType())
        && (kind() != Kind.DECIMAL
            || target.equalValuesMayDiffer()
            || (!equalValuesMayDiffer() && scale() <= target.scale()));
  }

  /** Whether it is a point on the calendar, which a TIME is not. */
  default boolean isDateOrTime() {
    return kind() == Kind.DATE || kind() == Kind.TIMESTAMP || kind() == Kind.TIMESTAMPTZ;
  }

  /** Whether its values are strings of bytes, whose lengths are added to the {@link #width}. */
  default boolean isByteString() {
    return form() == PhysicalForm.BYTES;
  }

  /**
   * The widest type whose values hash and sort exactly as this type's do. Columns of one key type
   * join, and share a scheme, without a cast.
   */
  default DataType keyType() {
    return isInteger() ? BIGINT : heldAs();
  }

  /**
   * The bytes that one value counts for in a {@link DataSize}. Strings of bytes add their length to
   * this, a NULL counts as zero, and each row adds {@link DataSize#ROW_BYTES}.
   */
  default int width() {
    return kind().width;
  }
}
