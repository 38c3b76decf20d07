package io.stowage.sql.analyzer;

import com.google.common.collect.Lists;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Values;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.typing.BoundExpression;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/**
 * Rows that an INSERT is to write in place of its VALUES. They are passed as its parameters, of
 * which it then needs none, so as a list this is empty.
 */
public final class GivenRows extends AbstractList<BoundExpression> {
  private final List<Field> fields;
  private final List<List<Value>> rows;

  /** The values are as these fields store them. */
  public GivenRows(List<Field> fields, List<List<Value>> rows) {
    this.fields = fields;
    this.rows = rows;
  }

  @Override
  public BoundExpression get(int index) {
    throw new IndexOutOfBoundsException(index);
  }

  @Override
  public int size() {
    return 0;
  }

  public int rowCount() {
    return rows.size();
  }

  public List<GivenRows> halves() {
    return Lists.transform(
        Lists.partition(rows, Math.ceilDiv(rows.size(), 2)), half -> new GivenRows(fields, half));
  }

  /** A column for each value, and then the row's position. */
  LogicalPlan table(ColumnIdAllocator ids, List<Field> targets) {
    List<Column> columns = new ArrayList<>();
    for (Field field : fields) {
      int at = columns.size();
      if (at >= targets.size()
          || !targets.get(at).name().equals(field.name())
          || !targets.get(at).type().equals(field.type())) {
        throw new StowageException(
            SqlState.SERIALIZATION_FAILURE,
            "another session has changed column \"%s\"; try again".formatted(field.name()));
      }
      columns.add(ids.fresh(field.name(), field.type()));
    }
    columns.add(ids.fresh("position", DataType.BIGINT));
    List<List<Value>> numbered = new ArrayList<>(rows.size());
    for (List<Value> row : rows) {
      Value[] values = row.toArray(new Value[columns.size()]);
      values[fields.size()] = new Value.Whole(numbered.size());
      numbered.add(List.of(values));
    }
    return LogicalPlan.of(new Values(columns, numbered));
  }
}
