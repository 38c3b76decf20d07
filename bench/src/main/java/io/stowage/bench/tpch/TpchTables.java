package io.stowage.bench.tpch;

import io.stowage.bench.workload.WorkloadTable;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/** The generator library's tables, laid out by their primary keys. */
final class TpchTables {
  private static final int PARTS_PER_SCALE_FACTOR = 4;

  private TpchTables() {}

  static <E extends TpchEntity> WorkloadTable.Streamed of(TpchTable<E> table, double scale) {
    List<WorkloadTable.Column> columns =
        table.getColumns().stream()
            .map(column -> new WorkloadTable.Column(column.getColumnName(), type(column)))
            .toList();
    int count = (int) Math.ceil(scale * PARTS_PER_SCALE_FACTOR);
    List<WorkloadTable.Part> parts =
        IntStream.rangeClosed(1, count)
            .<WorkloadTable.Part>mapToObj(
                part ->
                    out ->
                        write(table.createGenerator(scale, part, count), table.getColumns(), out))
            .toList();
    return new WorkloadTable.Streamed(
        table.getTableName(),
        layout(table.getTableName(), columns.getFirst().name()),
        columns,
        parts);
  }

  private static String layout(String table, String key) {
    String hashed = "PARTITIONED BY HASH (" + key + ")";
    return switch (table) {
      case "nation", "region" -> "REPLICATED SORTED BY (" + key + ")";
      case "lineitem" -> hashed + " SORTED BY (l_orderkey, l_linenumber)";
      case "partsupp" -> hashed + " SORTED BY (ps_partkey, ps_suppkey)";
      default -> hashed + " SORTED BY (" + key + ")";
    };
  }

  private static String type(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case INTEGER -> "INTEGER";
      case DATE -> "DATE";
      case DOUBLE -> "DECIMAL(12, 2)";
      case VARCHAR -> "VARCHAR";
    };
  }

  private static <E extends TpchEntity> void write(
      Iterable<E> rows, List<TpchColumn<E>> columns, Writer out) throws IOException {
    for (E row : rows) {
      String separator = "";
      for (TpchColumn<E> column : columns) {
        out.append(separator).append(field(column, row));
        separator = ",";
      }
      out.append('\n');
    }
  }

  private static <E extends TpchEntity> String field(TpchColumn<E> column, E row) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> Long.toString(column.getIdentifier(row));
      case INTEGER -> Integer.toString(column.getInteger(row));
      case DATE -> LocalDate.ofEpochDay(column.getDate(row)).toString();
      case DOUBLE -> BigDecimal.valueOf(Math.round(column.getDouble(row) * 100), 2).toPlainString();
      case VARCHAR -> '"' + column.getString(row).replace("\"", "\"\"") + '"';
    };
  }
}
