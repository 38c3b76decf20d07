package io.stowage.storage.read;

import static io.stowage.storage.fixture.FileStoreFixture.assertSameRows;
import static io.stowage.storage.fixture.RandomRowGenerator.TYPES;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.expr.Literal;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.table.DataFile;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class DataFileRoundTripTest {
  @Property(tries = 300, shrinking = ShrinkingMode.OFF)
  void smallFilesKeepTheirRows(@ForAll long seed, @ForAll @IntRange(min = 1, max = 700) int rows)
      throws IOException {
    assertRoundTrip(new Random(seed), rows);
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void filesOfManyPagesKeepTheirRows(@ForAll long seed) throws IOException {
    assertRoundTrip(new Random(seed), 30_000);
  }

  @Test
  void sharesCoverThePagesOnceAndInOrder() throws IOException {
    List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT);
    Batch all = RandomRowGenerator.batch(new Random(1), types, 400_000);
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = store.write(types, List.of(all));
      DataFileScanFactory reader = new DataFileScanFactory(store.store());
      List<List<Value>> rows = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        try (DataFileScanner scan =
            reader.open(
                FileStoreFixture.spec(FileStoreFixture.shape(types), Literal.TRUE),
                file,
                new TaskInput.Portion(index, 3))) {
          rows.addAll(FileStoreFixture.drain(scan::next, types));
          assertThat(scan.scannedRows()).isPositive();
        }
      }
      assertSameRows(rows, all.toRows(types));
    }
  }

  @Test
  void hugeTextsGetPagesOfTheirOwn() throws IOException {
    List<DataType> types = List.of(DataType.TEXT);
    List<List<Value>> rows =
        IntStream.range(0, 12)
            .mapToObj(i -> List.<Value>of(new Value.Text(("é" + i).repeat(i % 3 * 700_000))))
            .toList();
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = store.write(types, List.of(Batch.ofRows(types, rows)));
      assertThat(store.read(FileStoreFixture.shape(types), file).equals(rows)).isTrue();
      try (DataFileScanner scan =
          store.scan(FileStoreFixture.spec(FileStoreFixture.shape(types), Literal.TRUE), file)) {
        assertThat(Objects.requireNonNull(scan.next()).retainedBytes()).isLessThan(3 << 20);
      }
    }
  }

  @Test
  void aScanCountsTheIndexThatItKeepsAlive() throws IOException {
    List<DataType> types = Collections.nCopies(20, DataType.TEXT);
    List<Value> row = Collections.nCopies(types.size(), new Value.Text("a"));
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = store.write(types, List.of(Batch.ofRows(types, List.of(row))));
      try (DataFileScanner scan =
          store.scan(FileStoreFixture.spec(FileStoreFixture.shape(types), Literal.TRUE), file)) {
        // So small a file is buffered whole. The bounds of a column take over 100 bytes.
        assertThat(scan.retainedBytes()).isGreaterThan(file.size() + 100L * types.size());
      }
    }
  }

  @Test
  void aDictionaryStaysCodesUntilItFillsUp() throws IOException {
    List<DataType> types = List.of(DataType.TEXT);
    List<List<Value>> rows =
        IntStream.range(0, 60_000)
            .mapToObj(i -> List.<Value>of(new Value.Text("depot " + (i < 10_000 ? i % 7 : i))))
            .toList();
    try (FileStoreFixture store = new FileStoreFixture()) {
      DataFile file = store.write(types, List.of(Batch.ofRows(types, rows)));
      List<TextVector> pages = new ArrayList<>();
      try (DataFileScanner scan =
          store.scan(FileStoreFixture.spec(FileStoreFixture.shape(types), Literal.TRUE), file)) {
        for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
          pages.add((TextVector) batch.column(0));
        }
      }
      assertThat(pages.get(1).entries()).isSameAs(pages.get(0).entries());
      assertThat(pages.getLast().codes()).isNull();
      assertSameRows(store.read(FileStoreFixture.shape(types), file), rows);
    }
  }

  private static void assertRoundTrip(Random random, int rows) throws IOException {
    Batch all = RandomRowGenerator.batch(random, TYPES, rows);
    CodingLevel level = CodingLevel.ALL.get(random.nextInt(CodingLevel.ALL.size()));
    try (FileStoreFixture store = new FileStoreFixture(level)) {
      DataFile file = store.write(TYPES, RandomRowGenerator.cut(random, all));
      store.store().verify(file);
      assertSameRows(store.read(FileStoreFixture.shape(TYPES), file), all.toRows(TYPES));
    }
  }
}
