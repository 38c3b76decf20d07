package io.stowage.iceberg;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Optional;

/** One field of an Iceberg partition spec, of a kind that we can write. */
public sealed interface PartitionTransform {
  /** The position of its source among the table's fields. */
  int field();

  record Bucket(int field, int buckets) implements PartitionTransform {}

  /** A transform whose partitions are single values or ranges, which are found by sorting. */
  sealed interface Rounding extends PartitionTransform {
    /** The least value of the partition that a source value lies in. */
    Expr floorOf(Expr source);
  }

  record Identity(int field) implements Rounding {
    @Override
    public Expr floorOf(Expr source) {
      return source;
    }
  }

  /** The year, month, day or hour of a DATE or TIMESTAMP. */
  record TimeUnitOf(int field, String unit) implements Rounding {
    @Override
    public Expr floorOf(Expr source) {
      Expr start =
          FunctionCall.of(
              ScalarFunction.DATE_TRUNC,
              DataType.TIMESTAMP,
              Literal.text(unit),
              cast(source, DataType.TIMESTAMP));
      return cast(start, source.type());
    }
  }

  /** The first characters of a text, or a whole number rounded down to a multiple. */
  record Truncate(int field, int width) implements Rounding {
    @Override
    public Expr floorOf(Expr source) {
      Literal step = Literal.bigint(width);
      if (source.type().isText()) {
        return FunctionCall.of(ScalarFunction.LEFT, source.type(), source, step);
      }
      Expr signed = FunctionCall.of(ScalarFunction.MODULO, DataType.BIGINT, source, step);
      Expr positive = FunctionCall.of(ScalarFunction.ADD, DataType.BIGINT, signed, step);
      Expr remainder = FunctionCall.of(ScalarFunction.MODULO, DataType.BIGINT, positive, step);
      return FunctionCall.of(ScalarFunction.SUBTRACT, source.type(), source, remainder);
    }
  }

  /** Parses a transform as Iceberg's metadata spells it, such as {@code bucket[16]}. */
  static Optional<PartitionTransform> parse(String transform, int field, DataType type) {
    List<String> words = List.of(transform.split("[\\[\\]]", -1));
    return Optional.ofNullable(
        switch (words.getFirst()) {
          case "identity" -> type.isFloatingPoint() ? null : new Identity(field);
          case "year", "month", "day", "hour" -> new TimeUnitOf(field, transform);
          case "bucket" -> {
            int buckets = Integer.parseInt(words.get(1));
            yield IcebergBucketHash.supports(buckets) ? new Bucket(field, buckets) : null;
          }
          case "truncate" -> {
            int width = Integer.parseInt(words.get(1));
            yield canTruncate(type, width) ? new Truncate(field, width) : null;
          }
          default -> null;
        });
  }

  /**
   * Where the library's arithmetic wraps around, it and the format disagree about a row's
   * partition, so that some engine would miss the row in either.
   */
  private static boolean canTruncate(DataType type, int width) {
    return type.kind() != DataType.Kind.DECIMAL
        && !type.equals(DataType.BYTEA)
        && !(type.equals(DataType.INTEGER) && IcebergColumns.isTooWideForIntegers(width));
  }

  private static Expr cast(Expr value, DataType type) {
    return value.type().equals(type) ? value : FunctionCall.of(ScalarFunction.CAST, type, value);
  }
}
