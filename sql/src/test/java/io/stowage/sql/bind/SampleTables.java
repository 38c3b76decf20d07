package io.stowage.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.cases.GoldenCaseFile;
import io.stowage.sql.reference.ReferencePlanInterpreter;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The small tables of {@code sample.sql}, held by DuckDB and copied for the interpreter. */
final class SampleTables implements AutoCloseable {
  static final ClusterShape CLUSTER = ClusterShape.even(2, 4, 1 << 30);
  static final Instant NOW = Instant.parse("2025-03-04T05:06:07Z");

  private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");
  private final Map<String, List<List<Value>>> rows = new HashMap<>();
  private final List<Table> tables = new ArrayList<>();

  SampleTables() throws SQLException {
    try (var jdbc = duck.createStatement()) {
      jdbc.execute(
          "SET integer_division = true; SET threads = 1; SET default_null_order = 'NULLS_LAST_ON_ASC_FIRST_ON_DESC'");
      for (SqlStatement statement :
          StatementParser.parse(GoldenCaseFile.resource(SampleTables.class, "sample.sql"))) {
        jdbc.execute(statement.text());
        if (statement instanceof SqlStatement.CreateTable create) {
          tables.add(
              table(
                  create.table(),
                  create.fields(),
                  new Layout(new TablePartitioning.Unpartitioned(1), List.of())));
        }
      }
    }
    for (Table table : tables) {
      rows.put(table.name(), reference("SELECT * FROM " + table.name(), table.fields()));
    }
  }

  static Table table(String name, List<Field> fields, Layout layout) {
    return new Table(name, fields, layout, 1, 1, List.of(), TableStatistics.empty(fields.size()));
  }

  static SqlStatement.Planned parse(String sql) {
    return (SqlStatement.Planned) StatementParser.parseOne(sql);
  }

  StatementBinder binder() {
    return new StatementBinder(TableLookup.of(tables), CLUSTER, NOW);
  }

  List<List<Value>> run(LogicalQuery query) {
    return ReferencePlanInterpreter.run(query, rows);
  }

  /** DuckDB's answer, read as the given fields. */
  List<List<Value>> reference(String sql, List<Field> fields) throws SQLException {
    List<List<Value>> result = new ArrayList<>();
    try (var jdbc = duck.createStatement();
        ResultSet set = jdbc.executeQuery(sql)) {
      assertThat(set.getMetaData().getColumnCount()).isEqualTo(fields.size());
      while (set.next()) {
        List<Value> row = new ArrayList<>();
        for (Field field : fields) {
          String text = set.getString(row.size() + 1);
          row.add(text == null ? Value.NULL : ValueTextFormat.parse(field.type(), text));
        }
        result.add(row);
      }
    }
    return result;
  }

  @Override
  public void close() throws SQLException {
    duck.close();
  }
}
