package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.stage.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old rows go into folders of files, and stay readable through a view. */
class ColdYearsTest extends ExternalFilesTestBase {
  private static final String EXPORT =
      "COPY scans TO '@/cold' (PARTITION_BY (day, depot), OVERWRITE)";

  @BeforeEach
  void createScans() {
    run(
        """
        CREATE TABLE scans PARTITIONED BY HASH (id) AS
        SELECT i AS id, DATE '2020-01-01' + i % 3 AS day,
               (ARRAY['007', 'NULL', '', 'a/b c=*%41', '..', NULL])[1 + i / 3 % 6] AS depot
        FROM generate_series(1, 1800) g(i)""");
  }

  private List<String> files() throws IOException {
    try (Stream<Path> all = Files.walk(lake)) {
      return all.filter(Files::isRegularFile)
          .map(file -> lake.relativize(file).toString())
          .toList();
    }
  }

  @Test
  void aCopyWritesAFolderForEachValueAndReadsBackAsItWas() throws IOException {
    assertThat(run(EXPORT)).isEqualTo("COPY 1800");
    assertThat(namesIn("cold"))
        .containsExactly("_SUCCESS", "day=2020-01-01", "day=2020-01-02", "day=2020-01-03");
    assertThat(namesIn("cold/day=2020-01-01")).hasSize(6);
    assertThat(run("SELECT * FROM read_parquet('@/cold') ORDER BY id"))
        .isEqualTo(run("SELECT * FROM scans ORDER BY id"));
    assertThat(
            duckDb(
                "SELECT count(*) FROM read_parquet('@/cold/*/*/*.parquet') WHERE day = '2020-01-02' AND depot = 'a/b c=*%41'"))
        .isEqualTo("100");
    List<Task> tasks = recordTasks();
    assertThat(
            run(
                "SELECT count(id) FROM read_parquet('@/cold') WHERE day = '2020-01-02' AND depot = 'NULL'"))
        .isEqualTo("100");
    assertThat(splitsOf(tasks))
        .isNotEmpty()
        .allMatch(split -> split.file().object().url().contains("day=2020-01-02/depot=%4EULL/"));
  }

  @Test
  void aPeriodWithoutRowsCanBeReadAloneAndBesideOthers() {
    for (String format : List.of("parquet", "csv")) {
      String copy =
          "COPY (SELECT * FROM scans WHERE id %%s) TO '@/%s/%%s' (FORMAT %s, PARTITION_BY (day, depot))"
              .formatted(format, format.equals("csv") ? "csv, HEADER" : format);
      String count = "SELECT count(day) FROM read_%1$s('@/%1$s')".formatted(format);
      run(copy.formatted("IS NULL", "a"));
      assertThat(run(count)).isEqualTo("0");
      run(copy.formatted("= 2", "b"));
      assertThat(run(count + " WHERE day > DATE '2000-01-01'")).isEqualTo("1");
    }
  }

  @Test
  void overwritingReplacesAllFoldersButNotThoseOfOtherCopies() throws IOException {
    run(EXPORT);
    run(
        "COPY (SELECT * FROM scans WHERE id <= 2) TO '@/cold' (FORMAT csv, HEADER, PARTITION_BY day, OVERWRITE)");
    assertThat(files()).hasSize(3);
    assertThat(run("SELECT sum(id) FROM read_csv('@/cold')")).isEqualTo("3");
    assertThat(
            error(
                "COPY (SELECT 1 / (id - 900), day FROM scans) TO '@/cold' (PARTITION_BY day, OVERWRITE)"))
        .startsWith("22012");
    assertThat(files()).hasSize(3);
    run("COPY scans TO '@/all/year=2020' (PARTITION_BY day)");
    assertThat(error("COPY scans TO '@/all' (PARTITION_BY day, OVERWRITE)")).startsWith("42710");
  }

  @Test
  void noSubfolderOfAnUnfinishedCopyIsRead() throws IOException {
    run(EXPORT);
    write("cold/_INCOMPLETE", "x");
    assertThat(error("SELECT count(*) FROM read_parquet('@/cold/day=2020-01-01')"))
        .startsWith("55000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'@/x' (PARTITION_BY nothing) | 42703", "'@/x' (PARTITION_BY (day, day)) | 42701",
        "'@/x' (PARTITION_BY at) | 0A000", "'@/x.parquet' (PARTITION_BY day) | 22023"
      })
  void unsuitablePartitionsAreRefused(String target, String code) {
    assertThat(error("COPY (SELECT *, now() AS at FROM scans) TO " + target)).startsWith(code);
  }

