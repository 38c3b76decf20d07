package io.stowage.gateway.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The types of PostgreSQL that we send, or take as parameters. */
public enum PgType {
  BOOL(16, 1),
  INT2(21, 2),
  INT4(23, 4),
  INT8(20, 8),
  FLOAT4(700, 4),
  FLOAT8(701, 8),
  NUMERIC(1700, -1),
  TEXT(25, -1),
  BPCHAR(1042, -1),
  VARCHAR(1043, -1),
  DATE(1082, 4),
  TIMESTAMP(1114, 8);

  private static final Set<Integer> UNSPECIFIED = Set.of(0, 705);

  /** A NUMERIC parameter gets its precision and scale from its value. This stands in until then. */
  private static final DataType SOME_DECIMAL = DataType.decimal(18, 6);

  private final int oid;
  private final int size;

  PgType(int oid, int size) {
    this.oid = oid;
    this.size = size;
  }

  public static PgType of(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> BOOL;
      case SMALLINT -> INT2;
      case INTEGER -> INT4;
      case BIGINT -> INT8;
      case DOUBLE -> FLOAT8;
      case DECIMAL -> NUMERIC;
      case TEXT -> TEXT;
      case DATE -> DATE;
      case TIMESTAMP -> TIMESTAMP;
      case BYTES -> throw new IllegalArgumentException("no result has the type " + type);
    };
  }

  /** What a client declared, or nothing if it left the type to us. */
  public static Optional<PgType> declared(int oid) {
    Optional<PgType> type = Stream.of(values()).filter(known -> known.oid == oid).findFirst();
    if (type.isEmpty() && !UNSPECIFIED.contains(oid)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a parameter has the type with OID %d, which Stowage lacks; send it as text and cast it"
              .formatted(oid));
    }
    return type;
  }

  /** How PostgreSQL packs precision and scale. */
  public static int modifier(DataType type) {
    return type.kind() == DataType.Kind.DECIMAL
        ? ((type.precision() << 16) | type.scale()) + Integer.BYTES
        : -1;
  }

  public DataType dataType() {
    return switch (this) {
      case BOOL -> DataType.BOOLEAN;
      case INT2 -> DataType.SMALLINT;
      case INT4 -> DataType.INTEGER;
      case INT8 -> DataType.BIGINT;
      case FLOAT4, FLOAT8 -> DataType.DOUBLE;
      case NUMERIC -> SOME_DECIMAL;
      case TEXT, BPCHAR, VARCHAR -> DataType.TEXT;
      case DATE -> DataType.DATE;
      case TIMESTAMP -> DataType.TIMESTAMP;
    };
  }

  public int oid() {
    return oid;
  }

  /** In bytes, or -1 if it varies. */
  public int size() {
    return size;
  }
}
