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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  void writesAndOverwritesFoldersOfValues() {
    makeT("PARTITIONED BY HASH (k)");
    run("COPY t TO 's3://bucket/cold' (PARTITION_BY v)");
    run("COPY (SELECT * FROM t WHERE v < 2) TO 's3://bucket/cold' (PARTITION_BY v, OVERWRITE)");
    assertThat(run("SELECT count(*), count(DISTINCT v) FROM read_parquet('s3://bucket/cold')"))
        .isEqualTo("200|2");
  }

  /**
   * Before one of a loader's requests to the catalog, another file arrives and a rival loads the
   * folder. The first loader's coordinator may have been declared dead by then. {@code
   * -Dledger.stride=1} stops at every request.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void racingLoadersStoreEachFileOnce(boolean isKilled) {
    run("CREATE TABLE t (k INTEGER)");
    String load = "COPY t FROM 's3://bucket/in' (FORMAT csv, HEADER, LEDGER t_files)";
    AtomicInteger files = new AtomicInteger();
    Runnable arrive =
        () ->
            upload(
                "in/%d.csv".formatted(files.incrementAndGet()),
                "k\n%1$d\n%1$d\n".formatted(files.get()));
    List<CompletableFuture<String>> rivals = new CopyOnWriteArrayList<>();
    for (int stops = 0; rivals.size() == stops; stops++) {
      arrive.run();
      InMemoryTestCluster.TestCoordinator node =
          cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
      SessionTestClient loader = node.connect("ann");
      AtomicInteger left = new AtomicInteger(stops * Integer.getInteger("ledger.stride", 4));
      node.interceptor =
          (_, call) -> {
            if (left.getAndDecrement() == 0) {
              if (isKilled) {
                cluster.declareDead(node);
              }
              arrive.run();
              rivals.add(cluster.connect().startMessage(load));
              // It may have to wait for this loader.
              var _ = rivals.getLast().copy().completeOnTimeout("", 2, TimeUnit.SECONDS).join();
            }
            return call.get();
          };
      CompletableFuture<String> loaded = loader.startMessage(load);
      InMemoryTestCluster.eventually(
          () -> {
            cluster.first().tick();
            return loaded.isDone();
          });
      node.interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
      assertThat(isKilled || loaded.join().startsWith("COPY")).isTrue();
      rivals.forEach(CompletableFuture::join);
      assertThat(run("SELECT count(*), count(DISTINCT k), (SELECT count(*) FROM t_files) FROM t"))
          .as("at stop %d", stops)
          .isEqualTo("%d|%2$d|%2$d".formatted(2 * files.get(), files.get()));
    }
    assertThat(rivals).hasSizeGreaterThan(3);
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
