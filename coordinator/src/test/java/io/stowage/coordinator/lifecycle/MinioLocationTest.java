package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.external.MinioTestServer;
import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectStore;
import io.stowage.storage.objectstore.S3Clients;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;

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

  private void upload(String key, String text) {
    S3Clients.of(bucket)
        .putObject(it -> it.bucket("bucket").key(key), RequestBody.fromString(text));
  }

  @Test
  void writesAndOverwritesAFolderAndLeavesNothingPending() {
    makeT("PARTITIONED BY HASH (k)");
    run("COPY t TO 's3://bucket/a b+c'");
    run("COPY (SELECT * FROM t WHERE k <= 10) TO 's3://bucket/a b+c' (OVERWRITE)");
    assertThat(error("COPY (SELECT 1 / (k - 500) AS k FROM t) TO 's3://bucket/a b+c' (OVERWRITE)"))
        .startsWith("22012");
    upload("a b+c/_notes\1", "x");
    assertThat(run("SELECT count(*), sum(k) FROM read_parquet('s3://bucket/a b+c')"))
        .isEqualTo("10|55");

    ObjectStore store = ObjectStore.of(bucket);
    String token = store.prepare("s3://bucket/in/part-1", new byte[] {'x'});
    store.discardPending("s3://bucket/in/part-");
    assertThat(store.isPending("s3://bucket/in/part-1", token)).isFalse();
  }

  @Test
  void aDeletionThatArrivesLateSparesALaterFile() throws Exception {
    String url = "s3://bucket/out/_SUCCESS";
    upload("out/_SUCCESS", "old");
    ObjectStore store = ObjectStore.of(bucket);
    Runnable late = store.prepareDeletion(store.find(url).orElseThrow());
    store.discardPending(url);
    // With the same version, only the store's refusal can spare it.
    upload("out/_SUCCESS", "old");
    assertThatThrownBy(late::run).hasMessageContaining("the store refused");
    assertThat(store.find(url)).isPresent();
  }

  @Test
  void aLongListingHasEachFileOnce() {
    ConcurrentFileActions.forEach(
        IntStream.rangeClosed(1, 1200).boxed().toList(),
        k ->
            upload(
                (k % 4 == 0 ? "in/f%d-%d.csv" : "in/f%d/%d.csv").formatted(k % 400, k),
                "k\n" + k + "\n"));
    assertThat(run("SELECT count(*), sum(k) FROM read_csv('s3://bucket/in')"))
        .isEqualTo("1200|720600");
  }
}
