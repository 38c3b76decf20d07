package io.stowage.coordinator.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stowage.coordinator.external.ScriptedS3Server;
import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.S3Clients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts and refuses the requests that jobs make to a store. */
class RemoteStoreTest extends ExternalFilesTestBase {
  private static final String KEYS = ", access_key_id 'id', secret_access_key 'secret'";
  private static final String READ = "SELECT * FROM read_csv('s3://b/in')";

  @AutoClose private ScriptedS3Server store;

  @BeforeEach
  void startStore() throws IOException {
    store = new ScriptedS3Server();
    put("in/a.csv", "k\n1\n");
    locate(KEYS);
  }

  private void locate(String options) {
    admin.run(
        "CREATE OR REPLACE LOCATION b 's3://b' WITH (endpoint '%s'%s)"
            .formatted(store.endpoint(), options));
    admin.run("GRANT ALL ON LOCATION b TO ann");
  }

  private void put(String key, String text) {
    store.files.put(key, text.getBytes(UTF_8));
  }

  @Test
  void planningWaitsWhileTheStoreAsksForFewerRequests() {
    store.throttled.set(10);
    assertThat(run(READ)).isEqualTo("1");
  }

  @Test
  void aRoleIsAssumedAndItsTokenRenewed() throws InterruptedException {
    locate(KEYS + ", role_arn 'arn:aws:iam::123456789012:role/loader', external_id 'freight'");
    for (int tries = 0; tries < 100 && store.sessionTokens.size() < 2; tries++) {
      assertThat(run(READ)).isEqualTo("1");
      Thread.sleep(200);
    }
    assertThat(store.sessionTokens).hasSizeGreaterThan(1);
    assertThat(store.tokenRequests.peek())
        .contains("Action=AssumeRole&", "loader", "ExternalId=freight");
  }

  @Test
  void aLocationWithoutKeysUsesTheWebIdentityOfItsNode() throws IOException {
    Map<String, String> settings =
        Map.of(
            "aws.webIdentityTokenFile",
            write("token", "made-up").toString(),
            "aws.roleArn",
            "arn:aws:iam::123456789012:role/pod",
            "aws.region",
            "eu-west-1",
            "aws.endpointUrlSts",
            store.endpoint());
    assumeTrue(
        System.getenv("AWS_ACCESS_KEY_ID") == null, "the environment's keys would come first");
    settings.forEach(System::setProperty);
    try {
      locate("");
      assertThat(run(READ)).isEqualTo("1");
      assertThat(store.tokenRequests.peek()).contains("WebIdentityToken=made-up");
      Location location = new Location("b", "s3://b", Map.of(Location.ENDPOINT, store.endpoint()));
      assertThat(S3Clients.of(location).serviceClientConfiguration().region().id())
          .isEqualTo("eu-west-1");
    } finally {
      settings.keySet().forEach(System::clearProperty);
    }
  }

  @Test
  void theColumnsOfSmallRowGroupsShareRequests() throws IOException {
    writeWithDuckDb(
        "big.parquet",
        "SELECT i AS a, i + 1 AS b, md5(i::text) AS c FROM range(400000) g(i)",
        "(ROW_GROUP_SIZE 4096, COMPRESSION uncompressed)");
    store.files.put("big.parquet", Files.readAllBytes(lake.resolve("big.parquet")));
    String query = "SELECT sum(a), sum(b), min(c) FROM read_parquet('%s/big.parquet')";
    assertThat(run(query.formatted("s3://b"))).isEqualTo(duckDb(query.formatted("@")));
    assertThat(store.reads).as("requests for 294 column chunks").hasValueLessThan(30);
  }

  private void fillFolders(String name, byte[] contents) {
    for (int i = 0; i < 100_000; i++) {
      store.files.put("t/day=%d/hour=%d/%d%s".formatted(i / 100, i % 10, i, name), contents);
    }
  }

