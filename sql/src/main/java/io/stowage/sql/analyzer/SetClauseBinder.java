package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Expr;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.RowChangeSyntax.Action;
import io.stowage.sql.syntax.RowChangeSyntax.SetClause;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Binds the values that an UPDATE, or an INSERT within a MERGE, gives to a table's columns. */
record SetClauseBinder(ExpressionBinder expressions, Table table, Action action) {
  /** Returns the values by the positions of their fields, each converted to its field's type. */
  Map<Integer, Expr> bind(List<SetClause> clauses) {
    UntypedReadings readings = expressions.context().environment.readings();
    int start = readings.count();
    Map<Integer, Expr> assigned = new HashMap<>();
    for (SetClause clause : clauses) {
      List<Integer> positions = positions(clause);
      List<Expr> values = values(clause, positions.stream().map(table.fields()::get).toList());
      for (int i = 0; i < positions.size(); i++) {
        if (assigned.put(positions.get(i), values.get(i)) != null) {
          SqlToken name = clause.columns().get(i);
          throw name.error(
              action == Action.INSERT ? SqlState.DUPLICATE_COLUMN : SqlState.SYNTAX_ERROR,
              "column \"%s\" is given two values".formatted(name.value()));
        }
      }
    }
    readings.endRow(start);
    return assigned;
  }

  private List<Integer> positions(SetClause clause) {
    if (clause.columns().isEmpty() && clause.value() instanceof ExpressionSyntax.Row row) {
      return IntStream.range(0, Math.min(row.fields().size(), table.fields().size()))
          .boxed()
          .toList();
    }
    return positionsOf(table, clause.columns());
  }

  /** The positions of these columns, or of all if none is named. */
  static List<Integer> positionsOf(Table table, List<SqlToken> columns) {
    if (columns.isEmpty()) {
      return IntStream.range(0, table.fields().size()).boxed().toList();
    }
    List<String> names = table.fields().stream().map(Field::name).toList();
    List<Integer> positions = new ArrayList<>();
    for (SqlToken column : columns) {
      if (!names.contains(column.value())) {
        throw column.error(
            SqlState.UNDEFINED_COLUMN,
            "table \"%s\" has no column \"%s\"".formatted(table.name(), column.value()));
      }
      positions.add(names.indexOf(column.value()));
    }
    return positions;
  }

  private List<Expr> values(SetClause clause, List<Field> fields) {
    SqlToken at = clause.value().token();
    if (!clause.isRow()) {
      return List.of(expressions.assigned(clause.value(), fields.getFirst()).value());
    }
    if (clause.value() instanceof ExpressionSyntax.NestedQuery query) {
      List<BoundExpression> row = new PredicateBinder(expressions).onlyRow(query, fields.size());
      return at.locateErrors(
          () ->
              IntStream.range(0, fields.size())
                  .mapToObj(i -> TypeCoercion.assign(row.get(i), fields.get(i)))
                  .toList());
    }
    if (!(clause.value() instanceof ExpressionSyntax.Row row)) {
      throw at.unsupported("a value that is not a row or a subquery for a list of columns");
    }
    if (row.fields().size() != fields.size()) {
      throw at.error(
          SqlState.SYNTAX_ERROR,
          "there are %d values for %d columns".formatted(row.fields().size(), fields.size()));
    }
    return IntStream.range(0, fields.size())
        .mapToObj(i -> expressions.assigned(row.fields().get(i), fields.get(i)).value())
        .toList();
  }
}