  @Test
  void aViewReadsFilesWithItsOwnersRight() {
    run(EXPORT);
    run(
        "CREATE VIEW all_years AS SELECT * FROM scans UNION ALL SELECT * FROM read_parquet('@/cold') WHERE id <= 10");
    run(
        "CREATE VIEW few AS SELECT id FROM read_parquet('@/cold') WHERE id <= 10; GRANT SELECT ON all_years, few TO PUBLIC");
    admin.run("CREATE USER reader");
    SessionTestClient reader = cluster.first().connect("reader");
    assertThat(reader.run("SELECT count(*) FROM all_years")).isEqualTo("1810");
    assertThat(reader.run("SELECT count(*) FROM few WHERE 1 / (id - 11) <= 0")).isEqualTo("10");
    assertThat(reader.error("EXPLAIN SELECT * FROM few"))
        .startsWith("42501")
        .contains("read_parquet")
        .doesNotContain("0view", "/cold");
    assertThat(reader.error(at("SELECT * FROM few, read_parquet('@/cold')"))).startsWith("42501");
    assertThat(reader.error(at("SELECT * FROM few, read_parquet('@/cold', \"0view\" => 'few')")))
        .startsWith("22023");
    admin.run("REVOKE SELECT ON LOCATION lake FROM ann");
    assertThat(reader.error("SELECT * FROM few")).startsWith("42501");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", types => 'n INT'"})
  void noErrorOrNoticeQuotesARowThatAViewOfFilesHides(String options) throws IOException {
    String good = "who,n\n" + "me,5\n".repeat(30_000);
    write("in/a.csv", good);
    run(
        "CREATE VIEW few AS SELECT * FROM read_csv('@/in'%s) WHERE who = 'me'; GRANT SELECT ON few TO PUBLIC"
            .formatted(options));
    admin.run("CREATE USER reader");
    SessionTestClient reader = cluster.first().connect("reader");
    assertThat(reader.error("SELECT who::int FROM few")).contains("\"me\"");

    write("in/b.csv", good + "secret,1,2\n");
    assertThat(error("TABLE few")).contains("secret");
    assertThat(reader.error("TABLE few")).startsWith("22P04").doesNotContain("secret");

    write("in/b.csv", good + "you,secret\n");
    if (options.isEmpty()) {
      assertThat(noticesOf(client)).contains("secret");
      assertThat(noticesOf(reader)).isEmpty();
    } else {
      assertThat(error("TABLE few")).contains("secret");
      for (String read :
          List.of("TABLE few", "SELECT sum(n) FROM few", "COPY (TABLE few) TO STDOUT")) {
        assertThat(reader.error(read)).startsWith("22P02").doesNotContain("secret");
      }
    }
    assertThat(reader.run("SELECT error FROM system.jobs")).doesNotContain("secret");
  }

  private static String noticesOf(SessionTestClient reader) {
    reader.run("SELECT max(n) FROM few");
    return String.join("\n", reader.session().takeNotices());
  }

  @Test
  void noQuotedNameBorrowsTheRightOfAViewsOwner() throws IOException {
    write("in/a.csv", "x\n1\n");
    run("CREATE VIEW v AS SELECT * FROM read_csv('@/in') WHERE x > 1; GRANT SELECT ON v TO PUBLIC");
    admin.run("CREATE USER reader");
    SessionTestClient reader = cluster.first().connect("reader");
    for (String url : List.of("@/in", "@/in/a\".\"csv")) {
      assertThat(reader.error(at("SELECT * FROM v, \"read_csv('" + url + "', 0view => 'v')\" f")))
          .startsWith("42939");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"read_parquet('@/cold')", "read_postgres('ops', 't')"})
  void aQueryOfTheCatalogsSaysThatItReadsNoSource(String call) {
    assertThat(error("SELECT * FROM pg_class, " + call))
        .startsWith("0A000")
        .contains("two queries");
  }

  @Test
  void aViewKeepsItsColumnsWhateverFilesCome() throws IOException {
    write("in/b.csv", "x,y\n1,2\n");
    run("CREATE VIEW v AS SELECT * FROM read_csv('@/in', header => TRUE, filename => 'f')");
    run("CREATE MATERIALIZED VIEW m AS SELECT sum(y) FROM read_csv('@/in')");
    write("in/a.csv", "z,y,x\n0,4,3\n");
    assertThat(run("SELECT x, y, right(f, 5) FROM v ORDER BY x")).isEqualTo("1|2|b.csv\n3|4|a.csv");
    assertThat(run("REFRESH MATERIALIZED VIEW m; SELECT * FROM m")).isEqualTo("6");
    assertThat(error("CREATE VIEW w AS SELECT * FROM read_csv('@' || '/in')")).startsWith("0A000");
  }

  /** Each value lies in one of the five row groups. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "concat('é', lpad(i::text, 5, '0')) | 'é05000'",
        "(i - 5000)::decimal(9, 2) | 0",
        "(-i)::decimal(30, 4) | -5000",
        "TIME '00:00' + i * INTERVAL '1 second' | '01:23:20'",
        "(TIMESTAMP '1969-12-31 23:00' + i * INTERVAL '1 second')::timestamp_ms | '1970-01-01 00:23:20'",
        "(TIMESTAMP '1969-12-31 23:00' + i * INTERVAL '1 second')::timestamp_ns | '1970-01-01 00:23:20'"
      })
  void rowGroupsAreSkippedByTheirBounds(String column, String value) throws IOException {
    writeWithDuckDb(
        "g.parquet",
        "SELECT %s AS c FROM range(10240) r(i)".formatted(column),
        "(ROW_GROUP_SIZE 2048)");
    for (String test : List.of("<", ">=", "=")) {
      String query =
          "SELECT count(*) FROM read_parquet('@/g.parquet') WHERE c %s %s".formatted(test, value);
      assertThat(run(query)).isEqualTo(duckDb(query));
    }
    assertThat(client.lastJob("scanned_rows")).isEqualTo("2048");
  }
}
