package io.stowage.execution.sample;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.RandomNumerics;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Boxed rows with their columns: what tests feed to operators, and compute references over. */
public record TestRowSet(List<Column> columns, List<List<Value>> rows) {
  public static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.INTEGER,
          DataType.DOUBLE,
          DataType.TEXT,
          DataType.decimal(12, 2),
          DataType.decimal(38, 2),
          NumericType.PLAIN);

  private static final double[] ODD_REALS = {
    Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, -0.0, 0.0, Double.MIN_VALUE
  };
  private static final long[] ODD_WHOLES = {Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE - 1, -1};
  private static final String[] SYLLABLES = {"a", "b", "\0", "é", "😀", "harbour-", "0123456"};

  public static Column column(int id, DataType type) {
    return new Column(id, "c" + id, type);
  }

  /** Columns of these types, each with its own share of NULLs, extremes and repeats. */
  public static TestRowSet random(Random random, List<DataType> types, int rows) {
    List<Supplier<Value>> makers = types.stream().map(type -> values(random, type)).toList();
    return new TestRowSet(
        IntStream.range(0, types.size()).mapToObj(c -> column(c, types.get(c))).toList(),
        Stream.generate(() -> makers.stream().map(Supplier::get).toList()).limit(rows).toList());
  }

  public static TestRowSet random(Random random, int width, int rows) {
    return random(random, Stream.generate(() -> pick(random, TYPES)).limit(width).toList(), rows);
  }

  /** All that an operator returns. It is closed. */
  public static TestRowSet drain(BatchOperator operator) {
    try (operator) {
      List<List<Value>> rows = new ArrayList<>();
      for (Batch batch = operator.next(); batch != null; batch = operator.next()) {
        assertThat(batch.rows()).isPositive();
        rows.addAll(batch.toRows(operator.types()));
      }
      assertThat(operator.next()).isNull();
      return new TestRowSet(operator.columns(), rows);
    }
  }

  /** Likewise, and either lets the operator lend its batches, or reads them only after its end. */
  public static TestRowSet drain(Random random, BatchOperator operator) {
    if (random.nextBoolean()) {
      operator.allowReuse();
      return drain(operator);
    }
    try (operator) {
      List<Batch> kept = Stream.generate(operator::next).takeWhile(Objects::nonNull).toList();
      assertThat(kept).allMatch(batch -> batch.rows() > 0);
      return drain(BatchOperator.of(operator.columns(), kept));
    }
  }

  public static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public static List<SortKey> anyOrder(Random random, List<Column> columns) {
    return columns.stream()
        .map(c -> new SortKey(c, new SortDirection(random.nextBoolean(), random.nextBoolean())))
        .toList();
  }

  /** The rows in batches of random sizes and forms, which are lent if that is allowed. */
  public BatchOperator operator(Random random) {
    int largest = pick(random, List.of(3, 100, 900, 6000));

    List<Batch> batches = new ArrayList<>();
    for (int from = 0, to; from < rows.size(); from = to) {
      to = Math.min(rows.size(), from + 1 + random.nextInt(largest));
      batches.add(Batch.ofRows(ColumnPositions.types(columns), rows.subList(from, to)));
    }
    return TestOperatorStreams.lending(columns, batches);
  }

  public Value value(List<Value> row, Column column) {
    return row.get(columns.indexOf(column));
  }

  public Comparator<List<Value>> comparator(List<SortKey> order) {
    Comparator<List<Value>> all = (_, _) -> 0;
    for (SortKey key : order) {
      int position = columns.indexOf(key.column());
      all = all.thenComparing(row -> row.get(position), key.direction()::compare);
    }
    return all;
  }

  public TestRowSet sorted(List<SortKey> order) {
    return with(rows.stream().sorted(comparator(order)).toList());
  }

  public TestRowSet with(List<List<Value>> otherRows) {
    return new TestRowSet(columns, otherRows);
  }

  /** How often each row occurs. */
  public Map<List<Value>, Long> counts() {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static Supplier<Value> values(Random random, DataType type) {
    int nullPercent = pick(random, List.of(0, 0, 5, 60));
    int oddPercent = pick(random, List.of(0, 0, 10));
    int spread = pick(random, List.of(1, 3, 40, 1000, 1 << 30));
    UnaryOperator<Value> variation =
        type.equals(NumericType.PLAIN) ? RandomNumerics.variation(random) : value -> value;
    return () -> {
      if (random.nextInt(100) < nullPercent) {
        return Value.NULL;
      }
      boolean odd = random.nextInt(100) < oddPercent;
      int number = random.nextInt(spread) - spread / 2;
      return switch (type.kind()) {
        case BOOLEAN -> Value.of(number % 2 == 0);
        case BIGINT -> new Value.Whole(odd ? ODD_WHOLES[random.nextInt(4)] : number);
        case DOUBLE -> new Value.Real(odd ? ODD_REALS[random.nextInt(6)] : number / 10.0);
        case DECIMAL -> {
          int shift = odd && type.precision() > 30 ? 62 : 0;
          yield variation.apply(
              new Value.Exact(new BigDecimal(BigInteger.valueOf(number).shiftLeft(shift), 2)));
        }
        case TEXT -> new Value.Text(text(Math.abs(number), odd));
        default -> new Value.Whole(number);
      };
    };
  }

  private static String text(int number, boolean longPrefix) {
    StringBuilder text =
        new StringBuilder(longPrefix ? "the same forty bytes in front of the rest" : "");
    for (int rest = number; rest > 0; rest /= SYLLABLES.length) {
      text.append(SYLLABLES[rest % SYLLABLES.length]);
    }
    return text.toString();
  }
}
