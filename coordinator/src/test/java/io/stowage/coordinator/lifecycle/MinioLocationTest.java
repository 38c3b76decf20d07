package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.external.MinioTestServer;
import io.stowage.model.external.Location;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads from MinIO, and exports to it. */
class MinioLocationTest extends ExternalFilesTestBase {
  @AutoClose private MinioTestServer server;
  private Location bucket;

  @BeforeEach
  void startServer(@TempDir Path folder) throws IOException {
    server = new MinioTestServer(folder);
    bucket = server.location("bucket");
    admin.run(MinioTestServer.createStatement(bucket));
    admin.run("GRANT ALL ON LOCATION bucket TO ann");
  }

  @Test
  void readsTheFileThatItWrote() {
    makeT("PARTITIONED BY HASH (k)");
    run("COPY t TO 's3://bucket/t.parquet'");
    assertThat(run("SELECT count(*), sum(k) FROM read_parquet('%s')".formatted(bucket.url())))
        .isEqualTo("1000|500500");
  }
}
