package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** COPY FROM a URL, with and without a ledger. */
class LedgerLoadTest extends ExternalFilesTestBase {
  private static final String LOAD = "COPY t FROM '@/in' (FORMAT csv, HEADER, LEDGER t_files)";

  @BeforeEach
  void createTable() {
    run("CREATE TABLE t (k INTEGER, note VARCHAR(5))");
  }

  private String load() {
    return client.message(at(LOAD));
  }

  private String errorOf(String message) {
    return SessionTestClient.errorOf(client.startMessage(at(message)));
  }

  @Test
  void loadsOnlyNewFilesAndAnEmptyFolderIsNoError() throws IOException {
    assertThat(load()).isEqualTo("COPY 0");
    write("in/b.csv", "k,note\n1,a\n2,b\n");
    assertThat(load()).isEqualTo("COPY 2");
    assertThat(load()).isEqualTo("COPY 0");
    write("in/a's.csv", "NOTE,K\r\nc,3\r\n");
    assertThat(load()).isEqualTo("COPY 1");
    assertThat(run("SELECT * FROM t ORDER BY k")).isEqualTo("1|a\n2|b\n3|c");
    assertThat(run("SELECT url FROM t_files ORDER BY url"))
        .isEqualTo(at("file://@/in/a's.csv\nfile://@/in/b.csv"));
  }

  @Test
  void aFileThatLacksAColumnIsRefusedAloneAndBesideTheNext() throws IOException {
    write("in/monday.csv", "k,remark\n1,a\n");
    assertThat(errorOf(LOAD)).startsWith("42703");
    write("in/tuesday.csv", "k,note\n2,b\n");
    assertThat(errorOf(LOAD)).startsWith("42703").contains("monday.csv");

    assertNothingIsLoaded(LOAD);
  }

  @Test
  void soIsAJsonFileOfOtherKeys() throws IOException {
    String load = "COPY t FROM '@/in' (FORMAT json, LEDGER t_files)";
    write("in/a.json", "{\"k\": 1, \"note\": \"a\"}\n");
    write("in/foreign.json", "{\"depot\": \"Leeds\"}\n");
    assertThat(errorOf(load)).contains("foreign.json");

    assertNothingIsLoaded(load);
  }

  /** A load that finds no file makes the ledger, if the failed ones have left none. */
  private void assertNothingIsLoaded(String load) {
    assertThat(client.message(at(load.replace("@/in", "@/empty")))).isEqualTo("COPY 0");
    assertThat(run("SELECT (SELECT count(*) FROM t), count(*) FROM t_files")).isEqualTo("0|0");
  }

  @Test
  void aFileThatIsStillBeingUploadedWaitsForItsName() throws IOException {
    write("in/a.csv.filepart", "k,note\n1,a\n2,");
    assertThat(load()).isEqualTo("COPY 0");
    write("in/b.csv", "k,note\n3,c\n");
    assertThat(load()).isEqualTo("COPY 1");
    assertThat(error("SELECT * FROM read_csv('@/in')")).startsWith("55000").contains("filepart");
    assertThat(run("SELECT count(*) FROM read_csv('@/in/*.filepart')")).isEqualTo("2");
  }

  @Test
  void aChangedFileIsAnErrorAndNothingIsLoaded() throws IOException {
    write("in/a.csv", "k,note\n1,a\n");
    assertThat(load()).isEqualTo("COPY 1");
    write("in/a.csv", "k,note\n1,a\n2,b\n");
    write("in/b.csv", "k,note\n3,c\n");
    assertThat(errorOf(LOAD)).startsWith("55000").contains("a.csv has changed");
    assertThat(client.message(at("DELETE FROM t; DELETE FROM t_files; " + LOAD)))
        .isEqualTo("COPY 3");
  }

