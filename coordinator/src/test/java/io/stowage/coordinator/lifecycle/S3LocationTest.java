package io.stowage.coordinator.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.external.S3TestServer;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.stage.Task;
import io.stowage.storage.objectstore.ObjectStore;
import io.stowage.storage.objectstore.PendingObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads and writes a real S3 server. Ann may use the folder {@code lake} of its bucket. */
class S3LocationTest extends ExternalFilesTestBase {
  private static final String SUMMARY = "SELECT count(*), sum(k) FROM ";

  private S3TestServer server;
  private Location bucket;
  private ObjectStore store;

  @BeforeEach
  void startServer(@TempDir Path folder) throws Exception {
    server = new S3TestServer(folder);
    bucket = server.location("bucket");
    store = ObjectStore.of(bucket);
    createLocation(bucket.options());
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  private void createLocation(Map<String, String> options) {
    admin.run(
        options.entrySet().stream()
            .map(option -> "%s = '%s'".formatted(option.getKey(), option.getValue()))
            .collect(
                Collectors.joining(
                    ", ", "CREATE OR REPLACE LOCATION s3 's3://bucket/lake' WITH (", ")")));
    admin.run("GRANT ALL ON LOCATION s3 TO ann");
  }

  private void upload(String key, byte[] contents) {
    String url = "s3://bucket/" + key;
    store.delete(url);
    assertThat(store.publishIfAbsent(url, store.prepare(url, contents))).isTrue();
  }

  private List<String> keysUnder(String folder) {
    List<String> keys = new ArrayList<>();
    store.list("s3://bucket/" + folder + "/", file -> keys.add(ExternalUrls.nameOf(file.url())));
    return keys.stream().sorted().toList();
  }

  @Test
  void readsAnotherWritersFilesInRangesWithFoldersAndGlobs() throws IOException {
    writeWithDuckDb(
        "big.parquet",
        "SELECT i AS k, md5(i::text) AS code FROM range(1, 400001) g(i)",
        "(ROW_GROUP_SIZE 50000, COMPRESSION uncompressed)");
    writeWithDuckDb("small.parquet", "SELECT 7 AS k", "");
    upload("lake/t/port=Le%20Havre/a b+c.parquet", Files.readAllBytes(lake.resolve("big.parquet")));
    upload("lake/t/port=Kiel/b.parquet", Files.readAllBytes(lake.resolve("small.parquet")));
    upload("lake/t2/c.csv", "k\n1\n2\n".getBytes(UTF_8));
    List<Task> tasks = recordTasks();
    run("CREATE TABLE t AS SELECT * FROM read_parquet('s3://bucket/lake/t')");
    assertThat(splitsOf(tasks)).hasSizeGreaterThan(3);
    assertThat(run("SELECT port, count(*), sum(k), count(code) FROM t GROUP BY port ORDER BY port"))
        .isEqualTo("Kiel|1|7|0\nLe Havre|400000|80000200000|400000");
    assertThat(run(SUMMARY + "read_parquet('s3a://bucket/lake/t/*=K*/*.parquet')"))
        .isEqualTo("1|7");
    assertThat(run(SUMMARY + "read_csv('s3://bucket/lake/**/*.csv')")).isEqualTo("2|3");
    assertThat(run("EXPLAIN ANALYZE " + SUMMARY + "read_csv('s3://bucket/lake/t2')") + tasks)
        .doesNotContain(bucket.option(Location.SECRET_ACCESS_KEY).orElseThrow());
  }

  @Test
  void writesFoldersAndFilesOfSeveralParts() {
    makeT("PARTITIONED BY HASH (k)");
    run("COPY t TO 's3://bucket/lake/out' (FORMAT parquet)");
    assertThat(error("COPY t TO 's3://bucket/lake/out'")).startsWith("42710");
    assertThat(run(SUMMARY + "read_parquet('s3://bucket/lake/out')")).isEqualTo("1000|500500");
    run("COPY (SELECT * FROM t WHERE k = 5) TO 's3://bucket/lake/out' (OVERWRITE)");
    assertThat(keysUnder("lake/out")).hasSize(2).startsWith("_SUCCESS");

    run(
        "COPY (SELECT i AS k, md5(i::text) AS code FROM generate_series(1, 500000) g(i)) TO 's3://bucket/lake/big.csv' (HEADER)");
    assertThat(store.find("s3://bucket/lake/big.csv").orElseThrow().size()).isGreaterThan(16 << 20);
    assertThat(run(SUMMARY + "read_csv('s3://bucket/lake/big.csv')"))
        .isEqualTo("500000|125000250000");
  }

  @Test
  void aFolderIsNotTakenForTheMarkerOfItsName() {
    makeT("PARTITIONED BY HASH (k)");
    run("COPY t TO 's3://bucket/lake/out'");
    run("COPY t TO 's3://bucket/lake/_INCOMPLETE'");
    String read = SUMMARY + "read_parquet('s3://bucket/lake')";
    assertThat(run(read)).isEqualTo("1000|500500");
    upload("lake/out/_INCOMPLETE", new byte[] {'x'});
    assertThat(error(read)).startsWith("55000");
  }

  @Test
  void nothingIsVisibleBeforeTheJobHasSucceeded() {
    makeT("PARTITIONED BY HASH (k)");
    assertThat(error("COPY (SELECT 1 / (k - 500) FROM t) TO 's3://bucket/lake/out'"))
        .startsWith("22012");
    assertThat(keysUnder("lake")).isEmpty();

    String url = "s3://bucket/lake/out/a.csv";
    String token;
    try (PendingObject pending = store.create(url)) {
      pending.write(ByteBuffer.wrap(new byte[] {'a'}));
      token = pending.finish();
    }
    assertThat(store.find(url)).isEmpty();
    store.discardPending("s3://bucket/lake/out/a");
    assertThatThrownBy(() -> store.publish(url, token)).hasMessageContaining(url);
    assertThat(store.find(url)).isEmpty();
  }

  @Test
  void staysWithinTheLocationsFolder() {
    upload("lakeside/a.csv", "k\n1\n".getBytes(UTF_8));
    for (String url : List.of("lakeside/a.csv", "lake*/a.csv", "lake/../lakeside/a.csv", "")) {
      assertThat(error(SUMMARY + "read_csv('s3://bucket/" + url + "')"))
          .as(url)
          .startsWith("42501");
    }
    for (String url : List.of("lake", "lake/**", "lake/%2E%2E/lakeside/a.csv")) {
      assertThat(error(SUMMARY + "read_csv('s3://bucket/" + url + "')"))
          .as(url)
          .startsWith("58P01");
    }
  }

  @Test
  void aFileThatChangesOrGoesOrAStoreThatStopsFailsTheJob() {
    Map<String, Runnable> faults = new LinkedHashMap<>();
    faults.put("55000", () -> upload("lake/a.csv", "k\n2\n".getBytes(UTF_8)));
    faults.put("58P01", () -> store.delete("s3://bucket/lake/a.csv"));
    faults.put("58030", server::close);
    faults.forEach(
        (state, fault) -> {
          upload("lake/a.csv", "k\n1\n".getBytes(UTF_8));
          CompletableFuture<String> load;
          try (InMemoryTestCluster.PausePoint hold = cluster.holdTasks()) {
            load =
                client.start("CREATE TABLE t AS SELECT * FROM read_csv('s3://bucket/lake/a.csv')");
            hold.awaitArrival();
            fault.run();
          }
          assertThat(SessionTestClient.errorOf(load))
              .startsWith(state)
              .contains("s3://bucket/lake/a.csv");
          assertThat(error("TABLE t")).startsWith("42P01");
        });
  }

  @Test
  void wrongCredentialsAreReportedWithoutBeingShown() {
    upload("lake/a.csv", "k\n1\n".getBytes(UTF_8));
    Map<String, String> wrong = new HashMap<>(bucket.options());
    wrong.put(Location.SECRET_ACCESS_KEY, "guess");
    createLocation(wrong);
    assertThat(error(SUMMARY + "read_csv('s3://bucket/lake/a.csv')"))
        .startsWith("42501")
        .contains("a.csv", "credentials")
        .doesNotContain("guess", bucket.option(Location.ACCESS_KEY_ID).orElseThrow());
  }
}
