package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Makes whole rows of a table from the outputs of an INSERT's query. */
record InsertedRowBinder(StatementBindingContext context, Table table, List<SqlToken> columns) {
  /** The fields that the outputs go into. */
  List<Field> targets() {
    return SetClauseBinder.positionsOf(table, columns).stream().map(table.fields()::get).toList();
  }

  /** Adds a column for each of the table's fields to the plan. */
  List<Column> complete(LogicalPlanBuilder plan, List<BoundExpression> given) {
    List<Integer> positions = SetClauseBinder.positionsOf(table, columns);
    if (given.size() > positions.size() || given.size() < columns.size()) {
      throw new StowageException(
          SqlState.SYNTAX_ERROR,
          "INSERT has %d values for %d columns".formatted(given.size(), positions.size()));
    }
    if (Set.copyOf(positions).size() < positions.size()) {
      throw new StowageException(SqlState.DUPLICATE_COLUMN, "INSERT names a column twice");
    }
    List<Column> row = new ArrayList<>();
    for (Field field : table.fields()) {
      int source = positions.indexOf(row.size());
      row.add(
          plan.column(
              source < 0 || source >= given.size()
                  ? new StoredExpressionBinder(context).defaultOf(field, NameScope.outermost())
                  : TypeCoercion.assign(given.get(source), field),
              field.name()));
    }
    return row;
  }
}
