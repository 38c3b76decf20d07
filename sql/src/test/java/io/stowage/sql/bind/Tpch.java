package io.stowage.sql.bind;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Spread;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.Tables;
import io.stowage.model.type.DataType;
import io.stowage.sql.cases.CaseFile;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchTable;
import java.util.List;

/** TPC-H's tables and queries. */
final class Tpch {
  static final Binder BINDER =
      new Binder(
          Tables.of(TpchTable.getTables().stream().map(Tpch::table).toList()),
          Sample.CLUSTER,
          Sample.NOW);

  private Tpch() {}

  /** The view of query 15 becomes a WITH query. */
  static String query(int number) {
    return CaseFile.resource(Tpch.class, "/io/trino/tpch/queries/q" + number + ".sql")
        .replaceFirst("(?s)CREATE OR REPLACE VIEW revenue AS(.*?);", "WITH revenue AS ($1)");
  }

  private static Table table(TpchTable<?> table) {
    List<Field> fields =
        table.getColumns().stream().map(c -> new Field(c.getColumnName(), type(c))).toList();
    return Sample.table(
        table.getTableName(), fields, new Layout(new Spread.Unpartitioned(1), List.of()));
  }

  private static DataType type(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> DataType.BIGINT;
      case INTEGER -> DataType.INTEGER;
      case DATE -> DataType.DATE;
      case DOUBLE -> DataType.decimal(15, 2);
      case VARCHAR -> DataType.TEXT;
    };
  }
}
