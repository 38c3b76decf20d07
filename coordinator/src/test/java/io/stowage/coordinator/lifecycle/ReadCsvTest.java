package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.external.ExternalSplit;
import io.stowage.model.stage.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadCsvTest extends ExternalFilesTestBase {
  private static final int ROWS = 400_000;

  /** About 22 MB, which is more than the sample from which types are inferred. */
  private static String largeText(IntFunction<String> noteOfRow) {
    return IntStream.range(0, ROWS)
        .mapToObj(i -> i + "," + noteOfRow.apply(i) + "\r\n")
        .collect(Collectors.joining("", "id,note\r\n", ""));
  }

  private static String plainNote(int row) {
    return "a note that is long enough to fill a file " + row;
  }

  @Test
  void infersTypesAcrossCompressedFilesWithDifferentColumns() throws IOException {
    write("c/1.csv", "\uFEFFid,zip,day\n1,007,2024-01-01\n");
    writeWithDuckDb("c/2.csv.gz", "SELECT '2024-01-02 03:00' AS day, 2.5 AS id", "");
    writeWithDuckDb(
        "c/3.csv.zst", "SELECT 3 AS id, 'a,' || chr(10) || '\"' AS note, 12 AS zip", "");
    write("c/empty.csv", "");
    assertThat(run("SELECT * FROM read_csv('@/c')"))
        .isEqualTo(
            "1|007|2024-01-01 00:00:00|NULL\n2.5|NULL|2024-01-02 03:00:00|NULL\n3|12|NULL|a,\n\"");
  }

  @Test
  void whatACopyOfNoRowsHasWrittenIsReadByItsDeclaredColumns() {
    for (String name : List.of("folder", "one.csv", "one.csv.gz")) {
      String copy = "COPY (SELECT 1 AS id, 'x' AS note WHERE %s) TO '@/%s' (FORMAT csv, OVERWRITE)";
      String read = "SELECT * FROM read_csv('@/%s', header => false, columns => '%s')";
      run(copy.formatted(false, name));
      assertThat(run(read.formatted(name, "id INTEGER, note"))).isEmpty();
      run(copy.formatted(true, name));
      assertThat(run(read.formatted(name, "id INTEGER, note"))).isEqualTo("1|x");
      assertThat(error(read.formatted(name, "id INTEGER, note, more"))).startsWith("42703");
    }
  }

  @Test
  void aDeclaredCharOrNumericIsWhatItIsInATable() throws IOException {
    write("c/p=x  /a.csv", "c,n\na  ,1.5\na,100\n");
    String file = "read_csv('@/c', types => 'c CHAR(3), p CHAR(3), n NUMERIC')";
    assertThat(run("SELECT n::text, octet_length(c) FROM " + file + " WHERE c = 'a' AND p = 'x'"))
        .isEqualTo("1.5|3\n100|3");
    write("long.csv", "c\nabcd\n");
    assertThat(error("SELECT * FROM read_csv('@/long.csv', types => 'c CHAR(3)')"))
        .startsWith("22001")
        .contains("long.csv");
  }

  @Test
  void takesADialectAndNamesForFilesWithoutAHeader() throws IOException {
    write("a.tsv", "1\t'x\ty'\tNA\n2\tz\t5\n");
    String file =
        "read_csv('@/a.tsv', header => false, delimiter => '\\t', quote => '''', null => 'NA'";
    assertThat(run("SELECT column2, column3 + 1 FROM " + file + ")")).isEqualTo("x\ty|NULL\nz|6");
    assertThat(
            run(
                "SELECT k, name FROM "
                    + file
                    + ", columns => 'k DECIMAL(3, 1), name') WHERE k > 1"))
        .isEqualTo("2.0|z");
    assertThat(error("SELECT * FROM " + file + ", sep => ',')"))
        .startsWith("22023")
        .contains("delimiter");
  }

  @Test
  void splitsALargeFileAndKeepsItsOrder() throws IOException {
    write("large.csv", largeText(ReadCsvTest::plainNote));
    List<Task> tasks = recordTasks();
    run("CREATE TABLE t AS SELECT * FROM read_csv('@/large.csv')");
    assertThat(splitsOf(tasks)).hasSize(4);
    assertThat(run("SELECT id FROM t").lines().mapToInt(Integer::parseInt).toArray())
        .isEqualTo(IntStream.range(0, ROWS).toArray());

    tasks.clear();
    assertThat(run("SELECT id FROM read_csv('@/large.csv') LIMIT 1")).isEqualTo("0");
    assertThat(splitsOf(tasks)).allMatch(ExternalSplit::isWhole);
  }

  /** The quoted lines look like rows, and come after the sample. The last cut falls among them. */
  @Test
  void aCutWithinQuotesIsFoundAndTheFileIsReadWhole() throws IOException {
    String quoted = "\"" + "\n-1,not a row".repeat(100_000) + "\"";
    write("large.csv", largeText(row -> row == 305_000 ? quoted : plainNote(row)));
    List<Task> tasks = recordTasks();
    String load = "SELECT count(*), min(id) FROM read_csv('@/large.csv', columns => 'id BIGINT')";
    assertThat(run(load)).isEqualTo(ROWS + "|0");
    assertThat(splitsOf(tasks))
        .anyMatch(ExternalSplit::isWhole)
        .anyMatch(split -> !split.isWhole());
  }

  @Test
  void aLateValueThatDefiesTheInferredTypeIsAnErrorWithItsLine() throws IOException {
    write("large.csv", largeText(ReadCsvTest::plainNote) + "007,late\r\n");
    assertThat(error("CREATE TABLE t AS SELECT * FROM read_csv('@/large.csv')"))
        .startsWith("22P02")
        .contains("large.csv, line 400002, column id", "types =>");
    assertThat(
            run("SELECT id FROM read_csv('@/large.csv', types => 'id TEXT') WHERE note = 'late'"))
        .isEqualTo("007");
  }

  @Test
  void oddLinesLongAfterTheSampleAreReadAsThoseWithinIt() throws IOException {
    String late = "400000,12\" pipe\r\n\r\n,\r\nid,note\r\n\"\",27\" screen\r\n";
    write(
        "large.csv",
        ("Notes\r\n\r\n" + largeText(ReadCsvTest::plainNote) + late).replace(',', ';'));
    List<Task> tasks = recordTasks();
    assertThat(
            run(
                "SELECT count(*), max(id), min(note) FROM read_csv('@/large.csv', empty_rows => false)"))
        .isEqualTo("400002|400000|12\" pipe");
    assertThat(splitsOf(tasks)).hasSize(4);
  }

  @Test
  void aLateValueThatTheSampleDoesNotExplainIsAnErrorWithItsLine() throws IOException {
    String rows = "1,5;15/03/2026;;a note that is long enough to fill a file\n".repeat(300_000);
    write("large.csv", "kg;sent;paid;note\n" + rows + "1.5;03/15/2026;9;x\n");
    for (var advice :
        Map.of("kg", "decimal =>", "sent", "date_order =>", "paid", "types =>").entrySet()) {
      assertThat(error("SELECT max(%s) FROM read_csv('@/large.csv')".formatted(advice.getKey())))
          .contains("large.csv, line 300002, column " + advice.getKey(), advice.getValue());
    }
  }

  @Test
  void anInstantIsTheSameInEveryZone() throws IOException {
    write("a.csv", "At\n2026-03-04T23:30:00.000Z\n");
    run("SET timezone = 'Europe/Berlin'");
    assertThat(run("SELECT \"At\"::timestamptz FROM read_csv('@/a.csv')"))
        .isEqualTo("2026-03-05 00:30:00+01");
    assertThat(error("SELECT At FROM read_csv('@/a.csv')"))
        .startsWith("42703")
        .contains("\"At\", which needs");
  }

  @Test
  void badFilesAreNamed() throws IOException {
    write("short.csv", "a,b\n1,2\n3\n");
    assertThat(error("SELECT * FROM read_csv('@/short.csv')"))
        .startsWith("22P04")
        .contains("short.csv, line 3");
    write("mark.csv", "a\n1\n\\.\n2\n");
    assertThat(error("SELECT * FROM read_csv('@/mark.csv')"))
        .startsWith("22P04")
        .contains("mark.csv");
    write("a.json", "{\"a\": 1}");
    assertThat(error("SELECT * FROM read_csv('@/a.json')")).contains("a.json is JSON");
    for (String name : List.of("cut.csv.gz", "cut.csv.zst")) {
      writeWithDuckDb(name, "SELECT md5(i::text) AS code FROM range(50000) g(i)", "");
      byte[] bytes = Files.readAllBytes(lake.resolve(name));
      Files.write(lake.resolve(name), Arrays.copyOf(bytes, bytes.length - 100));
      assertThat(error("SELECT count(*) FROM read_csv('@/" + name + "', columns => 'code TEXT')"))
          .startsWith("22P04")
          .contains(name);
    }
  }

  @Test
  void aDeclaredColumnThatNoSampledFileHasIsLookedFor() throws IOException {
    for (int day = 0; day < 100; day++) {
      write("grown/%03d.csv".formatted(day), day + (day < 98 ? ",x\n" : ",x,7\n"));
      write("upper/%03d.csv".formatted(day), "ID\n" + day + "\n");
    }
    assertThat(
            run(
                "SELECT sum(weight) FROM read_csv('@/grown', header => false, columns => 'id INTEGER, note TEXT, weight INTEGER')"))
        .isEqualTo("14");
    assertThat(run("SELECT sum(id) FROM read_csv('@/upper', columns => 'id INTEGER')"))
        .isEqualTo("4950");
    assertThat(error("SELECT sum(no) FROM read_csv('@/upper', columns => 'no INTEGER')"))
        .startsWith("42703");
  }

  @Test
  void aStrayCarriageReturnMakesNoRow() throws IOException {
    write("stray.csv", "note\none\ntwo\rand a half\n");
    assertThat(error("SELECT * FROM read_csv('@/stray.csv')"))
        .startsWith("22P04")
        .contains("stray.csv, line 3");
    write("old.csv", "note\rone\rtwo\r");
    assertThat(run("SELECT * FROM read_csv('@/old.csv')")).isEqualTo("one\ntwo");
  }

  @Test
  void noInferredTypeDropsDigits() throws IOException {
    write(
        "n.csv",
        "id,x\n9007199254740992,0.30000000000000004\n9007199254740993,0.10000000000000001\n0.5,1\n");
    assertThat(run("SELECT count(DISTINCT id), max(x * 2) FROM read_csv('@/n.csv')"))
        .isEqualTo("3|2");
  }

  @Test
  void anErrorOnRowsFromAWrongCutDoesNotFailTheJob() throws IOException {
    write(
        "notes.csv",
        "id,note\n"
            + "1,plain\n".repeat(500_000)
            + "1,\"a pasted table:\n"
            + "0,quoted\n".repeat(500_000)
            + "0,end\"\n"
            + "1,plain\n".repeat(500_000));
    // The task that would find the wrong cut does not get to it in the first attempt.
    AtomicBoolean first = new AtomicBoolean(true);
    try (InMemoryTestCluster.PausePoint held = new InMemoryTestCluster.PausePoint()) {
      beforeEachTask(
          task -> {
            if (splitsOf(List.of(task)).stream()
                    .anyMatch(split -> split.offset() == 0 && !split.isWhole())
                && first.getAndSet(false)) {
              held.stay();
            }
          });
      assertThat(
              run(
                  "SELECT sum(1 / id) FROM read_csv('@/notes.csv', columns => 'id INTEGER, note TEXT')"))
          .isEqualTo("1000001");
    }
  }

  @Test
  void aFirstValueThatStartsWithAByteOrderMarkKeepsIt() {
    run("COPY (SELECT chr(65279) || 'a') TO '@/one.csv'");
    assertThat(run("SELECT length(column1) FROM read_csv('@/one.csv', header => false)"))
        .isEqualTo("2");
  }

  @Test
  void csvThatOnlyStartsLikeAnotherFormatIsRead() throws IOException {
    for (String value : List.of("PAR1", "{}", "[1]", "[2027-01-05 10:00] left")) {
      write("a.csv", value + ",1\n");
      assertThat(run("SELECT * FROM read_csv('@/a.csv', header => false)")).isEqualTo(value + "|1");
    }
  }

  @Test
  void aTimeThatEndsInZIsThatInstantInEveryZone() throws IOException {
    write("a.csv", "at\n2027-01-05T10:00:00Z\n");
    run("SET timezone = 'Asia/Tokyo'");
    assertThat(run("SELECT at FROM read_csv('@/a.csv', types => 'at TIMESTAMPTZ')"))
        .isEqualTo("2027-01-05 19:00:00+09");
  }
}
