package io.stowage.sql.bind;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataType;
import io.stowage.sql.cases.GoldenCaseFile;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchTable;
import java.util.List;

/** TPC-H's tables and queries. */
final class TpchBindingFixture {
  static final StatementBinder BINDER =
      new StatementBinder(
          TableLookup.of(TpchTable.getTables().stream().map(TpchBindingFixture::table).toList()),
          SampleTables.CLUSTER,
          SampleTables.NOW);

  private TpchBindingFixture() {}

  /** The view of query 15 becomes a WITH query. */
  static String query(int number) {
    return GoldenCaseFile.resource(
            TpchBindingFixture.class, "/io/trino/tpch/queries/q" + number + ".sql")
        .replaceFirst("(?s)CREATE OR REPLACE VIEW revenue AS(.*?);", "WITH revenue AS ($1)");
  }

  private static Table table(TpchTable<?> table) {
    List<Field> fields =
        table.getColumns().stream().map(c -> new Field(c.getColumnName(), type(c))).toList();
    return SampleTables.table(
        table.getTableName(),
        fields,
        new Layout(new TablePartitioning.Unpartitioned(1), List.of()));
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
