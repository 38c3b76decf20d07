package io.stowage.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.Cluster;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.Query;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.Tables;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import io.stowage.sql.cases.CaseFile;
import io.stowage.sql.reference.Interpreter;
import io.stowage.sql.statement.Statement;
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
final class Sample implements AutoCloseable {
  static final Cluster CLUSTER = Cluster.even(2, 4, 1 << 30);
  static final Instant NOW = Instant.parse("2025-03-04T05:06:07Z");

  private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");
  private final Map<String, List<List<Value>>> rows = new HashMap<>();
  private final List<Table> tables = new ArrayList<>();

  Sample() throws SQLException {
    try (var jdbc = duck.createStatement()) {
      jdbc.execute(
          "SET integer_division = true; SET threads = 1; SET default_null_order = 'NULLS_LAST_ON_ASC_FIRST_ON_DESC'");
      for (Statement statement :
          StatementParser.parse(CaseFile.resource(Sample.class, "sample.sql"))) {
        jdbc.execute(statement.text());
        if (statement instanceof Statement.CreateTable create) {
          tables.add(
              table(
                  create.table(),
                  create.fields(),
                  new Layout(new Spread.Unpartitioned(1), List.of())));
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

  static Statement.Planned parse(String sql) {
    return (Statement.Planned) StatementParser.parseOne(sql);
  }

  Binder binder() {
    return new Binder(Tables.of(tables), CLUSTER, NOW);
  }

  List<List<Value>> run(Query query) {
    return Interpreter.run(query, rows);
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
          row.add(text == null ? Value.NULL : ValueText.parse(field.type(), text));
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
