package io.stowage.storage.write;

import static io.stowage.storage.fixture.FileStoreFixture.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.DataFile;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.external.ExternalParquetReader;
import io.stowage.storage.external.ExternalRowReader;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.read.DataFileScanner;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NarrowColumnsTest {
  private static final List<DataType> TYPES = List.of(DataType.TIMESTAMP, DataType.decimal(38, 2));
  private static final Stage.FieldsAndLayout SHAPE = FileStoreFixture.shape(TYPES);
  private static final BigInteger LIMIT = BigInteger.TEN.pow(18);

  private final FileStoreFixture store = new FileStoreFixture(true);

  @AfterEach
  void deleteFiles() throws IOException {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 300, 20_000})
  void ourReaderAndOthersGetTheSameValuesBack(int count) {
    List<List<Value>> rows = narrowRows(count);
    DataFile file = store.write(TYPES, List.of(Batch.ofRows(TYPES, rows)));
    assertSameRows(store.read(SHAPE, file), rows);
    try (ExternalRowReader other = ExternalParquetReader.open(store.synced(file))) {
      assertThat(other.fields().getLast().type()).isEqualTo(DataType.decimal(18, 2));
      assertSameRows(FileStoreFixture.drain(other::next, TYPES), rows);
    }
  }

  @Test
  void theyAreSmallerAndNotUsedBeforeTheClusterIsUpgraded() throws IOException {
    List<Batch> rows = List.of(Batch.ofRows(TYPES, narrowRows(20_000)));
    try (FileStoreFixture old = new FileStoreFixture(false)) {
      assertThat(store.write(TYPES, rows).size()).isLessThan(old.write(TYPES, rows).size() * 4 / 5);
    }
  }

  @Test
  void statisticsMisleadNeitherOurScanNorDuckDb() throws SQLException {
    List<List<Value>> rows =
        List.of(row(86_400_000_000L, BigInteger.ONE), row(86_400_001_000L, BigInteger.TEN));
    DataFile file = store.write(TYPES, List.of(Batch.ofRows(TYPES, rows)));
    Expr later =
        FunctionCall.predicate(
            ScalarFunction.GREATER,
            FileStoreFixture.columns(TYPES).getFirst(),
            new Literal(new Value.Whole(86_400_000_999L), DataType.TIMESTAMP));
    try (DataFileScanner scan = store.scan(FileStoreFixture.spec(SHAPE, later), file)) {
      assertThat(FileStoreFixture.drain(scan::next, TYPES)).containsExactly(rows.getLast());
    }
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement();
        ResultSet found =
            statement.executeQuery(
                "FROM '%s' t(a, b) WHERE a = '1970-01-02 00:00:00.001' AND b = 0.10"
                    .formatted(store.synced(file)))) {
      assertThat(found.next()).isTrue();
    }
  }

  @Test
  void aValueThatDoesNotFitInTheFirstBatchWidensOnlyItsColumn() {
    List<List<Value>> rows =
        List.of(row(1000, LIMIT.subtract(BigInteger.ONE)), row(-1, BigInteger.ONE));
    DataFile file = store.write(TYPES, List.of(Batch.ofRows(TYPES, rows)));
    assertSameRows(store.read(SHAPE, file), rows);
    try (ExternalRowReader other = ExternalParquetReader.open(store.synced(file))) {
      assertThat(other.fields().getLast().type()).isEqualTo(DataType.decimal(18, 2));
    }
  }

  @Test
  void laterValuesThatDoNotFitStartOneMoreFile() {
    for (List<Value> misfit :
        List.of(
            row(1, BigInteger.ONE), row(0, LIMIT), row(0, LIMIT.negate()), row(0, LIMIT.pow(2)))) {
      List<List<List<Value>>> batches =
          List.of(narrowRows(100), List.of(misfit), narrowRows(10), List.of(row(7, LIMIT)));
      List<WrittenFile> files =
          store
              .writeAll(
                  SHAPE,
                  List.of(FileStoreFixture.destination(RoutingInterval.ALL, 0)),
                  batches.stream().map(rows -> Batch.ofRows(TYPES, rows)).toList())
              .files();
      assertThat(files).hasSize(2);
      assertSameRows(
          files.stream().flatMap(file -> store.read(SHAPE, file.file()).stream()).toList(),
          batches.stream().flatMap(List::stream).toList());
    }
  }

  /** Whole seconds on both sides of 1970, small amounts of both signs, and some NULLs. */
  private static List<List<Value>> narrowRows(int count) {
    Random random = new Random(count);
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                i % 11 == 3
                    ? List.of(Value.NULL, Value.NULL)
                    : row(
                        random.nextLong(-1_000_000, 1_000_000) * 1_000_000,
                        BigInteger.valueOf(random.nextLong(-100_000, 100_000))))
        .toList();
  }

  private static List<Value> row(long micros, BigInteger cents) {
    return List.of(new Value.Whole(micros), new Value.Exact(new BigDecimal(cents, 2)));
  }
}
