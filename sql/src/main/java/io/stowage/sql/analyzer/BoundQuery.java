package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.FixedScaleColumns;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A query whose names and types are resolved: its plan and its output columns.
 *
 * @param fields the outputs, each either a constant or an expression over the plan's columns
 * @param isOrderInherited whether the order comes from what it reads, and not from its own ORDER
 *     BY. A table need not keep such an order.
 */
record BoundQuery(
    LogicalPlan plan,
    List<String> names,
    List<BoundExpression> fields,
    RelationOrder order,
    boolean isOrderInherited) {
  static BoundQuery of(RelationPlan relation, List<String> names) {
    return of(relation, names, RelationOrder.NONE);
  }

  static BoundQuery of(RelationPlan relation, List<String> names, RelationOrder order) {
    return new BoundQuery(relation.plan(), names, relation.fields(), order, true);
  }

  /** The fields beyond those that have names are not shown, and give the order. */
  static BoundQuery orderedByRest(
      RelationPlan relation, List<String> names, RelationOrder.Ties ties) {
    List<SortKey> keys =
        relation.fields().stream()
            .skip(names.size())
            .map(field -> SortKey.ascending((Column) field.value()))
            .toList();
    return of(
        new RelationPlan(relation.plan(), relation.fields().subList(0, names.size())),
        names,
        new RelationOrder(keys, List.of(), ties));
  }

  static BoundQuery scan(Table table, ColumnIdAllocator ids) {
    List<Column> columns = table.fields().stream().map(f -> ids.fresh(f.name(), f.type())).toList();
    List<Integer> positions = IntStream.range(0, columns.size()).boxed().toList();
    return of(
        new RelationPlan(
            LogicalPlan.of(new Scan(table.name(), columns, positions, Literal.TRUE)),
            positions.stream()
                .map(
                    i ->
                        BoundExpression.of(
                            FixedScaleColumns.read(columns.get(i), table.fields().get(i)),
                            table.fields().get(i)))
                .toList()),
        table.fields().stream().map(Field::name).toList());
  }

  RelationPlan relation() {
    return new RelationPlan(plan, fields);
  }

  /** The same query with its first columns renamed. */
  BoundQuery renamed(List<SqlToken> aliases) {
    return withNames(renamed(names, aliases));
  }

  BoundQuery withNames(List<String> others) {
    return new BoundQuery(plan, others, fields, order, isOrderInherited);
  }

  /** The same rows in the same order, from another plan that has the same columns. */
  BoundQuery withPlan(LogicalPlan other) {
    return new BoundQuery(other, names, fields, order, isOrderInherited);
  }

  static List<String> renamed(List<String> names, List<SqlToken> aliases) {
    if (aliases.size() > names.size()) {
      throw aliases
          .get(names.size())
          .error(SqlState.INVALID_COLUMN_REFERENCE, "there are more aliases than columns");
    }
    return Stream.concat(aliases.stream().map(SqlToken::value), names.stream().skip(aliases.size()))
        .toList();
  }
}
