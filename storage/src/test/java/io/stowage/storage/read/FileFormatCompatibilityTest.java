package io.stowage.storage.read;

import static io.stowage.storage.fixture.FileStoreFixture.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import io.stowage.storage.fixture.RecordedRows;
import io.stowage.storage.store.DamagedFileException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Reads recorded files: Parquet as cluster version 1 wrote it, with the narrow columns of version
 * 3, and with every kind of page that the last writer of Parquet had; and a file of version 6 for
 * each level. They were made with {@code -Drecord}, and must never be made again: see
 * docs/upgrades.md.
 */
class FileFormatCompatibilityTest {
  private static final Path FOLDER = Path.of("src/test/resources/version-1");
  private static final Path NARROW_FOLDER = Path.of("src/test/resources/version-3");
  private static final Path LAST_PARQUET_FOLDER = Path.of("src/test/resources/last-parquet");
  private static final Stage.FieldsAndLayout RECORDED_SHAPE =
      FileStoreFixture.shape(RecordedRows.TYPES);
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.INTEGER,
          DataType.DOUBLE,
          DataType.decimal(38, 2),
          DataType.TEXT,
          DataType.TEXT,
          DataType.DATE,
          DataType.TIMESTAMP);
  private static final List<List<Value>> ROWS =
      IntStream.range(0, 300).mapToObj(FileFormatCompatibilityTest::row).toList();
  private static final List<List<Value>> NARROW_ROWS =
      IntStream.range(0, 300).mapToObj(FileFormatCompatibilityTest::narrowRow).toList();
  private static final Path IDS_FOLDER = Path.of("src/test/resources/version-6/ids");
  private static final List<DataType> ID_TYPES =
      List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT);
  private static final List<List<Value>> ID_ROWS =
      IntStream.range(0, 700).mapToObj(FileFormatCompatibilityTest::idRow).toList();
  private static final Scheme SCHEME = Scheme.hash(List.of(DataType.BIGINT), 1);
  private static final Stage.FieldsAndLayout SHAPE =
      new Stage.FieldsAndLayout(
          RandomRowGenerator.fields(TYPES),
          new Layout(
              new TablePartitioning.Partitioned(SCHEME, List.of(0), SCHEME),
              List.of(new SortField(0, SortDirection.DESC))));

  @BeforeAll
  static void recordIfAsked() throws IOException {
    if (System.getProperty("record") == null) {
      return;
    }
    for (CodingLevel level : CodingLevel.values()) {
      if (!Files.exists(folderOf(level))) {
        recordFile(
            folderOf(level), level, RecordedRows.TYPES, RecordedRows.first(RecordedRows.COUNT));
      }
    }
    if (!Files.exists(IDS_FOLDER)) {
      recordFile(IDS_FOLDER, CodingLevel.STANDARD, ID_TYPES, ID_ROWS);
    }
  }

  private static Path folderOf(CodingLevel level) {
    return Path.of("src/test/resources/version-6", level.name());
  }

  private static void recordFile(
      Path folder, CodingLevel level, List<DataType> types, List<List<Value>> rows)
      throws IOException {
    try (FileStoreFixture store = new FileStoreFixture(level)) {
      DataFile file = store.write(types, List.of(Batch.ofRows(types, rows)));
      Files.copy(store.synced(file), Files.createDirectories(folder).resolve("7-0-0.parquet"));
      Files.writeString(folder.resolve("checksum"), Integer.toString(file.checksum()));
    }
  }

  @Test
  void aTablesFileKeepsItsNameItsStampAndItsRows() throws IOException {
    checkRecordedFile(FOLDER, SHAPE, ROWS);
  }

  @Test
  void aFileWithNarrowColumnsKeepsItsRows() throws IOException {
    checkRecordedFile(NARROW_FOLDER, SHAPE, NARROW_ROWS);
  }

  @Test
  void everyKindOfParquetPageKeepsItsRows() throws IOException {
    checkRecordedFile(LAST_PARQUET_FOLDER, RECORDED_SHAPE, RecordedRows.first(RecordedRows.COUNT));
  }

  @Test
  void everyLevelKeepsItsRows() throws IOException {
    for (CodingLevel level : CodingLevel.values()) {
      checkRecordedFile(folderOf(level), RECORDED_SHAPE, RecordedRows.first(RecordedRows.COUNT));
    }
  }

  @Test
  void runsOfWideKeysFilledNullsAndPatternedTextKeepTheirRows() throws IOException {
    checkRecordedFile(IDS_FOLDER, FileStoreFixture.shape(ID_TYPES), ID_ROWS);
  }

  @Test
  void everyFlippedByteOfAParquetFileIsAnErrorOrHarmless() throws IOException {
    flipEachByte(FOLDER, ROWS);
    flipEachByte(NARROW_FOLDER, NARROW_ROWS);
  }

  /** Only what other readers need, the page headers and the first four bytes, is harmless. */
  private static void flipEachByte(Path folder, List<List<Value>> rows) throws IOException {
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = restore(folder, rows.size(), store);
      Path path = store.store().pathOf(file.id());
      byte[] intact = Files.readAllBytes(path);
      int harmless = 0;
      try (RandomAccessFile raw = new RandomAccessFile(path.toFile(), "rw")) {
        for (int at = 0; at < intact.length; at++) {
          raw.seek(at);
          raw.write(intact[at] ^ (1 << (at % 8)));
          try {
            assertSameRows(store.read(SHAPE, file), rows);
            harmless++;
          } catch (DamagedFileException e) {
            assertThat(e.file()).isEqualTo(file.id());
          }
          assertThatThrownBy(() -> store.store().verify(file))
              .isInstanceOf(DamagedFileException.class);
          raw.seek(at);
          raw.write(intact[at]);
        }
      }
      assertThat(harmless).isLessThan(intact.length / 5);
    }
  }

  @Test
  void everyTruncationOfAParquetFileIsAnErrorEvenIfTheCatalogAgrees() throws IOException {
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = restore(FOLDER, ROWS.size(), store);
      try (var raw = new RandomAccessFile(store.store().pathOf(file.id()).toFile(), "rw")) {
        for (long size = file.size() - 1; size >= 0; size--) {
          raw.setLength(size);
          assertDamaged(store, file, file.id(), size);
        }
      }
    }
  }

  @Test
  void aParquetFileUnderAnotherFilesNameIsDetected() throws IOException {
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = restore(FOLDER, ROWS.size(), store);
      var other = new FileId(7, 1, 0);
      Files.copy(store.store().pathOf(file.id()), store.store().pathOf(other));
      assertDamaged(store, file, other, file.size());
    }
  }

  private static void assertDamaged(FileStoreFixture store, DataFile like, FileId id, long size) {
    var file = new DataFile(id, like.interval(), 0, like.rows(), size, like.checksum(), List.of());
    assertThatThrownBy(() -> store.read(SHAPE, file))
        .isInstanceOf(DamagedFileException.class)
        .hasMessageContaining(id.toString());
  }

  private static DataFile restore(Path folder, int rows, FileStoreFixture store)
      throws IOException {
    Path recorded = folder.resolve("7-0-0.parquet");
    int checksum = Integer.parseInt(Files.readString(folder.resolve("checksum")));
    var id = new FileId(7, 0, 0);
    Files.copy(recorded, store.store().pathOf(id).resolveSibling(recorded.getFileName()));
    return new DataFile(
        id, RoutingInterval.ALL, 0, rows, Files.size(recorded), checksum, List.of());
  }

  private static void checkRecordedFile(
      Path folder, Stage.FieldsAndLayout shape, List<List<Value>> rows) throws IOException {
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = restore(folder, rows.size(), store);
      assertSameRows(store.read(shape, file), rows);
      // Only the last page has this row, as its statistics must still say.
      Value last = rows.getLast().getFirst();
      Expr isLast =
          FunctionCall.predicate(
              ScalarFunction.EQUAL,
              new Column(0, "f0", DataType.BIGINT),
              new Literal(last, DataType.BIGINT));
      try (DataFileScanner scan = store.scan(FileStoreFixture.spec(shape, isLast), file)) {
        assertSameRows(
            FileStoreFixture.drain(scan::next, shape.fields().stream().map(Field::type).toList()),
            rows.stream().filter(row -> row.getFirst().equals(last)).toList());
      }
    }
  }

  private static List<Value> row(int i) {
    return List.of(
        new Value.Whole(-i),
        new Value.Whole(i % 2),
        i % 7 == 0 ? Value.NULL : new Value.Whole(i % 5),
        new Value.Whole(Integer.reverse(i)),
        new Value.Real(i / 7.0),
        new Value.Exact(BigDecimal.valueOf(i).pow(12).setScale(2)),
        new Value.Text("port " + i % 3),
        new Value.Text("é" + i),
        new Value.Whole(19_000 + i / 50),
        new Value.Whole(1_700_000_000_000_000L + i * 1_000_003L));
  }

  private static List<Value> idRow(int i) {
    return List.of(
        new Value.Whole(i),
        i % 23 == 0 ? Value.NULL : new Value.Whole(KeyHash.combine(1, i / 4)),
        new Value.Text("%016x-%016X".formatted(KeyHash.combine(2, i), KeyHash.combine(3, i))));
  }

  private static List<Value> narrowRow(int i) {
    List<Value> row = new ArrayList<>(row(i));
    row.set(5, new Value.Exact(BigDecimal.valueOf(-i).pow(5).setScale(2)));
    row.set(9, new Value.Whole(1_700_000_000_000_000L + i * 1_003_000L));
    return row;
  }
}
