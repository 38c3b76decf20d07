package io.stowage.bench.tpcds;

import io.stowage.bench.workload.WorkloadTable;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of the Trino project's TPC-DS generator, {@code io.trino.tpcds:tpcds}. */
final class TpcdsTables {
  private static final int PARTS_PER_SCALE_FACTOR = 8;

  private TpcdsTables() {}

  static List<WorkloadTable.Streamed> all(double scale) {
    return Table.getBaseTables().stream()
        .filter(table -> table != Table.DBGEN_VERSION)
        .map(table -> of(table, scale))
        .toList();
  }

  static WorkloadTable.Streamed of(Table table, double scale) {
    List<WorkloadTable.Column> columns =
        Stream.of(table.getColumns())
            .map(column -> new WorkloadTable.Column(column.getName(), type(column.getType())))
            .toList();
    Session session = Session.getDefaultSession().withScale(scale).withTable(table);
    // A row of a table with history depends on the row before it.
    int count = table.keepsHistory() ? 1 : (int) Math.ceil(scale * PARTS_PER_SCALE_FACTOR);
    // The rows of a table of returns are made from those of its sales, and numbered by them.
    long rows = session.getScaling().getRowCount(table.isChild() ? table.getParent() : table);
    List<WorkloadTable.Part> parts =
        IntStream.range(0, count)
            .<WorkloadTable.Part>mapToObj(
                part ->
                    out ->
                        write(
                            table,
                            Results.constructResults(
                                table, rows * part / count + 1, rows * (part + 1) / count, session),
                            out))
            .toList();
    return new WorkloadTable.Streamed(table.getName(), layout(table, columns), columns, parts);
  }

  /** Facts are hashed on the item, large dimensions on their key, and the others are replicated. */
  private static String layout(Table table, List<WorkloadTable.Column> columns) {
    if (!table.getName().matches(".*_sales|.*_returns|inventory|item|customer.*")) {
      return "REPLICATED";
    }
    String key =
        columns.stream()
            .filter(column -> column.name().endsWith("_item_sk"))
            .findFirst()
            .orElse(columns.getFirst())
            .name();
    return "PARTITIONED BY HASH (%1$s) SORTED BY (%1$s)".formatted(key);
  }

  private static String type(ColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER -> "BIGINT";
      case INTEGER -> "INTEGER";
      case DATE -> "DATE";
      case DECIMAL ->
          "DECIMAL(%d, %d)"
              .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
      case CHAR, VARCHAR, TIME -> "VARCHAR";
    };
  }

  static void write(Table table, Results results, Writer out) throws IOException {
    Column[] columns = table.getColumns();
    StringBuilder line = new StringBuilder();
    for (List<List<String>> rows : results) {
      line.setLength(0);
      for (Column column : columns) {
        String value = rows.getFirst().get(column.getPosition());
        if (value != null && (value.isEmpty() || value.contains(",") || value.contains("\""))) {
          line.append('"').append(value.replace("\"", "\"\"")).append('"');
        } else if (value != null) {
          line.append(value);
        }
        line.append(',');
      }
      line.setCharAt(line.length() - 1, '\n');
      out.append(line);
    }
  }
}
