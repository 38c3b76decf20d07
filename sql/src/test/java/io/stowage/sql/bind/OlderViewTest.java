package io.stowage.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.Field;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Older releases did not mark a column as used if the view's creator had no need of it, and gave
 * some functions other types.
 */
class OlderViewTest {
  private static final Field GONE = new Field("gone", DataType.INTEGER);
  private static final Field KEPT = new Field("k", DataType.INTEGER);

  /** Reads a view of a relation that has lost its first column, which the view has not marked. */
  private static LogicalQuery read(String query, String reader) {
    View input = new View("t", "SELECT 1", "UTC", List.of(KEPT), List.of(), 0);
    List<View.InputColumn> columns =
        List.of(
            new View.InputColumn(GONE, Optional.empty(), false),
            new View.InputColumn(KEPT, Optional.of("k"), true));
    View view =
        new View("v", query, "UTC", List.of(KEPT), List.of(new View.Input("t", "t", columns)), 0);
    TableLookup tables = TableLookup.of(List.of()).withViews(List.of(input, view));
    return new StatementBinder(tables, ClusterShape.even(1, 1, 1), Instant.EPOCH)
        .bind((SqlStatement.Planned) StatementParser.parseOne(reader));
  }

  /** The types that are listed for the query if it replaces a view of an older release. */
  private static List<DataType> replacing(String query) {
    List<Field> listed =
        List.of(new Field("m", DataType.TIMESTAMP), new Field("r", DataType.DOUBLE));
    String text = "SELECT date_trunc('month', DATE '2024-03-05') AS m, sqrt(4.0) AS r";
    View old = new View("v", text, "UTC", listed, List.of(), 0);
    TableLookup tables = TableLookup.of(List.of()).withViews(List.of(old));
    var create =
        (SqlStatement.CreateView) StatementParser.parseOne("CREATE OR REPLACE VIEW v AS " + query);
    return new ViewDefinitionBinder(
            new StatementBinder(tables, ClusterShape.even(1, 1, 1), Instant.EPOCH))
        .bind(create).fields().stream().map(Field::type).toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM t asof JOIN t u USING (k)",
        "SELECT k FROM (TABLE t) asof LEFT JOIN (VALUES (1), (2)) u (x) ON x <= k"
      })
  void anAliasAsofDoesNotBecomeAnAsofJoin(String query) {
    assertThat(read(query, "TABLE v").root())
        .isEqualTo(read(query.replace("asof", "AS asof"), "TABLE v").root());
  }

  @Test
  void aReplacementMayKeepTheTypesThatReadersGetNow() {
    assertThat(replacing("SELECT date_trunc('month', DATE '2024-03-05') AS m, sqrt(4.0) AS r"))
        .containsExactly(DataType.TIMESTAMP, DataType.DOUBLE);
    assertThat(
            replacing("SELECT date_trunc('day', DATE '2025-01-01') AS m, sqrt(0.125) AS r, 1 AS k"))
        .containsExactly(DataType.TIMESTAMP, DataType.DOUBLE, DataType.INTEGER);
    assertThat(replacing("SELECT DATE '2024-03-05' AS m, 2 AS r"))
        .containsExactly(DataType.DATE, DataType.INTEGER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM t WHERE current_user = 'ann' OR gone IS NULL",
        "SELECT CASE WHEN now() < '1900-01-01' THEN k ELSE gone END FROM t",
        "WITH w AS (TABLE t) SELECT a.k FROM w a, w b WHERE current_user = 'ann' OR a.gone > b.k"
      })
  void aLostColumnIsNotReadAsNull(String query) {
    assertThatThrownBy(() -> read(query, "TABLE v")).hasMessageContaining("\"gone\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM (TABLE t) s",
        "SELECT 1 WHERE EXISTS (SELECT * FROM t)",
        "SELECT k FROM t a WHERE EXISTS (SELECT * FROM t b WHERE b.k < a.k LIMIT 1)",
        "SELECT (SELECT max(b.k + a.k) FROM t b WHERE b.k < a.k) FROM t a",
        "SELECT k FROM (TABLE t UNION ALL TABLE t) s ORDER BY k LIMIT 5",
        "SELECT a.k FROM t a FULL JOIN t b USING (k)",
        "WITH w AS (TABLE t) SELECT a.k FROM w a, w b"
      })
  void aLostColumnThatIsNotNeededIsNotMissed(String query) {
    for (String reader : List.of("TABLE v", "SELECT count(*) FROM v", "SELECT * FROM v a, v b")) {
      assertThatCode(() -> read(query, reader)).doesNotThrowAnyException();
    }
  }
}
