package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocationsTest extends ExternalFilesTestBase {
  private static final String DENIED = "42501";
  private static final String READ = "SELECT * FROM read_csv('@/a.csv')";
  private static final String WRITE = "COPY (SELECT 1 AS a) TO '@/out.csv'";

  @BeforeEach
  void writeFiles() throws IOException {
    write("a.csv", "a\n1\n");
    write("../secret/a.csv", "hidden_column\n2\n");
    write("../lakeside/a.csv", "hidden_column\n3\n");
  }

  @Test
  void aUrlMayBePutTogetherFromItsSchemeAndTheRest() {
    assertThat(run("SELECT * FROM read_csv('file' || '://@/a.csv')")).isEqualTo("1");
    assertThat(run("SELECT * FROM read_csv(format('%s://@/a.csv', 'file'))")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        READ,
        READ + " WHERE false",
        "SELECT count(*) FROM read_csv('@/a.csv')",
        "EXPLAIN " + READ,
        "EXPLAIN ANALYZE " + READ + " LIMIT 0",
        "EXPLAIN CREATE TABLE t AS " + READ
      })
  void aRepeatShowsNothingOfALocationAfterARevoke(String query) {
    String alone = "SET job_key = 'alone'; " + query;
    String inTransaction = "SET job_key = 'transaction'; BEGIN; " + query;
    List<String> first = List.of(run(alone), run(inTransaction));
    run("COMMIT");
    assertThat(List.of(run(alone), run(inTransaction))).isEqualTo(first);
    run("COMMIT");

    admin.run("REVOKE SELECT ON LOCATION lake FROM ann");

    if (query.startsWith("EXPLAIN")) {
      assertThat(run(alone)).endsWith("Its plan was not kept.");
    } else {
      assertThat(error(alone)).startsWith("0A000");
    }
    assertThat(error(inTransaction)).startsWith("40003");
  }

  @Test
  void aRepeatOfAQueryOfHerOwnCopyNeedsNoRightToItsSource() {
    String query = "SET job_key = 'k'; TABLE own";
    run("CREATE TEMPORARY TABLE own AS " + READ);
    assertThat(run(query)).endsWith("1");

    admin.run("REVOKE SELECT ON LOCATION lake FROM ann");

    assertThat(run("TABLE own")).isEqualTo("1");
    assertThat(run(query)).endsWith("1");
  }

  @Test
  void onlySuperusersChangeLocations() {
    for (String sql :
        List.of(
            "CREATE LOCATION root '/'",
            "DROP LOCATION lake",
            "GRANT SELECT ON LOCATION lake TO public")) {
      assertThat(error(sql)).startsWith(DENIED);
    }
    assertThat(admin.error("CREATE LOCATION lake '/x'")).startsWith("42710");
    assertThat(admin.error("GRANT SELECT ON LOCATION lake TO nobody")).startsWith("42704");
    assertThat(admin.run("DROP LOCATION lake")).isEqualTo("DROP LOCATION");
    assertThat(admin.error("DROP LOCATION lake")).startsWith("42704");
    admin.run("DROP LOCATION IF EXISTS lake");
    assertThat(admin.error(at(READ))).startsWith(DENIED);
  }

  @Test
  void readingAndWritingAreGrantedApart() {
    admin.run("REVOKE SELECT ON LOCATION lake FROM ann");
    for (String sql : List.of(READ, "EXPLAIN " + READ, READ + ", system.nodes")) {
      assertThat(error(sql)).startsWith(DENIED);
    }
    assertThat(run(WRITE)).isEqualTo("COPY 1");
    admin.run("REVOKE ALL ON LOCATION lake FROM ann; GRANT SELECT ON LOCATION lake TO PUBLIC");
    assertThat(error(WRITE)).startsWith(DENIED);
    assertThat(run(READ)).isEqualTo("1");
    assertThat(run("SELECT count(*) FROM read_csv('@/a.csv'), system.locations")).isEqualTo("1");
    assertThat(run("SELECT name, can_select, can_insert FROM system.locations"))
        .isEqualTo("lake|t|f");
  }

  @Test
  void grantsSurviveReplacingTheLocationButNotDroppingTheUser() {
    admin.run(at("CREATE OR REPLACE LOCATION lake '@/'"));
    assertThat(run(READ)).isEqualTo("1");
    admin.run("DROP USER ann; CREATE USER ann");
    client = cluster.connect();
    assertThat(error(READ)).startsWith(DENIED);
    assertThat(run("SELECT count(*) FROM system.locations")).isEqualTo("0");
  }

  @Test
  void aTableMayBeCalledLocation() {
    run("CREATE TABLE location (a INTEGER)");
    assertThat(run("GRANT SELECT ON location TO bob")).isEqualTo("GRANT");
  }

  @Test
  void noUrlLeadsOutside() throws IOException {
    Files.createSymbolicLink(lake.resolve("folder"), lake.resolve("../secret"));
    Files.createDirectory(lake.resolve("links"));
    Files.createSymbolicLink(lake.resolve("links/file.csv"), lake.resolve("../secret/a.csv"));
    for (String url :
        List.of(
            "@/../secret/a.csv",
            "@side/a.csv",
            "@*/a.csv",
            "@/folder/a.csv",
            "@/folder/*",
            "@/folder/missing",
            "@/links",
            "@/links/*.csv",
            "@/links/file.csv",
            "file://@/./../secret",
            "/")) {
      assertThat(error("SELECT * FROM read_csv('" + url + "')"))
          .as(url)
          .startsWith(DENIED)
          .doesNotContain("hidden_column");
    }
    for (String url :
        List.of(
            "@/%2e%2e/secret/a.csv", "@/{..,x}/secret/a.csv", "@/.?/secret/a.csv", "@/f*/a.csv")) {
      assertThat(error("SELECT * FROM read_csv('" + url + "')")).as(url).startsWith("58P01");
    }
    assertThat(error("SELECT * FROM read_csv('@/a.csv', '@side/a.csv')")).startsWith(DENIED);
    for (String url : List.of("@/../secret/b.csv", "@side/b", "@/folder/b.csv", "@/folder/new/b")) {
      assertThat(error("COPY (SELECT 1 AS a) TO '" + url + "'")).as(url).startsWith(DENIED);
    }
    run("COPY (SELECT 1 AS a) TO '@/links/file.csv'");
    assertThat(namesIn("../secret")).containsExactly("a.csv");
    assertThat(lake.resolve("../secret/a.csv")).hasContent("hidden_column\n2\n");
  }

  @Test
  void linksWithinTheLocationAreFollowedOnce() throws IOException {
    Files.createDirectory(lake.resolve("links"));
    Files.createSymbolicLink(lake.resolve("links/b.csv"), lake.resolve("a.csv"));
    Files.createSymbolicLink(lake.resolve("links/loop"), lake.resolve("links"));
    assertThat(run("SELECT * FROM read_csv('@/links')")).isEqualTo("1");
  }

  @Test
  void credentialsShowNowhere() {
    String create =
        "CREATE LOCATION s3 's3://b' WITH (endpoint 'http://127.0.0.1:1', access_key_id = 'TOPSECRET1', secret_access_key = 'TOPSECRET2'";
    admin.run("SET job_key = 'k'; " + create + ")");
    List<String> errors =
        Stream.of(
                create + ")",
                create + " 'TOPSECRET3')",
                create + ", region = TOPSECRET3)",
                create + ", region = 'TOPSECRET 3')",
                create + ", session_token 'TOPSECRET3",
                create.replace("LOCATION", "LOCATON") + ")",
                "EXPLAIN " + create + ")",
                "CREATE LOCATION u 's3://id:TOPSECRET@b/'",
                "CREATE OR REPLACE -- new\n LOCATION u 's3://b' WITH (tokn 'TOPSECRET')",
                "CREATE -- for the night\n USER u IDENTIFIED BY 'TOPSECRET'",
                "ALTER /* new */ USER u PASWORD 'TOPSECRET'",
                "CRAETE LOCATON u 's3://b' WITH (catalog 'jdbc', catalog_password 'TOPSECRET')",
                "CRAETE LOCATON u 's3://b' WITH (catalog_uri 'jdbc:x://c/d?pwd=TOPSECRET')",
                "CREATE EXTERNAL LOCATION u 's3://b' WITH (key_id 'TOPSECRET1', secret 'TOPSECRET2')",
                "CREATE SECRET s (TYPE s3, KEY_ID 'TOPSECRET')",
                "SELECT * FROM read_csv('s3://b/c', secret_access_key => 'TOPSECRET')",
                "CREATE TABLE t AS SELECT * FROM read_parquet('s3://b/c', aws_secret => 'TOPSECRET')",
                "SELECT * FROM read_csv('s3://id:TOP/TOPSECRET@b/c')",
                "COPY (SELECT 1) TO 's3://id:TOPSECRET@b/c'",
                "COPY (SELECT 1) TO 's3://b/c' (secret 'TOPSECRET')",
                "COPY (SELECT 1) TO 's3://b/c' (account_key 'TOPSECRET')",
                "CRAETE LOCATON u 's3://b' WITH (passwd 'TOPSECRET')",
                "SELECT * FROM read_csv('s3://b/c', api_key => 'TOPSECRET')",
                "SELECT * FROM read_csv('s3://b/c', \"secretAccessKey\" => 'TOPSECRET')",
                "SELECT * FROM read_csv('s3://b/c', accessKeyId => 'TOPSECRET')",
                "SELECT * FROM read_csv('https://b/c?X-Amz-Signature=TOPSECRET')",
                "SELECT * FROM read_csv('s3://b/c', 'id', 'TOPSECRET')",
                "CREATE TABLE t AS SELECT * FROM read_parquet('/c', 'id', 'TOP' || 'TOPSECRET')",
                "SELECT * FROM read_csv('s3://id:' || 'TOPSECRET' || '@b/c')",
                "SELECT * FROM read_csv(concat('s3://id', ':', 'TOPSECRET', '@b/c'))",
                "SELECT * FROM read_csv('s3://TOPSECRET@b/c')",
                "SELECT * FROM read_csv('/c', auth => 'TOPSECRET')",
                "SELECT * FROM read_csv('s3://b/c' 'TOPSECRET')",
                "SELECT * FROM read_csv('s3://b/c', 'TOPSECRET",
                "SELECT * FROM read_iceberg('lake', 'db.t', 'TOPSECRET')",
                "SELECT * FROM s3('https://b/c', 'id', 'TOPSECRET')",
                "CREATE VIEW v AS SELECT * FROM read_csv('s3://b/c', 'id', 'TOPSECRET')",
                "COPY (SELECT 1) TO 's3://b/c' (auth 'TOPSECRET')",
                "SELECT * FROM 's3://id:TOPSECRET@b/c'",
                "SELECT * FROM read_parquet('s3://b/unreachable')")
            .map(admin::error)
            .toList();
    assertThat(errors)
        .allSatisfy(
            error ->
                assertThat(error)
                    .doesNotContainIgnoringCase("TOPSECRET")
                    .doesNotContain("no error"));
    assertThat(errors.getLast()).startsWith("58030").contains("s3://b/unreachable");
    assertThat(admin.run("TABLE system.jobs") + admin.run("TABLE system.locations"))
        .contains("secret_access_key = '********'")
        .doesNotContainIgnoringCase("TOPSECRET");
  }

  @Test
  void filesAreSourcesForEveryKindOfStatement() {
    run("CREATE TABLE t AS SELECT 1::bigint AS a, 0 AS n");
    run(
        "BEGIN; INSERT INTO t SELECT a + 1, 0 FROM read_csv('@/a.csv'); COPY t TO '@/seen'; COMMIT");
    assertThat(
            run(
                "MERGE INTO t USING read_parquet('@/seen') f ON t.a = f.a + 1 WHEN MATCHED THEN UPDATE SET n = 5 WHEN NOT MATCHED THEN INSERT VALUES (9, 9)"))
        .isEqualTo("MERGE 2");
    run("DELETE FROM t WHERE a IN (" + READ + ")");
    assertThat(run("SELECT * FROM t ORDER BY a")).isEqualTo("2|5\n9|9");
  }
}
