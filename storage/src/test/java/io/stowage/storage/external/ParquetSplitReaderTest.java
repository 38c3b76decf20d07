package io.stowage.storage.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.type.DataType;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetSplitReaderTest {
  /** It relies on two settings of the library that are not part of its interface. */
  @Test
  void fetchesOnlyTheWantedColumnAndInSmallRequests(@TempDir Path folder) throws Exception {
    Path path = folder.toRealPath().resolve("one-row-group.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        java.sql.Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT md5(i::text) AS a, md5((-i)::text) AS b FROM range(500000) g(i)) TO '%s' (ROW_GROUP_SIZE 1000000, COMPRESSION uncompressed)"
              .formatted(path));
    }
    ObjectStore store = ObjectStore.of(new Location("all", ExternalUrls.canonical("/"), Map.of()));
    StoredObject object = store.find(ExternalUrls.canonical(path.toString())).orElseThrow();
    List<Integer> requests = new CopyOnWriteArrayList<>();
    long rows = 0;
    try (ObjectReader file = store.open(object);
        var reader =
            new ParquetSplitReader(
                new RecordingReader(file, requests),
                ExternalSplit.whole(new ExternalFile(object, 0, Map.of(), true)),
                List.of(new ExternalColumn("b", DataType.TEXT)),
                _ -> true)) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        assertThat(reader.position()).isEqualTo(rows);
        rows += batch.rows();
      }
    }
    assertThat(rows).isEqualTo(500_000);
    assertThat(requests).allMatch(bytes -> bytes <= ParquetFileColumns.REQUEST_BYTES);
    assertThat(requests.stream().mapToLong(bytes -> bytes).sum()).isLessThan(object.size() * 3 / 4);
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
