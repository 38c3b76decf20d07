package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A COPY from a URL guesses nothing, and what it makes of a file does not depend on the others. */
class CopyFromUrlTest extends ExternalFilesTestBase {
  private record Case(String columns, String options, String text) {}

  private static final String NUMBERS = "id INT, kilos NUMERIC";
  private static final String TEXTS = "code TEXT, name TEXT";
  private static final List<Case> CASES =
      List.of(
          new Case(NUMBERS, "HEADER", "id,kilos\n1,5\n,\n"),
          new Case(NUMBERS, "HEADER", "id,kilos\n1,NA\n2,5\n"),
          new Case(NUMBERS, "HEADER, NULL 'NA'", "id,kilos\n1,NA\n2,5\n"),
          new Case(NUMBERS, "HEADER", "id,kilos\n1,\"1,234.5\"\n"),
          new Case(NUMBERS, "HEADER", "id,kilos\n1,\"\"\n"),
          new Case(NUMBERS, "HEADER", "id,kilos\n1,5\n\n2,6\n"),
          new Case(NUMBERS, "HEADER", "id,kilos\n1,5\nid,kilos\n2,6\n"),
          new Case(NUMBERS, "HEADER", "id;kilos\n1;5\n"),
          new Case(NUMBERS, "HEADER, DELIMITER ';'", "id;kilos\n1;1.250\n2;007\n"),
          new Case(NUMBERS, "HEADER, DELIMITER ';'", "id;kilos\n1;1,5\n"),
          new Case(NUMBERS, "HEADER false", "1,12,50\n2,7,25\n"),
          new Case(NUMBERS, "HEADER false", "1,12\n2,7\n"),
          new Case("id INT, day DATE", "HEADER", "id,day\n1,46085\n"),
          new Case("id INT, day DATE", "HEADER", "id,day\n1,04.03.2026\n"),
          new Case(TEXTS, "HEADER", "code, name\nHAM, x \n"),
          new Case(TEXTS, "HEADER", "code,name\nHAM,\" x\"\n\"\",\"\"\ncode,name\nTotal,5\n"),
          new Case(TEXTS, "HEADER", "code,name\nHAM,\"a\\\"\"b\"\n"),
          new Case(TEXTS, "NULL ''", "HAM,Hamburg\nBRE,Bremen\n"),
          new Case("note TEXT", "NULL ''", "a;b\n\nc|d\n"));

  private String rowsAfter(String columns, Supplier<String> load) {
    run("CREATE OR REPLACE TABLE t (%s)".formatted(columns));
    try {
      var _ = load.get();
    } catch (StowageException e) {
      assertThat(e.state().code()).as(e.getMessage()).matches("22...|42703");
      return "refused, with " + run("SELECT count(*) FROM t");
    }
    return run("SELECT * FROM t ORDER BY 1");
  }

  @Test
  void aFileIsReadAsItIsFromAClient() throws IOException {
    for (Case each : CASES) {
      String file = "%d.csv".formatted(CASES.indexOf(each));
      String options = " (FORMAT csv, %s)".formatted(each.options());
      write(file, each.text());
      assertThat(rowsAfter(each.columns(), () -> run("COPY t FROM '@/" + file + "'" + options)))
          .as("%s", each)
          .isEqualTo(
              rowsAfter(
                  each.columns(), () -> client.copy("COPY t FROM STDIN" + options, each.text())));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A,12\" pipe\nB,tap\nC,8\" pipe\n",
        "A,the \"big\" one\nB,tap\n",
        "A, \"x\"\nB,tap\n",
        "A,\"x\" \nB,tap\n",
        "A,\"a \\\"b\\\" c\"\nB,tap\n"
      })
  void aQuoteWithTwoReadingsIsRefused(String lines) throws IOException {
    write("in.csv", "code,name\n" + lines);
    run("CREATE TABLE t (%s)".formatted(TEXTS));

    assertThat(error("COPY t FROM '@/in.csv' (HEADER)")).contains("line 2", "quote");
    assertThat(run("COPY t FROM '@/in.csv' (HEADER, MAX_BAD_LINES 2); TABLE t")).isEqualTo("B|tap");
    assertThat(run("COPY t FROM '@/in.csv' (HEADER, QUOTE '')"))
        .isEqualTo("COPY " + lines.lines().count());
  }

  @Test
  void aBadLineIsSetAsideWithAllLinesOfItsValues() throws IOException {
    write("in.csv", "code,name\n12\" pipe,\"Deliver to\nMill Lane, Leeds\nby noon\"\nB,tap\n");
    run("CREATE TABLE t (%s)".formatted(TEXTS));

    assertThat(run("COPY t FROM '@/in.csv' (HEADER, MAX_BAD_LINES 5); TABLE t")).isEqualTo("B|tap");
  }

