package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A URL means the files that it names, and each value arrives in its own column, unchanged. */
class FileNamesAndValuesTest extends ExternalFilesTestBase {
  private static final String JSON_SAMPLE =
      ("{\"t\": 100, \"text\": \"" + "x".repeat(2000) + "\"}\n").repeat(11_000);

  @Test
  void aLateKeyIsAColumnOfItsOwn() throws IOException {
    write("a.jsonl", JSON_SAMPLE + "{\"t\": 7, \"T\": -5}\n{\"T\": -9, \"trace\": 1}\n");
    for (String options : List.of(", columns => 't BIGINT'", ", types => 't BIGINT'", "")) {
      assertThat(run("SELECT min(t), count(*) FROM read_json('@/a.jsonl'" + options + ")"))
          .isEqualTo("7|11002");
    }
  }

  @Test
  void typesThatTookAllLinesToFindAreKnownToTheNextStatement() throws IOException {
    write("a.jsonl", JSON_SAMPLE + "{\"t\": 1.5}\n");
    assertThat(run("SELECT min(t) FROM read_json('@/a.jsonl')")).isEqualTo("1.5");
    run("CREATE TABLE shape AS SELECT t FROM read_json('@/a.jsonl') WITH NO DATA");
    run("INSERT INTO shape VALUES (1.5)");
    assertThat(run("SELECT t FROM shape")).isEqualTo("1.5");
  }

  @Test
  void aKeyThatResemblesAFoldersColumnKeepsItsValues() throws IOException {
    write("in/region=EU/a.jsonl", "{\"Region\": \"Bavaria\"}\n");
    assertThat(run("SELECT * FROM read_json('@/in')")).isEqualTo("Bavaria|EU");
  }

  @Test
  void aFoldersValueKeepsItsText() throws IOException {
    write("in/prefix=+49/release=1.10/bay=1e3/kg=2.0/a.csv", "k\n1\n");
    assertThat(run("SELECT * FROM read_csv('@/in')")).isEqualTo("1|+49|1.10|1e3|2");
  }

  @Test
  void aTimeWithoutAnOffsetIsInTheSessionsZone() throws IOException {
    write("a.csv", "k,t\n1,2027-01-08 12:00:00\n");
    write("a.json", "{\"t\": \"2027-01-08 12:00:00\"}\n");
    run("SET TIME ZONE 'Europe/Berlin'");
    for (String format : List.of("csv", "json")) {
      assertThat(
              run(
                  "SELECT t::text FROM read_%1$s('@/a.%1$s', types => 't TIMESTAMPTZ')"
                      .formatted(format)))
          .isEqualTo("2027-01-08 12:00:00+01");
    }
  }

  @Test
  void overwriteFalseSparesAFile() throws IOException {
    var theirs = write("a.csv", "k\n7\n");
    assertThat(error("COPY (SELECT 1) TO '@/a.csv' (OVERWRITE false)")).startsWith("42710");
    assertThat(theirs).hasContent("k\n7\n");
    run("COPY (SELECT 1) TO '@/b.csv' (OVERWRITE false)");
    run("COPY (SELECT 1) TO '@/a.csv'");
    assertThat(theirs).hasContent("1\n").hasSameTextualContentAs(lake.resolve("b.csv"));
  }

  @Test
  void aFileThatHasTheNameOfAFolderIsADefiniteError() throws IOException {
    write("sales.parquet/part-0.parquet", "x");
    assertThat(error("COPY (SELECT 1) TO '@/sales.parquet'")).startsWith("58030");
  }

  @Test
  void aFolderReadsBackWithItsDelimiter() {
    run(
        "COPY (SELECT 1 AS id, 'a,b' AS name, 1.125 AS kg) TO '@/out' (FORMAT csv, HEADER, DELIMITER ';')");
    assertThat(run("SELECT * FROM read_csv('@/out')")).isEqualTo("1|a,b|1.125");
  }

  @Test
  void aFolderWithBracketsIsNoGlob() throws IOException {
    write("run1/a.csv", "k\n2\n");
    assertThat(run("SELECT k FROM read_csv('@/run[1]')")).isEqualTo("2");
    write("run[1]/a.csv", "k\n1\n");
    assertThat(run("SELECT k FROM read_csv('@/run[1]')")).isEqualTo("1");
    assertThat(run("SELECT k FROM read_csv('@/run[1]/*.csv')")).isEqualTo("1");
  }

