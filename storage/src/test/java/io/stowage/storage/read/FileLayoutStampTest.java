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
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
