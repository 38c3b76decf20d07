package io.stowage.bench.kernels;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The same tables in an in-memory DuckDB with one thread, and as batches for our operators. */
final class DuckDbComparisonTables implements AutoCloseable {
  /** A table's batches. */
  record Input(List<Column> columns, List<Batch> batches) {
    BatchOperator read() {
      return BatchOperator.of(columns, batches);
    }
  }

  private final Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
  private int nextColumnId;

  DuckDbComparisonTables() throws SQLException {
    execute("SET threads = 1");
  }

  /** Makes a table of BIGINTs, DOUBLEs and text. */
  Input create(String name, String query) throws SQLException {
    execute("CREATE TABLE " + name + " AS " + query);
    try (Statement statement = duckDb.createStatement();
        ResultSet rows = statement.executeQuery("FROM " + name)) {
      List<Column> columns = new ArrayList<>();
      for (int c = 1; c <= rows.getMetaData().getColumnCount(); c++) {
        String type = rows.getMetaData().getColumnTypeName(c).replace("VARCHAR", "TEXT");
        columns.add(column(DataType.of(DataType.Kind.valueOf(type))));
      }
      return new Input(columns, batches(rows, ColumnPositions.types(columns)));
    }
  }

  Column column(DataType type) {
    return new Column(nextColumnId++, "c", type);
  }

  /** Has DuckDB compute every value of a query, and return next to nothing. */
  boolean compute(String query) throws SQLException {
    return execute("SELECT max(COLUMNS(*)) FROM (" + query + ")");
  }

  /** Has an operator compute every value, with memory to spare; returns the number of rows. */
  static long compute(Function<TaskContext, BatchOperator> plan) {
    long rows = 0;
    Path unused = Path.of(System.getProperty("java.io.tmpdir"));
    try (TaskContext context = new TaskContext(new MemoryPool(1L << 32), unused);
        BatchOperator operator = plan.apply(context)) {
      for (Batch batch = operator.next(); batch != null; batch = operator.next()) {
        rows += batch.columns().getFirst().size();
      }
    }
    return rows;
  }

  private static List<Batch> batches(ResultSet rows, List<DataType> types) throws SQLException {
    List<Batch> batches = new ArrayList<>();
    BatchBuilder builder = new BatchBuilder(types, Batch.TARGET_ROWS);
    while (rows.next()) {
      List<Value> row = new ArrayList<>();
      for (int c = 1; c <= types.size(); c++) {
        row.add(
            switch (rows.getObject(c)) {
              case Long whole -> new Value.Whole(whole);
              case Double real -> new Value.Real(real);
              case Object text -> new Value.Text(text.toString());
            });
      }
      builder.append(row);
      if (builder.rows() == Batch.TARGET_ROWS) {
        batches.add(builder.take());
      }
    }
    batches.add(builder.take());
    return batches;
  }

  private boolean execute(String sql) throws SQLException {
    try (Statement statement = duckDb.createStatement()) {
      return statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    duckDb.close();
  }
}
