package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random values that favour the edges, in vectors of every physical shape. */
public final class RandomVectors {
  public static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.DOUBLE,
          DataType.decimal(12, 2),
          DataType.decimal(38, 4),
          DataType.TEXT,
          DataType.DATE,
          DataType.TIMESTAMP);

  private static final List<Double> DOUBLES =
      List.of(
          0.0,
          -0.0,
          0.5,
          -2.5,
          1e300,
          Double.MIN_VALUE,
          Double.NaN,
          Double.longBitsToDouble(-1),
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY);
  private static final List<String> PIECES =
      List.of("a", "a", "b", "ab", "B", " ", "é", "\uFFFD", "😀", "%", "_", "7", "shipment");

  private final Random random;
  private final Random forms;

  public RandomVectors(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    forms = new Random(new SplittableRandom(~seed).nextLong());
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  public <T> T pick(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  public List<DataType> types(int most) {
    return Stream.generate(() -> below(6) == 0 ? NumericType.PLAIN : pick(TYPES))
        .limit(1L + below(most))
        .toList();
  }

  public List<SortDirection> directions(int count) {
    return Stream.generate(() -> new SortDirection(random.nextBoolean(), random.nextBoolean()))
        .limit(count)
        .toList();
  }

  /** A value that is not NULL, of at most about so many bits. */
  public Value value(DataType type, int bits) {
    return switch (type.kind()) {
      case BOOLEAN -> Value.of(random.nextBoolean());
      case SMALLINT, INTEGER, BIGINT -> whole(Math.min(bits, Byte.SIZE * type.width() - 1));
      case DATE -> whole(Math.min(bits, 19));
      case REAL, UUID, BYTEA, TIME, INTERVAL, JSON, JSONB, ARRAY ->
          throw new IllegalArgumentException("no random values of " + type);
      case TIMESTAMP, TIMESTAMPTZ -> whole(Math.min(bits + 30, 55));
      case DOUBLE ->
          new Value.Real(
              bits > 32 && below(3) == 0
                  ? pick(DOUBLES)
                  : signed(Math.min(bits, 70)).doubleValue() / 8);
      case DECIMAL -> {
        if (type.equals(NumericType.PLAIN)) {
          yield new Value.Exact(new BigDecimal(signed(bits), 2));
        }
        BigInteger unscaled = signed(bits).remainder(BigInteger.TEN.pow(type.precision()));
        yield new Value.Exact(new BigDecimal(unscaled, type.scale()));
      }
      case TEXT, BYTES ->
          new Value.Text(
              Stream.generate(() -> pick(PIECES))
                  .limit(below(Math.min(bits, 6) + 1))
                  .collect(Collectors.joining()));
    };
  }

  /** A column that may be small, repetitive or partly NULL throughout. */
  public List<Value> values(DataType type, int count) {
    int bits = pick(List.of(2, 6, 14, 31, 63, 64, 127));
    int nullPercent = pick(List.of(0, 0, 0, 10, 50, 100));
    List<Value> few = Stream.generate(() -> value(type, bits)).limit(1L + below(5)).toList();
    Supplier<Value> present = below(3) == 0 ? () -> pick(few) : () -> value(type, bits);
    return Stream.generate(() -> below(100) < nullPercent ? Value.NULL : present.get())
        .map(type.equals(NumericType.PLAIN) ? RandomNumerics.variation(random) : value -> value)
        .limit(count)
        .toList();
  }

  public List<List<Value>> rows(List<DataType> types, int count) {
    List<List<Value>> columns = types.stream().map(type -> values(type, count)).toList();
    return IntStream.range(0, count)
        .mapToObj(row -> columns.stream().map(column -> column.get(row)).toList())
        .toList();
  }

  public Batch batch(List<DataType> types, List<List<Value>> rows) {
    return Batch.of(
        rows.size(),
        IntStream.range(0, types.size())
            .mapToObj(c -> vector(types.get(c), rows.stream().map(row -> row.get(c)).toList()))
            .toList());
  }

  /** Plain, cut from a longer vector, or gathered from a dictionary; with junk under the NULLs. */
  public Vector vector(DataType type, List<Value> values) {
    Value junk = value(type, 127);
    List<Value> filled = values.stream().map(v -> v.equals(Value.NULL) ? junk : v).toList();
    Vector vector =
        switch (below(3)) {
          case 0 -> Vector.of(type, filled);
          case 1 ->
              Vector.of(type, Stream.concat(Stream.of(junk), filled.stream()).toList())
                  .slice(1, 1 + values.size());
          default -> {
            List<Value> entries =
                Stream.concat(Stream.of(junk, junk), filled.stream().distinct()).toList();
            int[] codes = filled.stream().mapToInt(entries::lastIndexOf).toArray();
            yield Vector.of(type, entries).gather(codes, codes.length);
          }
        };
    boolean[] nulls = new boolean[values.size()];
    IntStream.range(0, nulls.length).forEach(i -> nulls[i] = values.get(i).equals(Value.NULL));
    Vector flagged = vector.withNulls(below(4) == 0 ? nulls : NullMasks.ifAny(nulls, nulls.length));
    return flagged instanceof TextVector
        ? flagged
        : VectorForms.vary(flagged, forms, VectorArena.HEAP);
  }

  private Value whole(int bits) {
    return new Value.Whole(signed(bits).longValueExact());
  }

  private BigInteger signed(int bits) {
    BigInteger magnitude =
        below(8) == 0
            ? BigInteger.ONE.shiftLeft(bits).subtract(BigInteger.ONE)
            : new BigInteger(below(bits + 1), random);
    return random.nextBoolean() ? magnitude : magnitude.not();
  }
}
