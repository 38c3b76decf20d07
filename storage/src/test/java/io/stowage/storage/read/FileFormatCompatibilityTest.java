package io.stowage.storage.read;

import static io.stowage.storage.fixture.FileStoreFixture.assertSameRows;

import io.stowage.columns.vector.Batch;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Reads a table's file as cluster version 1 wrote it, and a file with the narrow columns of version
 * 3. They were made with {@code -Drecord}, and must never be made again: see docs/upgrades.md.
 */
class FileFormatCompatibilityTest {
  private static final Path FOLDER = Path.of("src/test/resources/version-1");
  private static final Path NARROW_FOLDER = Path.of("src/test/resources/version-3");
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
    if (!Files.exists(FOLDER)) {
      recordFile(FOLDER, 1, ROWS);
    }
    if (!Files.exists(NARROW_FOLDER)) {
      recordFile(NARROW_FOLDER, 3, NARROW_ROWS);
    }
  }

  private static void recordFile(Path folder, int version, List<List<Value>> rows)
      throws IOException {
    try (FileStoreFixture store = new FileStoreFixture(version >= 3)) {
      var whole = List.of(FileStoreFixture.destination(RoutingInterval.ALL, 0));
      DataFile file =
          store
              .writeAll(SHAPE, whole, List.of(Batch.ofRows(TYPES, rows)))
              .files()
              .getFirst()
              .file();
      Files.copy(store.synced(file), Files.createDirectories(folder).resolve("7-0-0.parquet"));
      Files.writeString(folder.resolve("checksum"), Integer.toString(file.checksum()));
    }
  }

  @Test
  void aTablesFileKeepsItsNameItsStampAndItsRows() throws IOException {
    checkRecordedFile(FOLDER, ROWS);
  }

  @Test
  void aFileWithNarrowColumnsKeepsItsRows() throws IOException {
    checkRecordedFile(NARROW_FOLDER, NARROW_ROWS);
  }

  private static void checkRecordedFile(Path folder, List<List<Value>> rows) throws IOException {
    Path recorded = folder.resolve("7-0-0.parquet");
    int checksum = Integer.parseInt(Files.readString(folder.resolve("checksum")));
    var id = new FileId(7, 0, 0);
    var file =
        new DataFile(
            id, RoutingInterval.ALL, 0, rows.size(), Files.size(recorded), checksum, List.of());
    try (FileStoreFixture store = new FileStoreFixture()) {
      Files.copy(recorded, store.store().pathOf(id).resolveSibling(recorded.getFileName()));
      assertSameRows(store.read(SHAPE, file), rows);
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

  private static List<Value> narrowRow(int i) {
    List<Value> row = new ArrayList<>(row(i));
    row.set(5, new Value.Exact(BigDecimal.valueOf(-i).pow(5).setScale(2)));
    row.set(9, new Value.Whole(1_700_000_000_000_000L + i * 1_003_000L));
    return row;
  }
}