  @Test
  void foldersArePrunedBeforeTheyAreListed() {
    fillFolders(".csv", "k\n1\n".getBytes(UTF_8));
    String query = "SELECT count(*), sum(hour) FROM read_csv('s3://b/t') WHERE ";
    assertThat(run(query + "day IN (7, 701) AND hour > 7")).isEqualTo("40|340");
    assertThat(store.listedPrefixes).hasSizeLessThan(30);
    assertThat(store.reads).hasValueLessThan(110);
    assertThat(run(query + "day < 0")).isEqualTo("0|NULL");
    assertThat(
            run(
                "SELECT count(*) FROM read_csv('s3://b/t') a JOIN read_csv('s3://b/t') b USING (hour) WHERE a.day = 1 AND b.day = 2"))
        .isEqualTo("1000");
    put("t/day=7/_INCOMPLETE", "x");
    assertThat(error(query + "day = 7")).startsWith("55000");
  }

  /** Only the sampled folders are full, so that opening all files takes little time. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "hour=1; 5 AS k, 6 AS extra; 5|6|1001|1",
        "hour=1; 1.5::double AS k; 1.5|1001|1",
        "hour=007; 5 AS k; 5|1001|007"
      })
  void aFileThatIsUnlikeTheSampleHasAllFilesOpened(String folder, String columns, String row)
      throws IOException {
    writeWithDuckDb("usual.parquet", "SELECT 1 AS k", "");
    writeWithDuckDb("odd.parquet", "SELECT " + columns, "");
    byte[] usual = Files.readAllBytes(lake.resolve("usual.parquet"));
    for (int i = 0; i < 1400; i++) {
      store.files.put("t/day=%d/hour=1/%d.parquet".formatted(i < 1000 ? 1000 : i + 2, i), usual);
    }
    store.files.put(
        "t/day=1001/" + folder + "/odd.parquet", Files.readAllBytes(lake.resolve("odd.parquet")));
    assertThat(run("EXPLAIN SELECT * FROM read_parquet('s3://b/t') WHERE day = 1002"))
        .contains("sampled files");
    assertThat(run("SELECT * FROM read_parquet('s3://b/t') WHERE day = 1001")).isEqualTo(row);
  }

  @Test
  void manyFoldersWhoseNamesShareNoStartAreListed() {
    for (int i = 0; i < 1200; i++) {
      put("t/city=%c/%d.csv".formatted(0x4E00 + i / 4, i), "k\n1\n");
    }
    run("SET statement_timeout = '60s'");
    assertThat(run("SELECT count(*) FROM read_csv('s3://b/t')")).isEqualTo("1200");
  }

  @Test
  void anEmptyPageDoesNotHideATablesLog() {
    put("in/_delta_log/0.json", "{}");
    put("in/day=1/a.csv", "k\n1\n");
    store.startingWithEmptyPage.add("in/_delta_log/");
    assertThat(error("SELECT * FROM read_csv('s3://b/in/day=1')")).startsWith("0A000");
  }

  @Test
  void theFilesOfAnIcebergTableAndOfAnUnfinishedOutputAreRefused() {
    put("t/metadata/00001-0b5ad6a0-5c1e-4a5e-9d0b-3f6f1c2d7e8a.gz.metadata.json", "{}");
    put("t/data/a.csv", "k\n1\n");
    store.startingWithEmptyPage.add("t/metadata/");
    put("out/_temporary/0/b.csv", "k\n1\n");
    put("out/a.csv", "k\n1\n");
    for (String url : List.of("t", "t/data", "t/data/*.csv")) {
      assertThat(error("SELECT * FROM read_csv('s3://b/%s')".formatted(url))).contains("Iceberg");
    }
    for (String url : List.of("out", "out/a*", "out/a.csv")) {
      assertThat(error("SELECT * FROM read_csv('s3://b/%s')".formatted(url))).startsWith("55000");
    }
  }

  @Test
  void noIcebergTableIsMadeInAWarehouseWithTwoSlashes(@TempDir Path folder) {
    locate(
        KEYS
            + ", catalog 'jdbc', catalog_uri 'jdbc:sqlite:%s/tables.db', catalog_warehouse 's3://b/tables//prod'"
                .formatted(folder));

    assertThat(error("CREATE TABLE b.n.t AS SELECT 1 AS k")).contains("two slashes");
  }
}
