package io.stowage.sql.statement;

import static io.stowage.sql.statement.StatementParser.parse;
import static io.stowage.sql.statement.StatementParser.parseOne;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.table.Field;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.sql.statement.CopyOptions.Format;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class StatementParserTest {
  @Test
  void semicolonsInQuotesAndCommentsEndNothing() {
    List<SqlStatement> statements =
        parse(
            "-- a;\n SELECT ';', E'\\';', $x$;$$;$x$ AS \";\" /* ; /* ; */ ; */;; \n COMMIT -- done");
    assertThat(statements)
        .extracting(SqlStatement::text)
        .containsExactly("SELECT ';', E'\\';', $x$;$$;$x$ AS \";\"", "COMMIT");
    assertThat(parse(" ; -- nothing")).containsExactly(new SqlStatement.Empty(""));
  }

  @Test
  void knowsWhatIsReadAndWritten() {
    SqlStatement statement =
        parseOne(
            """
            CREATE OR REPLACE TABLE Public.Out PARTITIONED BY HASH (k) AS
            WITH a AS (SELECT * FROM a), w AS (SELECT * FROM a JOIN "B" USING (k))
            SELECT k, (SELECT max(id) FROM system.jobs) FROM w x, public.c, generate_series(1, 2) g
            WHERE k IN (TABLE d)
            """);
    assertThat(statement.writes()).contains("out");
    assertThat(statement.reads()).containsExactlyInAnyOrder("a", "B", "system.jobs", "c", "d");
    assertThat(parseOne("EXPLAIN INSERT INTO t SELECT 1").writes()).isEmpty();
    assertThat(parseOne("EXPLAIN ANALYZE INSERT INTO t (SELECT 1)").writes()).contains("t");
    assertThat(parseOne("COPY t (a, b) TO STDOUT").reads()).containsExactly("t");
  }

  @Test
  void readsColumnDefinitions() {
    var create =
        (SqlStatement.CreateTable)
            parseOne(
                "CREATE TABLE IF NOT EXISTS t (a DOUBLE PRECISION, b NUMERIC(7, 2), c VARCHAR(3)) REPLICATED");
    assertThat(create.ifExists()).isEqualTo(SqlStatement.IfExists.SKIP);
    assertThat(create.fields())
        .extracting(Field::type)
        .containsExactly(DataType.DOUBLE, DataType.decimal(7, 2), CharacterType.varchar(3));
  }

  @Test
  void bothSyntaxesOfCopyMeanTheSame() {
    CopyOptions expected =
        new CopyOptions(
            Format.CSV, ';', "-", true, '\'', '\'', false, List.of(), List.of("a", "b"), List.of());
    assertThat(
            options(
                "(FORMAT csv, DELIMITER ';', NULL '-', HEADER, QUOTE '''', FORCE_NOT_NULL (a, b))"))
        .isEqualTo(expected);
    assertThat(
            options("WITH DELIMITER AS ';' NULL AS '-' CSV HEADER QUOTE '''' FORCE NOT NULL a, b"))
        .isEqualTo(expected);
    assertThat(options(""))
        .extracting(
            CopyOptions::format, CopyOptions::delimiter, CopyOptions::nullText, CopyOptions::header)
        .containsExactly(Format.TEXT, '\t', "\\N", false);
  }

  @Test
  void theTextFormatRefusesADelimiterThatItCannotEscape() {
    assertThatThrownBy(() -> options("(DELIMITER 'n')"))
        .hasMessageContaining("delimiter cannot be \"n\"");
    assertThat(options("(FORMAT csv, DELIMITER 'n')").delimiter()).isEqualTo('n');
  }

  @Test
  void readsTheShortStatements() {
    check("DROP TABLE IF EXISTS t", text -> new SqlStatement.DropTable(text, "t", true, false));
    check(
        "ALTER TABLE t COMPACT",
        text -> new SqlStatement.CompactTable(text, "t", Optional.empty(), false));
    check(
        "ALTER TABLE t COMPACT LAYOUT minor MINOR",
        text -> new SqlStatement.CompactTable(text, "t", Optional.of("minor"), true));
    check("ALTER TABLE t SPLIT PARTITION 3", text -> new SqlStatement.SplitPartition(text, "t", 3));
    check(
        "SET job_key = 'Night 1'",
        text -> new SqlStatement.SetSetting(text, "job_key", "Night 1", false));
    check(
        "SET SESSION DateStyle TO ISO, MDY",
        text -> new SqlStatement.SetSetting(text, "datestyle", "iso, mdy", false));
    check(
        "SET TIME ZONE 'UTC'", text -> new SqlStatement.SetSetting(text, "timezone", "UTC", false));
    check(
        "SET planner TO DEFAULT",
        text -> new SqlStatement.ResetSetting(text, Optional.of("planner"), false));
    check("SHOW ALL", text -> new SqlStatement.ShowSetting(text, Optional.empty()));
    check(
        "START TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY",
        text -> new SqlStatement.Begin(text, "read committed, read only"));
    check("END WORK", SqlStatement.Commit::new);
    check("ABORT", SqlStatement.Rollback::new);
  }

  private static void check(String text, Function<String, SqlStatement> expected) {
    assertThat(parseOne(text)).isEqualTo(expected.apply(text));
  }

  private static CopyOptions options(String text) {
    return ((SqlStatement.CopyIn) parseOne("COPY t FROM STDIN " + text)).options();
  }

  @Test
  void aHeaderThatMustMatchIsNotTakenForAnyHeader() {
    assertThatThrownBy(() -> options("(FORMAT csv, HEADER MATCH)"))
        .hasMessageContaining("HEADER MATCH");
  }
}