  @Test
  void emptyTextsAreNoEmptyRow() throws IOException {
    write("in.csv", "code,name\nHAM,Hamburg\n\"\",\"\"\n\n");
    run("CREATE TABLE t (%s)".formatted(TEXTS));

    assertThat(run("COPY t FROM '@/in.csv' (HEADER, EMPTY_ROWS false)")).isEqualTo("COPY 2");
  }

  @Test
  void anOptionAsksForAnotherReading() throws IOException {
    write("in.csv", "id;kilos;day\n1; 1.250,5 ;04.03.2026\n\n");
    assertThat(
            rowsAfter(
                NUMBERS + ", day DATE",
                () ->
                    run(
                        "COPY t FROM '@/in.csv' (HEADER, DELIMITER ';', DECIMAL ',', DATE_ORDER 'dmy', TRIM true, EMPTY_ROWS false)")))
        .isEqualTo("1|1250.5|2026-03-04");
    write("in.tsv", "1\t5\n");
    assertThat(rowsAfter(NUMBERS, () -> run("COPY t FROM '@/in.tsv'"))).isEqualTo("1|5");
  }

  @Test
  void aHeaderIsNeitherGuessedNorLoadedUnasked() throws IOException {
    write("in.csv", "name,code\nHamburg,HAM\n");
    run("CREATE TABLE t (%s)".formatted(TEXTS));
    assertThat(error("COPY t FROM '@/in.csv'")).contains("line 1", "HEADER");
    assertThat(run("COPY t FROM '@/in.csv' (HEADER); TABLE t")).isEqualTo("HAM|Hamburg");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet", "json"})
  void aFileThatLacksAColumnIsRefusedBesideOneThatHasIt(String format) throws IOException {
    String options =
        format.equals("csv") ? "(FORMAT csv, HEADER)" : "(FORMAT %s)".formatted(format);
    writeWithDuckDb("in/monday." + format, "SELECT 1 AS id, 500 AS kg", options);
    writeWithDuckDb("in/tuesday." + format, "SELECT 2 AS id, NULL::INT AS kilos", options);
    run("CREATE TABLE t (%s)".formatted(NUMBERS));

    assertThat(error("COPY t FROM '@/in' %s".formatted(options)))
        .startsWith("42703")
        .contains("monday", "kilos");
    assertThat(run("COPY t (id) FROM '@/in' %s".formatted(options))).isEqualTo("COPY 2");
  }

  @Test
  void aJsonFileOfOtherKeysIsRefusedAmongMany() throws IOException {
    for (int file = 0; file < 200; file++) {
      write("in/f%d.json".formatted(file), "{\"id\": 1}\n{\"kilos\": 5}\n");
    }
    String count = "SELECT count(id) FROM read_json('@/in', columns => 'id INT, kilos INT')";
    assertThat(run(count)).isEqualTo("200");
    write("in/f3x.json", "{\"depot\": \"Leeds\"}\n");
    run("CREATE TABLE t (%s)".formatted(NUMBERS));

    assertThat(error("COPY t FROM '@/in' (FORMAT json)")).contains("f3x.json");
    assertThat(error(count)).contains("f3x.json");
  }

  @Test
  void aKeyMayFirstAppearAtTheEndOfALargeFile() throws IOException {
    write(
        "in.json",
        "{\"id\": 1, \"note\": \"%s\"}\n".formatted("x".repeat(1000)).repeat(40_000)
            + "{\"kilos\": 5}\n");
    run("CREATE TABLE t (%s)".formatted(NUMBERS));
    var tasks = recordTasks();

    assertThat(run("COPY t FROM '@/in.json'")).isEqualTo("COPY 40001");
    assertThat(splitsOf(tasks)).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2027-01-04"})
  void aFolderThatIsPartitionedByAnEmptyTextReadsBack(String code) {
    run(
        "COPY (SELECT * FROM (VALUES ('', 10), ('%s', 20)) v (code, amount)) TO '@/out' (FORMAT csv, HEADER, PARTITION_BY (code))"
            .formatted(code));
    assertThat(run("SELECT code, amount FROM read_csv('@/out') ORDER BY amount"))
        .isEqualTo("|10\n%s|20".formatted(code));
  }

  @Test
  void aLargeJsonFileThatLacksAKeyIsRefusedToo() throws IOException {
    write("in.json", "{\"id\": 1, \"note\": \"%s\"}\n".formatted("x".repeat(1000)).repeat(25_000));
    run("CREATE TABLE t (%s)".formatted(NUMBERS));
    assertThat(error("COPY t FROM '@/in.json'")).startsWith("42703").contains("kilos");
  }

  @Test
  void aKeyFillsItsColumnInEitherSpelling() throws IOException {
    write(
        "in.json",
        "{\"id\": 1, \"Kilos\": 5}\n{\"id\": 2, \"kilos\": 6}\n{\"id\": 3, \"kilos\": 7, \"Kilos\": 0}\n");
    assertThat(rowsAfter(NUMBERS, () -> run("COPY t FROM '@/in.json'"))).isEqualTo("1|5\n2|6\n3|7");
  }
}
