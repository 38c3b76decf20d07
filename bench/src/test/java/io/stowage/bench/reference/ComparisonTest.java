package io.stowage.bench.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every case goes through both comparisons, which must give the same verdict. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ComparisonTest {
  private DuckDbDatabase reference;

  @BeforeAll
  void open(@TempDir Path folder) throws SQLException {
    reference = new DuckDbDatabase(folder, 2);
  }

  @AfterAll
  void close() throws SQLException {
    reference.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      (1), (2), (2)                  | (2), (1), (2)                       | true
      (1), (2), (2)                  | (1), (1), (2)                       | false
      (1), (2)                       | (1)                                 | false
      (1)                            | (1), (1)                            | false
      (1)                            | (1, 1)                              | false
      (1, 1)                         | (1)                                 | false
      (NULL::INT), (1), (NULL)       | (NULL), (NULL), (1)                 | true
      (NULL::INT), (1)               | (1)                                 | false
      (1, NULL::INT)                 | (1, 0)                              | false
      (1, '')                        | (1, NULL)                           | false
      ('a,"b', 'é')                  | ('a,"b', 'é')                       | true
      ('a')                          | ('a ')                              | false
      (5::HUGEINT)                   | (5.00)                              | true
      (1)                            | (1.4)                               | false
      (1.00)                         | (1.004)                             | false
      (9007199254740993)             | (9007199254740992)                  | false
      (DATE '2024-02-29', true)      | (DATE '2024-02-29', true)           | true
      (TIMESTAMP '2024-01-01 0:0:0') | (TIMESTAMP '2024-01-01 0:0:0.000001') | false
      (1e6)                          | (1000000.0009e0)                    | true
      (1e6)                          | (1000000.002e0)                     | false
      (1e0 / 3000)                   | (0.0003333333)                      | true
      (1e0 / 3000)                   | (0.0003333335)                      | false
      (1e0 / 3)                      | (0.3)                               | false
      (1e0 / 3000), (NULL)           | (NULL), (0.0003333333)              | true
      (0e0)                          | (NULL)                              | false
      (0e0)                          | ('-0.0'::DOUBLE)                    | true
      ('NaN'::DOUBLE), ('Infinity')  | ('Infinity'::DOUBLE), ('NaN')       | true
      ('NaN'::DOUBLE)                | (1e0)                               | false
      (1e0)                          | ('NaN'::DOUBLE)                     | false
      ('Infinity'::DOUBLE)           | (1e308)                             | false
      (1e0, 5e0), (1.0000000001e0, 7e0) | (1.0000000001e0, 5e0), (1e0, 7e0) | true
      (1e0, 5e0), (2e0, 7e0)         | (2e0, 5e0), (1e0, 7e0)              | false
      """)
  void comparesAsMultisets(String expected, String actual, boolean same) throws SQLException {
    assertVerdict("VALUES " + expected, "VALUES " + actual, false, same);
  }

  @Test
  void lineBreaksInValuesAreNotRows() throws SQLException {
    assertVerdict("SELECT E'a\\n\\nb'", "SELECT E'a\\n\\nb'", false, true);
  }

  @Test
  void anEmptyAnswerEqualsOnlyAnEmptyOne() throws SQLException {
    String none = "SELECT 1, 2 WHERE false";
    assertVerdict(none, none, false, true);
    assertVerdict(none, "SELECT 1, 2", false, false);
    assertVerdict("SELECT 1, 2", none, false, false);
  }

  @Test
  void orderCountsOnlyWhereAskedFor() throws SQLException {
    String rising = "SELECT i, i / 7e0 FROM range(300000) AS t(i) ORDER BY i";
    String lastTwoSwapped =
        rising.replace("ORDER BY i", "ORDER BY CASE i WHEN 299998 THEN 300000 ELSE i END");
    assertVerdict(rising, rising, true, true);
    assertVerdict(rising, lastTwoSwapped, false, true);
    assertVerdict(rising, lastTwoSwapped, true, false);
  }

  @Test
  void theChecksumOfExactColumnsIsNotFooledByRearranging() throws SQLException {
    String rows = "FROM (VALUES (1, 2), (3, 4))";
    assertVerdict(rows, "FROM (VALUES (3, 4), (1, 2))", false, true);
    assertVerdict(rows, "FROM (VALUES (3, 4), (1, 2))", true, false);
    assertVerdict(rows, "FROM (VALUES (1, 4), (3, 2))", false, false);
    assertVerdict(rows, "FROM (VALUES (2, 1), (4, 3))", false, false);
    assertVerdict("FROM (VALUES (1, 1), (1, 1))", "FROM (VALUES (2, 2), (2, 2))", false, false);
  }

  @Test
  void showsTheOneWrongRowAmongMany() throws SQLException {
    String rows = "SELECT i, %s FROM range(200000) AS t(i)";
    assertThat(
            compareTable(rows.formatted("'x'"), rows.formatted("if(i = 77777, 'y', 'x')"), false))
        .map(AnswerDifference::description)
        .hasValue(
            """
            1 missing and 1 unexpected rows
              missing    [77777, x]
              unexpected [77777, y]""");
  }

  @Test
  void staysBriefWhenEveryRowIsWrong() throws SQLException {
    assertThat(
            compareTable("FROM range(50000)", "FROM range(50000, 100000)", false)
                .orElseThrow()
                .description())
        .startsWith("among the first differences")
        .hasSizeLessThan(500);
  }

  @Test
  void readsPostgresSpellings() throws SQLException, IOException {
    reference.execute(
        "CREATE TABLE spelt AS SELECT true, 'NaN'::DOUBLE, '-inf'::DOUBLE, 1e100, TIMESTAMP '2024-01-01 10:00:00.5'");
    Path csv =
        Files.writeString(
            reference.folder().resolve("spelt.csv"),
            "t,NaN,-Infinity,1e+100,2024-01-01 10:00:00.5\n");
    assertThat(CsvToTableComparison.compare(reference, "spelt", csv, false)).isEmpty();
  }

  @Test
  void theReferenceHasPostgresMeaning() throws SQLException {
    assertThat(reference.query("SELECT -7 / 2").values()).hasToString("[[-3]]");
    assertThat(reference.query("FROM (VALUES (1), (NULL)) AS t(a) ORDER BY a DESC").values())
        .hasToString("[[null], [1]]");
    assertThat(reference.query("FROM (VALUES (NULL), (1)) AS t(a) ORDER BY a").values())
        .hasToString("[[1], [null]]");
    assertThatThrownBy(() -> reference.query("SELECT 1e0 / 0")).hasMessageContaining("by zero");
  }

  private void assertVerdict(String expected, String actual, boolean ordered, boolean same)
      throws SQLException {
    JdbcResultRows wanted = reference.query(expected);
    JdbcResultRows found = reference.query(actual);
    Optional<AnswerDifference> inMemory =
        ordered
            ? InMemoryRowComparison.inOrder(wanted, found)
            : InMemoryRowComparison.asMultisets(wanted, found);
    Optional<AnswerDifference> inDuckDb = compareTable(expected, actual, ordered);
    assertThat(inMemory.isEmpty()).as("in memory: %s", inMemory).isEqualTo(same);
    assertThat(inDuckDb.isEmpty()).as("in DuckDB: %s", inDuckDb).isEqualTo(same);
  }

  private Optional<AnswerDifference> compareTable(String expected, String actual, boolean ordered)
      throws SQLException {
    Path csv = reference.folder().resolve("actual.csv");
    reference.execute("CREATE OR REPLACE TABLE expected AS " + expected);
    reference.execute(
        "COPY (%s) TO %s (HEADER false)".formatted(actual, DuckDbDatabase.literal(csv)));
    return CsvToTableComparison.compare(reference, "expected", csv, ordered);
  }
}
