package io.stowage.storage.format;

import io.stowage.model.type.DataType;

/** The physical type that a SQL type is stored as. */
public enum ParquetPhysicalType {
  BOOLEAN,
  INT32,
  INT64,
  FLOAT,
  DOUBLE,
  /** Sixteen bytes of two's complement, the highest first. */
  INT128,
  /** Bytes without a length: sixteen, or the twelve of an exported INTERVAL. */
  UUID,
  TEXT;

  public static final int INT128_BYTES = 16;

  public static ParquetPhysicalType of(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> BOOLEAN;
      case SMALLINT, INTEGER, DATE -> INT32;
      case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ -> INT64;
      case REAL -> FLOAT;
      case UUID -> UUID;
      case DOUBLE -> DOUBLE;
      case DECIMAL -> type.width() == Long.BYTES ? INT64 : INT128;
      case TEXT, JSON, JSONB, BYTEA, INTERVAL, ARRAY -> TEXT;
      case BYTES -> throw new IllegalArgumentException("no table holds BYTES");
    };
  }
}
