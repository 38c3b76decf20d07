package io.stowage.storage.read;

import static io.stowage.storage.fixture.RandomRowGenerator.TYPES;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.expression.CompiledFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.DataFile;
import io.stowage.model.type.DataType;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class FilteredScanTest {
  private static final List<ScalarFunction> COMPARISONS =
      List.of(
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS,
          ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.GREATER,
          ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.NOT_DISTINCT);
  private static final List<DataType> NUMBERS = List.of(DataType.BIGINT);
  private static final Column NUMBER = FileStoreFixture.columns(NUMBERS).getFirst();
  private static final Batch RISING =
      Batch.of(300_000, LongVector.of(LongStream.range(0, 300_000).toArray()));

  /** Rows are told apart by a number, so that only that column need be compared. */
  @Property(tries = 25, shrinking = ShrinkingMode.OFF)
  void skippingNeverChangesTheAnswer(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int rows = 1 + random.nextInt(25_000);
    List<DataType> types = Stream.concat(NUMBERS.stream(), TYPES.stream()).toList();
    Batch all = RISING.slice(0, rows).beside(RandomRowGenerator.batch(random, TYPES, rows));
    List<Column> columns = FileStoreFixture.columns(types);
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = store.write(types, List.of(all));
      for (int i = 0; i < 120; i++) {
        Expr filter = condition(random, columns, all, 2);
        int[] passed = new int[rows];
        int count = CompiledFilter.compile(filter, columns).select(all, passed);
        try (DataFileScanner scan =
            store.scan(FileStoreFixture.spec(FileStoreFixture.shape(types), filter), file)) {
          assertThat(
                  Arrays.mismatch(
                      numbers(scan), Arrays.stream(passed, 0, count).asLongStream().toArray()))
              .as("%s", filter)
              .isNegative();
        }
      }
    }
  }

  @Test
  void aRangeMayEndBetweenTheValuesOrBeyondThem() throws IOException {
    try (FileStoreFixture store = new FileStoreFixture()) {
      for (long step : List.of(10L, 1L << 61)) {
        long[] values = LongStream.range(0, 700).map(i -> (i % 7 - 3) * step).toArray();
        DataFile file =
            store.write(NUMBERS, List.of(Batch.of(values.length, LongVector.of(values))));
        List<Long> ends =
            List.of(Long.MIN_VALUE, -3 * step, -step - 1, 0L, 1L, 2L, 3 * step, Long.MAX_VALUE);
        for (long after : ends) {
          for (long last : ends) {
            Expr filter =
                FunctionCall.predicate(
                    ScalarFunction.AND,
                    FunctionCall.predicate(ScalarFunction.GREATER, NUMBER, Literal.bigint(after)),
                    FunctionCall.predicate(
                        ScalarFunction.LESS_OR_EQUAL, NUMBER, Literal.bigint(last)));
            try (DataFileScanner scan =
                store.scan(FileStoreFixture.spec(FileStoreFixture.shape(NUMBERS), filter), file)) {
              assertThat(numbers(scan))
                  .as("%s", filter)
                  .isEqualTo(LongStream.of(values).filter(v -> v > after && v <= last).toArray());
            }
          }
        }
      }
    }
  }

  @Test
  void aLookUpScansOnePage() throws IOException {
    try (FileStoreFixture store = new FileStoreFixture()) {
      Expr filter = FunctionCall.predicate(ScalarFunction.EQUAL, NUMBER, Literal.bigint(200_000));
      DataFile file = store.write(NUMBERS, List.of(RISING));
      try (DataFileScanner scan =
          store.scan(FileStoreFixture.spec(FileStoreFixture.shape(NUMBERS), filter), file)) {
        assertThat(numbers(scan)).containsExactly(200_000);
        assertThat(scan.scannedRows()).isEqualTo(Batch.TARGET_ROWS);
      }
    }
  }

  @Test
  void aScanThatStopsEarlyHasReadOnePage() throws IOException {
    try (FileStoreFixture store = new FileStoreFixture();
        DataFileScanner scan =
            store.scan(
                FileStoreFixture.spec(FileStoreFixture.shape(NUMBERS), Literal.TRUE),
                store.write(NUMBERS, List.of(RISING)))) {
      scan.next();
      assertThat(scan.scannedRows()).isEqualTo(Batch.TARGET_ROWS);
    }
  }

  @Test
  void aScanOfNoColumnsCountsRows() throws IOException {
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = store.write(NUMBERS, List.of(RISING));
      for (Literal filter : List.of(Literal.TRUE, Literal.FALSE)) {
        try (DataFileScanner scan =
            store.scan(
                new PreparedScan(
                    FileStoreFixture.shape(NUMBERS), new Scan("t", List.of(), List.of(), filter)),
                file)) {
          assertThat(FileStoreFixture.drain(scan::next, List.of()).size())
              .isEqualTo(filter.equals(Literal.TRUE) ? RISING.rows() : 0);
        }
      }
    }
  }

  private static long[] numbers(DataFileScanner scan) {
    LongStream.Builder numbers = LongStream.builder();
    for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
      Arrays.stream(((LongVector) batch.column(0)).values(), 0, batch.rows()).forEach(numbers);
    }
    return numbers.build().toArray();
  }

  private static Expr condition(Random random, List<Column> columns, Batch all, int depth) {
    Column column = columns.get(random.nextInt(columns.size()));
    Supplier<Expr> literal =
        () ->
            new Literal(
                all.column(column.id()).value(random.nextInt(all.rows()), column.type()),
                column.type());
    Supplier<Expr> inner = () -> condition(random, columns, all, depth - 1);
    ScalarFunction comparison = COMPARISONS.get(random.nextInt(COMPARISONS.size()));
    return switch (random.nextInt(depth == 0 ? 7 : 11)) {
      case 0, 1 -> FunctionCall.predicate(comparison, column, literal.get());
      case 2 -> FunctionCall.predicate(comparison, literal.get(), column);
      case 3 ->
          FunctionCall.predicate(
              random.nextBoolean() ? ScalarFunction.IS_NULL : ScalarFunction.IS_NOT_NULL, column);
      case 4 -> FunctionCall.predicate(ScalarFunction.IN, column, literal.get(), literal.get());
      case 5 -> columns.get(1);
      case 6 -> FunctionCall.predicate(comparison, columns.get(2), columns.get(3));
      case 7, 8 -> FunctionCall.predicate(ScalarFunction.NOT, inner.get());
      case 9 -> FunctionCall.predicate(ScalarFunction.AND, inner.get(), inner.get());
      default -> FunctionCall.predicate(ScalarFunction.OR, inner.get(), inner.get());
    };
  }
}
