package io.stowage.storage.read;

import static io.stowage.storage.fixture.RandomRowGenerator.TYPES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Literal;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.DataFile;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import io.stowage.storage.store.DamagedFileException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CorruptFileDetectionTest {
  private static final Stage.FieldsAndLayout SHAPE = FileStoreFixture.shape(TYPES);

  private final FileStoreFixture store = new FileStoreFixture();
  private final Batch rows = RandomRowGenerator.batch(new Random(5), TYPES, 150);
  private final DataFile file = store.write(TYPES, List.of(rows));
  private final Path path = store.synced(file);

  @AfterEach
  void deleteStore() throws IOException {
    store.close();
  }

  @Test
  void everyFlippedBitIsAnError() throws IOException {
    byte[] intact = Files.readAllBytes(path);
    PreparedScan everything = FileStoreFixture.spec(SHAPE, Literal.TRUE);
    try (RandomAccessFile raw = new RandomAccessFile(path.toFile(), "rw")) {
      for (int at = 0; at < intact.length; at++) {
        for (int bit = 0; bit < Byte.SIZE; bit++) {
          raw.seek(at);
          raw.write(intact[at] ^ (1 << bit));
          try (DataFileScanner scan = store.scan(everything, file)) {
            long batches = Stream.generate(scan::next).takeWhile(Objects::nonNull).count();
            throw new AssertionError(
                "%d batches were read despite bit %d of byte %d".formatted(batches, bit, at));
          } catch (DamagedFileException e) {
            assertThat(e.file()).isEqualTo(file.id());
          }
        }
        assertThatThrownBy(() -> store.store().verify(file))
            .isInstanceOf(DamagedFileException.class);
        raw.seek(at);
        raw.write(intact[at]);
      }
    }
    FileStoreFixture.assertSameRows(store.read(SHAPE, file), rows.toRows(TYPES));
  }

  @Test
  void everyTruncationIsAnErrorEvenIfTheCatalogAgrees() throws IOException {
    try (RandomAccessFile raw = new RandomAccessFile(path.toFile(), "rw")) {
      for (long size = file.size() - 1; size >= 0; size--) {
        raw.setLength(size);
        assertDamaged(file);
        assertDamaged(
            new DataFile(
                file.id(), file.interval(), 0, file.rows(), size, file.checksum(), List.of()));
      }
    }
  }

  @Test
  void aMissingFileIsNotAnEmptyOne() {
    store.store().delete(file.id());
    assertDamaged(file);
  }

  @Test
  void aFileWithAnotherFilesBytesIsDetected() throws IOException {
    DataFile twin = store.write(TYPES, List.of(rows));
    assertThat(twin.size()).isEqualTo(file.size());
    Files.copy(store.synced(twin), path, StandardCopyOption.REPLACE_EXISTING);
    assertDamaged(file);
  }

  private void assertDamaged(DataFile damaged) {
    assertThatThrownBy(() -> store.read(SHAPE, damaged))
        .isInstanceOf(DamagedFileException.class)
        .hasMessageContaining(damaged.id().toString());
  }
}
