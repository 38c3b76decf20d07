package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.stage.Task;
import io.stowage.model.table.WorkerId;
import io.stowage.sql.bind.ParameterValue;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadParquetTest extends ExternalFilesTestBase {
  /** About 20 MB, in 20 row groups. */
  private static final String LARGE =
      "SELECT i AS id, md5(i::text) AS code FROM range(0, 491520) g(i)";

  private static final String SMALL_GROUPS = "(ROW_GROUP_SIZE 24576, COMPRESSION uncompressed)";

  @Test
  void readsEveryTypeFromAnotherWriter() throws IOException {
    writeWithDuckDb(
        "all.parquet",
        """
        SELECT true AS a, 1::smallint AS b, 2 AS c, 3::bigint AS d, 1.5::double AS e, 1.25::decimal(30, 2) AS f,
          'x' AS "g.h", DATE '2024-01-02' AS i, TIMESTAMP '2024-01-02 03:04:05' AS j, NULL::int AS k
        """,
        "(COMPRESSION zstd)");
    assertThat(run("SELECT * FROM read_parquet('@/all.parquet')"))
        .isEqualTo("t|1|2|3|1.5|1.25|x|2024-01-02|2024-01-02 03:04:05|NULL");
    assertThat(
            client.run(
                "SELECT r.c FROM read_parquet($1 || '.parquet') r",
                new ParameterValue.Untyped(Optional.of(at("@/all")))))
        .isEqualTo("2");
    assertThat(run("EXPLAIN SELECT c FROM read_parquet('@/all.parquet')"))
        .contains("Scan read_parquet(");
  }

  @Test
  void splitsALargeFileAmongAllWorkersAndSkipsRowGroups() throws IOException {
    writeWithDuckDb("large.parquet", LARGE, SMALL_GROUPS);
    List<Task> tasks = recordTasks();
    run("CREATE TABLE t AS SELECT * FROM read_parquet('@/large.parquet')");
    assertThat(tasks).extracting(Task::worker).doesNotHaveDuplicates().hasSize(4);
    assertThat(client.lastJob("shuffled_bytes")).isEqualTo("0");
    String summary = "SELECT count(*), count(DISTINCT id), sum(id), max(code) FROM ";
    assertThat(run(summary + "t")).isEqualTo(duckDb(summary + "'@/large.parquet'"));

    assertThat(run("SELECT id FROM read_parquet('@/large.parquet') WHERE id = 300000"))
        .isEqualTo("300000");
    assertThat(client.lastJob("scanned_rows")).isEqualTo("24576");
    assertThat(run("SELECT count(*) FROM read_parquet('@/large.parquet')")).isEqualTo("491520");
  }

  @Test
  void rowsFromOutsideGetTheirThirdCopyAtOnceEvenBesideATable() throws IOException {
    makeT("PARTITIONED BY HASH (k)");
    writeWithDuckDb("a.parquet", "SELECT 1 AS k", "");
    List<Task> tasks = recordTasks();
    run("CREATE TABLE u AS SELECT * FROM t JOIN read_parquet('@/a.parquet') USING (k)");
    assertThat(tasks)
        .flatExtracting(Task::destinations)
        .isNotEmpty()
        .noneMatch(to -> to.policy().thirdMayWait());
  }

  @Test
  void joinsWithinTheByteBoundUnderEveryPlanner() throws IOException {
    makeT("PARTITIONED BY HASH (k)");
    writeWithDuckDb("large.parquet", LARGE, SMALL_GROUPS);
    String join =
        "SELECT v, count(*), min(code) FROM t JOIN read_parquet('@/large.parquet') ON id = k GROUP BY v ORDER BY v";
    String expected = run("SET planner = naive; " + join);
    long naive = Long.parseLong(client.lastJob("shuffled_bytes"));
    assertThat(expected).hasLineCount(10).startsWith("0|100|");
    for (String planner : List.of("aware", "blind")) {
      assertThat(run("SET planner = %s; %s".formatted(planner, join))).isEqualTo(expected);
      assertThat(Long.parseLong(client.lastJob("naive_bytes"))).isLessThanOrEqualTo(naive);
      assertThat(client.lastJob("shuffled_bytes <= naive_bytes")).isEqualTo("t");
    }
  }

  @Test
  void readsLongValuesOfADictionary() throws IOException {
    writeWithDuckDb(
        "long.parquet",
        "SELECT repeat('x', nullif(i % 3, 0) * 10000) AS t FROM range(3000) g(i)",
        "");
    assertThat(
            run(
                "SELECT length(t), count(*) FROM read_parquet('@/long.parquet') GROUP BY 1 ORDER BY 1"))
        .isEqualTo("10000|1000\n20000|1000\nNULL|1000");
  }

  @Test
  void unitesTheColumnsOfFilesThatChanged() throws IOException {
    writeWithDuckDb("s/1.parquet", "SELECT 1 AS id, 'a' AS old, 1.5::decimal(4, 1) AS price", "");
    writeWithDuckDb(
        "s/2.parquet", "SELECT 2.25::decimal(3, 2) AS price, 5000000000 AS id, true AS new", "");
    assertThat(run("SELECT * FROM read_parquet('@/s')"))
        .isEqualTo("1|a|1.50|NULL\n5000000000|NULL|2.25|t");
    assertThat(run("SELECT * FROM read_parquet('@/s', columns => 'new, id TEXT')"))
        .isEqualTo("NULL|1\nt|5000000000");
    assertThat(error("SELECT * FROM read_parquet('@/s', types => 'id INTEGER')"))
        .startsWith("22003")
        .contains("2.parquet, column \"id\"");
    assertThat(error("SELECT * FROM read_parquet('@/s', columns => 'nope')")).startsWith("42703");

    writeWithDuckDb("s/3.parquet", "SELECT 'x3' AS id", "");
    assertThat(error("SELECT id FROM read_parquet('@/s')"))
        .startsWith("42804")
        .contains("3.parquet", "types =>");
    assertThat(run("SELECT max(id) FROM read_parquet('@/s', types => 'id TEXT')")).isEqualTo("x3");
  }

  @Test
  void namesAnUnsupportedColumnAndHowToLeaveItOut() throws IOException {
    writeWithDuckDb(
        "n.parquet", "SELECT 1::VARIANT AS nested, 1 AS id, INTERVAL 1 DAY AS span, 'z' AS z", "");
    assertThat(error("CREATE TABLE n AS SELECT * FROM read_parquet('@/n.parquet')"))
        .startsWith("0A000")
        .contains("n.parquet", "\"nested\"", "exclude =>");
    assertThat(run("SELECT id, z FROM read_parquet('@/n.parquet')")).isEqualTo("1|z");
    assertThat(run("SELECT * FROM read_parquet('@/n.parquet', exclude => 'nested, span')"))
        .isEqualTo("1|z");
  }

  @Test
  void readsAndPrunesNameValueFolders() throws IOException {
    writeWithDuckDb(
        "sales",
        "SELECT i AS id, DATE '2024-01-30' + (i % 4)::int AS day, nullif('p ' || i % 3, 'p 0') AS port FROM range(12) g(i)",
        "(FORMAT parquet, PARTITION_BY (day, port))");
    write("sales/_SUCCESS", "");
    write("sales/_temporary/day=1/junk", "junk");
    assertThat(run("SELECT * FROM read_parquet('@/sales') WHERE id < 2 ORDER BY id"))
        .isEqualTo("0|2024-01-30|NULL\n1|2024-01-31|p 1");
    List<Task> tasks = recordTasks();
    assertThat(
            run(
                "SELECT sum(id) FROM read_parquet('@/sales') WHERE extract(month FROM day) = 2 AND port IS NULL AND id > 0"))
        .isEqualTo("9");
    assertThat(splitsOf(tasks)).hasSize(2);
    assertThat(run("SELECT count(*) FROM read_parquet('@/sales') WHERE day < '2000-01-01'"))
        .isEqualTo("0");

    Map<String, String> globs =
        Map.of(
            "**/*.parquet",
            "12",
            "day=2024-02-*",
            "6",
            "day=*-{30,01}/*/*",
            "6",
            "*/port=p%20[2-9]/data_?.parquet",
            "4");
    globs.forEach(
        (glob, rows) ->
            assertThat(run("SELECT count(day) FROM read_parquet('@/sales/" + glob + "')"))
                .as(glob)
                .isEqualTo(rows));
    assertThat(error("SELECT * FROM read_parquet('@/sales/*.parquet')")).startsWith("58P01");
    assertThat(error("SELECT day FROM read_parquet('@/sales', hive_partitioning => false)"))
        .startsWith("42703");
  }

  @Test
  void refusesFilesThatAreNotWhatTheyShouldBe() throws IOException {
    writeWithDuckDb("d/day=1/a.parquet", "SELECT 2 AS day", "");
    assertThat(error("SELECT * FROM read_parquet('@/d')")).contains("a.parquet", "other values");
    write("d/_delta_log/0.json", "{}");
    assertThat(error("SELECT * FROM read_parquet('@/d')")).contains("Delta Lake");
    write("e/empty.parquet", "");
    assertThat(error("SELECT * FROM read_parquet('@/e')"))
        .startsWith("22P04")
        .contains("empty.parquet");
    assertThat(error("SELECT * FROM read_parquet('@/nothing')"))
        .startsWith("58P01")
        .contains("/nothing");
  }

  @Test
  void aDamagedPageFailsTheJobWithTheFilesName() throws IOException {
    writeWithDuckDb("bad.parquet", "SELECT md5(i::text) AS code FROM range(9000) g(i)", "");
    byte[] bytes = Files.readAllBytes(lake.resolve("bad.parquet"));
    Arrays.fill(bytes, 4, 2000, (byte) 0xFF);
    Files.write(lake.resolve("bad.parquet"), bytes);
    assertThat(error("CREATE TABLE t AS SELECT * FROM read_parquet('@/bad.parquet')"))
        .startsWith("22P04")
        .contains("bad.parquet");
    assertThat(error("TABLE t")).startsWith("42P01");
  }

  @Test
  void aFileThatChangesOrGoesAfterListingFailsTheJob() throws IOException {
    for (boolean changes : List.of(true, false)) {
      writeWithDuckDb("a.parquet", "SELECT 1 AS k", "");
      CompletableFuture<String> load;
      try (InMemoryTestCluster.PausePoint hold = cluster.holdTasks()) {
        load = client.start(at("CREATE TABLE t AS SELECT * FROM read_parquet('@/a.parquet')"));
        hold.awaitArrival();
        Files.delete(lake.resolve("a.parquet"));
        if (changes) {
          writeWithDuckDb("a.parquet", "SELECT 2 AS k", "");
          Files.setLastModifiedTime(
              lake.resolve("a.parquet"), java.nio.file.attribute.FileTime.fromMillis(0));
        }
      }
      assertThat(SessionTestClient.errorOf(load))
          .contains(changes ? "a.parquet changed" : "a.parquet does not exist");
      assertThat(error("TABLE t")).startsWith("42P01");
    }
  }

  @Test
  void aLoadSurvivesAWorkerAndIgnoresFilesThatCameLater() throws IOException {
    writeWithDuckDb("in/large.parquet", LARGE, SMALL_GROUPS);
    CompletableFuture<String> load;
    try (InMemoryTestCluster.PausePoint hold = cluster.holdTasks()) {
      load =
          client.start(
              at("CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT * FROM read_parquet('@/in')"));
      hold.awaitArrival();
      writeWithDuckDb("in/later.parquet", "SELECT -1 AS id", "");
      cluster.killAndDeclareDead(new WorkerId("w1"));
    }
    assertThat(load.join()).isEqualTo("SELECT 491520");
    assertThat(run("SELECT count(DISTINCT id), min(id) FROM t")).isEqualTo("491520|0");
  }

  @Test
  void aDeltaTableIsRefusedByAnySpelling() throws IOException {
    writeWithDuckDb("sales/day=1/part-0.parquet", "SELECT 7 AS id", "");
    write("sales/_delta_log/0.json", "{}");
    for (String url : List.of("day=*", "day=1", "day=1/part-*", "day=1/part-0.parquet")) {
      assertThat(error("SELECT * FROM read_parquet('@/sales/%s')".formatted(url)))
          .as(url)
          .startsWith("0A000");
    }
  }

  @Test
  void anIcebergTableIsRefusedByAnySpelling() throws IOException {
    writeWithDuckDb("db/legs/data/day=1/a.parquet", "SELECT 7 AS id", "");
    writeWithDuckDb("db/legs2/data/a.parquet", "SELECT 8 AS id", "");
    write("db/legs/metadata/a.parquet.metadata.json", "{}");
    assertThat(run("SELECT id FROM read_parquet('@/db/legs/data')")).isEqualTo("7");
    write("db/legs/metadata/v1.metadata.json", "{}");
    for (String url :
        List.of(
            "",
            "/*/data",
            "/legs",
            "/legs/d*",
            "/legs/**/*.parquet",
            "/legs/data",
            "/legs/data/day=1",
            "/legs/data/day=1/a.parquet")) {
      assertThat(error("SELECT * FROM read_parquet('@/db%s')".formatted(url)))
          .as(url)
          .startsWith("0A000")
          .contains("legs is an Iceberg table");
    }
    assertThat(run("SELECT id FROM read_parquet('@/db/*/data/a.parquet')")).isEqualTo("8");
  }

  @Test
  void anOutputThatSparkHasNotFinishedIsRefusedByAnySpelling() throws IOException {
    writeWithDuckDb("all/out/day=1/part-0.parquet", "SELECT 7 AS id", "");
    writeWithDuckDb("all/out/other/a.parquet", "SELECT 8 AS id", "");
    write("all/out/_temporary/0/task/day=2/part-1.parquet", "");
    for (String url :
        List.of("", "/out", "/out/day=*", "/out/day=1", "/out/day=1/part-0.parquet")) {
      assertThat(error("SELECT * FROM read_parquet('@/all%s')".formatted(url)))
          .as(url)
          .startsWith("55000")
          .contains("out has _temporary");
    }
    assertThat(run("SELECT id FROM read_parquet('@/all/out/other')")).isEqualTo("8");
    write("all/out/_SUCCESS", "");
    assertThat(run("SELECT id FROM read_parquet('@/all/out/day=1')")).isEqualTo("7");
    assertThat(run("SELECT id FROM read_parquet('@/all/*/day=1')")).isEqualTo("7");
  }

  @Test
  void equalFilesAreSecondDownloadsOnlyIfTheyHaveRows() throws IOException {
    for (String name : List.of("a (1).parquet", "a (2).parquet")) {
      writeWithDuckDb("p/" + name, "SELECT 7 AS id LIMIT 0", "");
    }
    assertThat(run("SELECT count(*) FROM read_parquet('@/p')")).isEqualTo("0");
    for (String empty : List.of("id,kg\n", "id,kg\r\n\r\n", "sep=,\nid,kg\n")) {
      String folder = "in" + empty.length();
      write(folder + "/a.log", empty);
      write(folder + "/a.log.1", empty);
      write(folder + "/a.log.2", empty + "1,2\n");
      assertThat(run("SELECT count(*) FROM read_csv('@/%s')".formatted(folder))).isEqualTo("1");
    }
    for (String name :
        List.of("years/a (2024).csv", "years/a (2025).csv", "twice/a.csv", "twice/a (1).csv")) {
      write(name, "1,2\n");
    }
    assertThat(run("SELECT count(*) FROM read_csv('@/years', header => false)")).isEqualTo("2");
    assertThat(error("SELECT count(*) FROM read_csv('@/twice', header => false)"))
        .contains("second download");
  }

  @Test
  void aSecondDownloadIsKnownByItsBytes() throws IOException {
    String rows = "id\n1\n2\n";
    for (String name :
        List.of("a (1).csv", "a(2).csv", "a.csv.1", "a - Copy (2).csv", "a copy.csv")) {
      String folder = "in" + name.hashCode();
      String count = "SELECT count(*) FROM read_csv('@/%s')".formatted(folder);
      write(folder + "/a.csv", rows);
      for (String repeated : List.of(rows, rows + "3\n", "id\n1\n")) {
        write(folder + "/" + name, repeated);
        assertThat(error(count)).startsWith("22023").contains(name, "second download");
      }
      write(folder + "/" + name, "id\n1\n3\n");
      assertThat(run(count)).isEqualTo("4");
      write(folder + "/" + name, "id\n");
      assertThat(run(count)).isEqualTo("2");
    }
    writeWithDuckDb("p/a (1).parquet", "SELECT 7 AS id", "");
    Files.copy(lake.resolve("p/a (1).parquet"), lake.resolve("p/b (1).parquet"));
    assertThat(run("SELECT count(*) FROM read_parquet('@/p')")).isEqualTo("2");
    Files.copy(lake.resolve("p/a (1).parquet"), lake.resolve("p/a (2).parquet"));
    assertThat(error("SELECT count(*) FROM read_parquet('@/p')")).contains("second download");
    assertThat(run("SELECT count(*) FROM read_parquet('@/p/a (1).parquet', '@/p/a (2).parquet')"))
        .isEqualTo("2");
  }

  @Test
  void infiniteDatesAndTimesAreRefused() throws IOException {
    for (String value :
        List.of(
            "DATE '-infinity'",
            "DATE 'infinity'",
            "TIMESTAMP '-infinity'",
            "TIMESTAMP 'infinity'")) {
      writeWithDuckDb("far.parquet", "SELECT %s AS day".formatted(value), "");
      assertThat(error("SELECT * FROM read_parquet('@/far.parquet')"))
          .startsWith("22008")
          .contains("far.parquet");
    }
  }

  @Test
  void namesAreMatchedWhateverTheirCase() throws IOException {
    writeWithDuckDb("w/mon.parquet", "SELECT 1 AS \"ID\", 10 AS \"Kg\"", "");
    writeWithDuckDb("w/tue.parquet", "SELECT 2 AS id, 20 AS kg", "");
    assertThat(run("SELECT sum(kg) FROM read_parquet('@/w')")).isEqualTo("30");
    writeWithDuckDb("w/wed.parquet", "SELECT 3 AS other", "");
    assertThat(error("SELECT sum(kg) FROM read_parquet('@/w')")).contains("wed.parquet");
  }

  /** Spark showed these as 0001-01-01, and as its midnight in Berlin. */
  @Test
  void sparksLegacyCalendarIsConverted() throws IOException {
    String rows =
        "SELECT DATE '1970-01-01' - 719164 AS d, make_timestamp(-719164 * 86400000000 - 3600000000) AT TIME ZONE 'UTC' AS t, DATE '1900-01-01' AS late";
    String keys =
        "(KV_METADATA {'org.apache.spark.timeZone': 'Europe/Berlin', 'org.apache.spark.version': %s})";
    writeWithDuckDb(
        "marked.parquet", rows, keys.formatted("'3.5.6', 'org.apache.spark.legacyDateTime': ''"));
    writeWithDuckDb("old.parquet", rows, keys.formatted("'2.4.8'"));
    writeWithDuckDb("new.parquet", rows, keys.formatted("'3.5.6'"));
    String query =
        "SELECT t AT TIME ZONE 'Europe/Berlin', late FROM read_parquet('@/%s.parquet') WHERE d = DATE '0001-01-01'";
    assertThat(run(query.formatted("marked"))).isEqualTo("0001-01-01 00:00:00|1900-01-01");
    assertThat(run(query.formatted("old"))).isEqualTo("0001-01-01 00:00:00|1900-01-01");
    assertThat(run(query.formatted("new"))).isEmpty();
  }

  @Test
  void twoColumnsOfOneNameAreRefused() throws IOException {
    writeWithDuckDb("twice.parquet", "SELECT 1 AS first, 2 AS other", "");
    Path file = lake.resolve("twice.parquet");
    Files.writeString(
        file,
        Files.readString(file, StandardCharsets.ISO_8859_1).replace("other", "first"),
        StandardCharsets.ISO_8859_1);
    assertThat(error("SELECT * FROM read_parquet('@/twice.parquet')")).startsWith("42701");
  }

  @Test
  void aCancellationEndsTheWaitForASilentStoreOrCatalog() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      admin.run(
          "CREATE LOCATION s3 's3://b' WITH (endpoint '%s', access_key_id 'a', secret_access_key 'b', catalog 'rest', catalog_uri '%<s')"
              .formatted("http://127.0.0.1:" + silent.getLocalPort()));
      for (String table : List.of("read_parquet('s3://b/day')", "s3.db.t")) {
        CompletableFuture<String> reply = admin.start("SELECT * FROM " + table);
        try (Socket _ = silent.accept()) {
          admin.session().cancel();
          assertThat(SessionTestClient.errorOf(reply.orTimeout(30, TimeUnit.SECONDS)))
              .startsWith("57014");
        }
      }
    }
  }
}