  @Test
  void norIsANameWithBracketsBelowAWildcard() throws IOException {
    write("a/run1/x1.csv", "k\n1\n");
    write("b/run1/x1.csv", "k\n2\n");
    String sum = "SELECT sum(k) FROM read_csv('@/%s')";
    assertThat(run(sum.formatted("*/run[1]/*.csv"))).isEqualTo("3");
    write("b/run[1]/x1.csv", "k\n4\n");
    assertThat(run(sum.formatted("*/run[1]/x[1].csv"))).isEqualTo("4");
    write("b/run[1]/x[1].csv", "k\n8\n");
    assertThat(run(sum.formatted("*/run[1]/*.csv"))).isEqualTo("12");
    assertThat(run(sum.formatted("**/run[1]"))).isEqualTo("12");
    assertThat(run(sum.formatted("[ab]/run[1]/x[1].csv"))).isEqualTo("8");
    assertThat(run(sum.formatted("{a,c}/run[1]"))).isEqualTo("1");
  }

  @Test
  void foldersWithFixedPlacesAreNumbers() throws IOException {
    write("in/d=9.50/release=1.9/a.csv", "k\n1\n");
    write("in/d=10.25/release=1.10/a.csv", "k\n2\n");
    assertThat(run("SELECT d, length(release) FROM read_csv('@/in') ORDER BY d"))
        .isEqualTo("9.50|3\n10.25|4");
    assertThat(run("SELECT k FROM read_csv('@/in') WHERE d = 9.5")).isEqualTo("1");
  }

  @Test
  void paddedTextThatCopyWroteReadsBack() {
    String rows = "(VALUES (1, ' York'), (2, 'Leeds '), (4, 'Leeds'))";
    run("COPY %s TO '@/a.csv'".formatted(rows));
    run("COPY %s TO '@/b.csv' (HEADER)".formatted(rows));
    for (String file : List.of("a.csv", "b.csv")) {
      assertThat(
              run("SELECT column2 || '.' FROM read_csv('@/%s') ORDER BY column1".formatted(file)))
          .isEqualTo(" York.\nLeeds .\nLeeds.");
    }
    run("COPY (SELECT 1 AS id, ' York' AS \" city\") TO '@/out' (FORMAT csv, HEADER)");
    assertThat(run("SELECT * FROM read_csv('@/out')")).isEqualTo("1| York");
  }

  @Test
  void anUnderscoreHidesAFileOnlyIfItIsNotSpelledOut() throws IOException {
    write("in/early.csv", "k\n1\n");
    write("in/_late.csv", "k\n2\n");
    assertThat(run("SELECT sum(k) FROM read_csv('@/in/{early,_late}.csv')")).isEqualTo("3");
    assertThat(run("SELECT sum(k) FROM read_csv('@/in/*.csv')")).isEqualTo("1");
    assertThat(run("EXPLAIN SELECT k FROM read_csv('@/in')")).contains("_late.csv is passed over");
    write("in/_old/a.csv", "k\n4\n");
    assertThat(error("SELECT k FROM read_csv('@/in/{_old,new}/a.csv')"))
        .contains("_old, which is hidden");
  }

  @Test
  void twoSlashesInAKeyAreRefused() {
    assertThat(error("SELECT * FROM read_csv('s3://b/in//day.csv')")).startsWith("22023");
    assertThat(error("COPY (SELECT 1) TO 's3://b/./day.csv'")).startsWith("22023");
    assertThat(error("CREATE LOCATION doubled 's3://b/lake//x'")).startsWith("22023");
  }

  @Test
  void aRowThatEqualsTheHeaderReadsBack() {
    for (String name : List.of("name", "last, first")) {
      run(
          "COPY (SELECT * FROM (VALUES ('Ann', 'Leeds'), ('%1$s', 'city'), ('Bob', 'York')) v(\"%1$s\", city)) TO '@/a.csv' (HEADER)"
              .formatted(name));
      assertThat(run("SELECT * FROM read_csv('@/a.csv')").lines())
          .containsExactlyInAnyOrder("Ann|Leeds", name + "|city", "Bob|York");
    }
  }

  @Test
  void aJsonLineWithoutItsFoldersKeyHasTheFoldersValue() throws IOException {
    write("in/day=1/a.jsonl", "{\"id\": 1}\n");
    write("in/day=2/a.jsonl", "{\"id\": 2, \"day\": 2}\n{\"id\": 3}\n");
    assertThat(run("SELECT id, day FROM read_json('@/in') ORDER BY id").lines())
        .containsExactly("1|1", "2|2", "3|2");
    write("in/day=3/a.jsonl", "{\"id\": 4, \"day\": 5}\n");
    assertThat(error("SELECT id, day FROM read_json('@/in')")).contains("other values than");
  }
}
