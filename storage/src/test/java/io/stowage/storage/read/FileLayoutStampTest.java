package io.stowage.storage.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldIdentity;
import io.stowage.model.table.FileId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class FileLayoutStampTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final SortField FIRST = new SortField(0, SortDirection.ASC);
  private static final SortField SECOND = new SortField(1, SortDirection.ASC);

  private final FileStoreFixture store = new FileStoreFixture();
  private final DataFile file =
      store
          .writeAll(
              hashed(0, 1, FIRST, SECOND),
              List.of(FileStoreFixture.destination(RoutingInterval.ALL, 0)),
              List.of(Batch.of(2, LongVector.of(1, 2), LongVector.of(4, 3))))
          .files()
          .getFirst()
          .file();

  @AfterEach
  void deleteStore() throws IOException {
    store.close();
  }

  @Test
  void aFileStaysValidAfterASplitAndForAWeakerLayout() {
    assertThat(store.read(hashed(0, 2, FIRST, SECOND), file)).hasSize(2);
    assertThat(store.read(hashed(0, 1, FIRST), file)).hasSize(2);
    assertThat(store.read(FileStoreFixture.shape(TYPES), file)).hasSize(2);
  }

  @Test
  void refusesAnotherKeyOrderOrType() {
    assertRefused(hashed(1, 1, FIRST, SECOND), file);
    assertRefused(hashed(0, 1, SECOND), file);
    assertRefused(hashed(0, 1, new SortField(0, SortDirection.DESC)), file);
    assertRefused(FileStoreFixture.shape(List.of(DataType.BIGINT, DataType.TIMESTAMP)), file);
  }

  @Test
  void refusesAnotherIntervalOrRowCount() {
    RoutingInterval half = Scheme.hash(List.of(DataType.BIGINT), 2).interval(0);
    assertRefused(
        hashed(0, 2), new DataFile(file.id(), half, 0, 2, file.size(), file.checksum(), List.of()));
    assertRefused(
        hashed(0, 1),
        new DataFile(
            file.id(), RoutingInterval.ALL, 0, 3, file.size(), file.checksum(), List.of()));
  }

  @Test
  void idsThatEqualThePositionsAreAsGoodAsNone() {
    assertThat(store.read(FileStoreFixture.shape(TYPES), fileWithIds(0, 1)))
        .containsExactly(List.of(new Value.Whole(1), new Value.Whole(4)));
    DataFile swapped = fileWithIds(1, 0);
    assertThatThrownBy(() -> store.read(FileStoreFixture.shape(TYPES), swapped))
        .hasMessageContaining("with ids [1, 0]");
  }

  @Test
  void aFileIsRecognizedOnlyUnderTheNameThatItWasWrittenWith() throws IOException {
    FileId other = new FileId(999_999, 0, 0);
    Path stray = Files.copy(store.synced(file), store.store().pathOf(other));
    assertThat(StoredFileRecognizer.recognizes(store.store(), file.id())).isTrue();
    assertThat(StoredFileRecognizer.recognizes(store.store(), other)).isFalse();
    for (String text : List.of("", "PAR1 of another program PAR1")) {
      Files.writeString(stray, text);
      assertThat(StoredFileRecognizer.recognizes(store.store(), other)).isFalse();
    }
    for (RoaringBitmap vector :
        List.of(RoaringBitmap.bitmapOf(3), RoaringBitmap.bitmapOfRange(0, 200_000))) {
      try (var out = new DataOutputStream(Files.newOutputStream(stray))) {
        vector.serialize(out);
      }
      assertThat(StoredFileRecognizer.recognizes(store.store(), other)).isTrue();
    }
  }

  private DataFile fileWithIds(int first, int second) {
    List<Field> fields =
        IntStream.of(first, second)
            .mapToObj(
                id ->
                    new Field("c" + id, DataType.BIGINT)
                        .withIdentity(Optional.of(FieldIdentity.original(id))))
            .toList();
    return store
        .writeAll(
            new Stage.FieldsAndLayout(fields, FileStoreFixture.PLAIN),
            List.of(FileStoreFixture.destination(RoutingInterval.ALL, 0)),
            List.of(Batch.of(1, LongVector.of(1), LongVector.of(4))))
        .files()
        .getFirst()
        .file();
  }

  /** The file is intact, so calling it damaged would have repair throw good copies away. */
  private void assertRefused(Stage.FieldsAndLayout shape, DataFile claimed) {
    assertThatThrownBy(() -> store.read(shape, claimed))
        .isExactlyInstanceOf(StowageException.class)
        .hasMessageContaining(file.id().toString());
  }

  private static Stage.FieldsAndLayout hashed(int key, int partitions, SortField... order) {
    Scheme scheme = Scheme.hash(List.of(DataType.BIGINT), partitions);
    return new Stage.FieldsAndLayout(
        RandomRowGenerator.fields(TYPES),
        new Layout(
            new TablePartitioning.Partitioned(scheme, List.of(key), scheme), List.of(order)));
  }
}
