package io.stowage.storage.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.table.DataFile;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.write.PortableParquetWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** NUMERICs that are not Parquet's DECIMALs. */
class NumericColumnsTest {
  private static final DataType PLAIN = NumericType.PLAIN;

  @Property(tries = 100, shrinking = ShrinkingMode.OFF)
  void everyValueKeepsItsScaleAndPassesItsFilter(@ForAll long seed) throws IOException {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = List.of(PLAIN, PLAIN, NumericType.of(200, 130));
    List<List<Value>> rows = new ArrayList<>();
    List<Batch> batches = new ArrayList<>();
    for (int b = 0; b < 3; b++) {
      List<List<Value>> some = samples.rows(types, samples.pick(List.of(1, 9, 300, 2100)));
      rows.addAll(some);
      batches.add(samples.batch(types, some));
    }
    Value bound = Value.canonical(samples.pick(rows).getFirst());
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = store.write(types, batches);
      assertThat(store.read(FileStoreFixture.shape(types), file)).isEqualTo(rows);

      Expr filter =
          FunctionCall.predicate(
              ScalarFunction.LESS_OR_EQUAL, new Column(0, "f0", PLAIN), new Literal(bound, PLAIN));
      try (DataFileScanner scan =
          store.scan(FileStoreFixture.spec(FileStoreFixture.shape(types), filter), file)) {
        assertThat(FileStoreFixture.drain(scan::next, types))
            .isEqualTo(
                rows.stream()
                    .filter(row -> !bound.equals(Value.NULL))
                    .filter(row -> Value.compare(row.getFirst(), bound) <= 0)
                    .toList());
      }
    }
  }

  @Test
  void aColumnOfOneScaleTakesTheBytesOfADeclaredOne() throws IOException {
    Random random = new Random(1);
    Vector prices = NumericVector.of(LongVector.generate(50_000, _ -> random.nextInt(1 << 24)), 2);
    List<Batch> rows = List.of(Batch.of(prices.size(), prices));
    try (FileStoreFixture one = new FileStoreFixture();
        FileStoreFixture other = new FileStoreFixture()) {
      assertThat(one.write(List.of(PLAIN), rows).size())
          .isLessThanOrEqualTo(other.write(List.of(DataType.decimal(12, 2)), rows).size());
    }
  }

  @Test
  void aFileForOthersNeverRounds() {
    List<ExternalColumn> columns = List.of(new ExternalColumn("share", DataType.decimal(38, 2)));
    new PortableParquetWriter(columns, _ -> {}).write(Batch.of(2, numbers("1", "1.5000")));
    for (String refused : List.of("1.125", "NaN", "1" + "0".repeat(36))) {
      assertThatThrownBy(
              () ->
                  new PortableParquetWriter(columns, _ -> {}).write(Batch.of(1, numbers(refused))))
          .isInstanceOfSatisfying(
              StowageException.class,
              e -> assertThat(e.state()).isEqualTo(SqlState.NUMERIC_VALUE_OUT_OF_RANGE))
          .hasMessageContaining("CAST(\"share\" AS ");
    }
  }

  private static Vector numbers(String... texts) {
    return Vector.of(PLAIN, Stream.of(texts).map(NumericVector::parseException).toList());
  }
}