  @Test
  void aBadFileOrARollbackLeavesTheLedgerAsItWas() throws IOException {
    assertThat(load()).isEqualTo("COPY 0");
    write("in/a.csv", "k,note\n1,too long\n");
    assertThat(errorOf(LOAD)).startsWith("22001");
    run("BEGIN; SAVEPOINT s");
    assertThat(error(LOAD)).startsWith("22001");
    run("ROLLBACK TO s; COMMIT");
    assertThat(run("SELECT count(*) FROM t_files")).isEqualTo("0");
    write("in/a.csv", "k,note\n1,a\n");
    run("BEGIN; " + LOAD + "; ROLLBACK");
    assertThat(run("SELECT count(*) FROM t_files")).isEqualTo("0");
    assertThat(load()).isEqualTo("COPY 1");
  }

  @Test
  void aRepeatUnderAKeyGetsTheFirstCountAndLoadsNothing() throws IOException {
    for (String key : List.of("first", "none")) {
      write("in/" + key + ".csv", key.equals("first") ? "k,note\n1,a\n" : "");
      String keyed = at("SET job_key = '%s'; %s".formatted(key, LOAD));
      String tag = client.message(keyed);
      Path later = write("in/later.csv", "k,note\n2,b\n");
      assertThat(client.message(keyed)).isEqualTo(tag);
      Files.delete(later);
    }
    assertThat(run("SELECT count(*) FROM t")).isEqualTo("1");
  }

  @Test
  void aLedgerWithoutItsKeyIsRefused() throws IOException {
    write("in/a.csv", "k,note\n1,a\n");
    run("CREATE TABLE t_files (url TEXT, size BIGINT, version TEXT)");
    assertThat(errorOf(LOAD)).startsWith("42P10");
  }

  @Test
  void loadersWithDifferentSearchPathsShareTheLedgerBesideTheTable() throws IOException {
    write("in/a.csv", "k,note\n1,a\n");
    run("CREATE SCHEMA ann; SET search_path = ann, public");
    assertThat(load()).isEqualTo("COPY 1");
    run("SET search_path = public");
    assertThat(load()).isEqualTo("COPY 0");
    assertThat(run("SELECT count(*) FROM public.t_files")).isEqualTo("1");
  }

  @Test
  void withoutALedgerEveryFileIsLoadedEachTime() throws IOException {
    writeWithDuckDb(
        "in/day=2027-01-05/a.parquet", "SELECT 1.25 AS kg, [1, 2] AS stops, 'x' AS other", "");
    run("CREATE TABLE u (day DATE, kg NUMERIC, stops INTEGER[], source TEXT, n INTEGER DEFAULT 7)");
    String copy = "COPY u (kg, source, stops, day) FROM '@/in' (FILENAME source)";
    assertThat(List.of(run(copy), run(copy))).containsOnly("COPY 1");
    assertThat(run("SELECT *, count(*) FROM u GROUP BY 1, 2, 3, 4, 5"))
        .isEqualTo(at("2027-01-05|1.25|{1,2}|file://@/in/day=2027-01-05/a.parquet|7|2"));
    assertThat(error("COPY u FROM '@/in'")).startsWith("42703");
    assertThat(error("COPY u FROM '@/none'")).startsWith("58P01");
    assertThat(error("COPY u FROM '@-beside/a.csv' CSV HEADER")).startsWith("42501");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json"})
  void readersTellEachRowsFile(String format) throws IOException {
    for (int k = 1; k <= 2; k++) {
      write("in/" + k, format.equals("csv") ? "k\n" + k + "\n" : "{\"k\": " + k + "}\n");
    }
    String from = " FROM read_%s('@/in', filename => true)".formatted(format);
    assertThat(run("SELECT *" + from + " ORDER BY k"))
        .isEqualTo(at("1|file://@/in/1\n2|file://@/in/2"));
    assertThat(run("SELECT filename" + from + " WHERE filename LIKE '%2'"))
        .isEqualTo(at("file://@/in/2"));
    assertThat(error("SELECT * FROM read_%s('@/in', filename => 'k')".formatted(format)))
        .startsWith("42701");
  }
}
