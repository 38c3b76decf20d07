package io.stowage.storage.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.FieldSelection;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.type.DataType;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetSplitReaderTest {
  /** It relies on two settings of the library that are not part of its interface. */
  @Test
  void fetchesOnlyTheWantedColumnAndInSmallRequests(@TempDir Path folder) throws Exception {
    Path path =
        write(folder, "SELECT md5(i::text) AS a, md5((-i)::text) AS b FROM range(500000) g(i)");
    List<Integer> requests = new CopyOnWriteArrayList<>();
    long rows = 0;
    try (ObjectReader file = open(path);
        var reader =
            new ParquetSplitReader(
                new RecordingReader(file, requests),
                ExternalSplit.whole(new ExternalFile(file.object(), 0, Map.of(), true)),
                new ExternalSource(LocalFiles.LOCATION, ExternalFileFormat.PARQUET, List.of()),
                List.of(new ExternalColumn("b", DataType.TEXT)),
                _ -> FieldSelection.WHOLE,
                _ -> true)) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        assertThat(reader.position()).isEqualTo(rows);
        rows += batch.rows();
      }
    }
    assertThat(rows).isEqualTo(500_000);
    assertThat(requests).allMatch(bytes -> bytes <= ParquetFileColumns.REQUEST_BYTES);
    assertThat(requests.stream().mapToLong(bytes -> bytes).sum())
        .isLessThan(Files.size(path) * 3 / 4);
  }

  @Test
  void largeRowGroupsTakeTurnsAndOneThatCannotFitIsRefused(@TempDir Path folder) throws Exception {
    Path path = write(folder, "SELECT md5(i::text) AS a FROM range(500000) g(i)");
    try (ObjectReader file = open(path);
        var columns = new ParquetFileColumns(file, false)) {
      var chunks =
          List.of(
              columns
                  .reader()
                  .getFileMetaData()
                  .rowGroups()
                  .getFirst()
                  .columns()
                  .getFirst()
                  .metaData());
      assertThatThrownBy(() -> new ParquetDecodingMemory(1 << 30, 1 << 20).claim(file, chunks))
          .hasMessageContaining("a page takes 17 MB");
      ParquetDecodingMemory memory = new ParquetDecodingMemory(40 << 20, 1 << 30);
      ParquetDecodingMemory.Claim first = memory.claim(file, chunks);
      assertThatThrownBy(() -> memory.claim(file, chunks)).hasMessageContaining("allows 40 MB");
      var second =
          CompletableFuture.supplyAsync(
              () -> memory.claim(file, chunks), Thread::startVirtualThread);
      assertThatThrownBy(() -> second.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      first.release().run();
      assertThat(second.join().bytes()).isEqualTo(first.bytes());
    }
  }

  private static Path write(Path folder, String query) throws Exception {
    Path path = folder.toRealPath().resolve("one-row-group.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        java.sql.Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (%s) TO '%s' (ROW_GROUP_SIZE 1000000, COMPRESSION uncompressed)"
              .formatted(query, path));
    }
    return path;
  }

  private static ObjectReader open(Path path) {
    ObjectStore store = ObjectStore.of(new Location("all", ExternalUrls.canonical("/"), Map.of()));
    return store.open(store.find(ExternalUrls.canonical(path.toString())).orElseThrow());
  }

  private record RecordingReader(ObjectReader file, List<Integer> requests)
      implements ObjectReader {
    @Override
    public StoredObject object() {
      return file.object();
    }

    @Override
    public byte[] read(long offset, int length) {
      requests.add(length);
      return file.read(offset, length);
    }

    @Override
    public void close() {}
  }
}
