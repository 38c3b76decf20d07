package io.stowage.sql.analyzer;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Joins the executions of an UPDATE, a DELETE or an ON CONFLICT to their target at once, as far as
 * that equals running them in turn. It does while no two of them can meet the same row, and none
 * frees a key for another.
 *
 * @param updatedFields the positions of the fields that may get another value
 */
record GatheredRowChange(
    ColumnIdAllocator ids,
    GatheredParameters gathered,
    Table table,
    List<Column> oldRow,
    Set<Integer> updatedFields) {
  /**
   * Up to so many keys are listed for the scan, which then skips as much as single statements do.
   */
  private static final int MOST_LISTED_KEYS = 1000;

  /** The rows that an UPDATE or a DELETE changes. The last column is the execution's position. */
  LogicalPlanBuilder matches(LogicalPlan targetScan, List<Expr> conditions) {
    requireKeysStay();
    List<List<Value>> keyColumns = new ArrayList<>();
    Set<Integer> equated = new HashSet<>();
    List<Expr> listed = new ArrayList<>();
    for (Expr condition : conditions) {
      if (RuntimeErrorRisk.of(condition) == RuntimeErrorRisk.ERROR) {
        // It would be evaluated for other rows.
        throw gathered.cutAt(0);
      }
      if (condition instanceof FunctionCall call && call.function() == ScalarFunction.EQUAL) {
        for (int side = 0; side < 2; side++) {
          Expr own = call.argument(side);
          Expr given = call.argument(1 - side);
          Optional<List<Value>> values = gathered.valuesOf(given).filter(_ -> staysTheSame(own));
          if (values.isPresent()) {
            keyColumns.add(values.get());
            equated.add(oldRow.indexOf(own));
            isAmong(own, given.type(), values.get()).ifPresent(listed::add);
          }
        }
      }
    }
    gathered.cutAtRepeat(keyColumns);
    if (table.declaredKeys().stream()
        .anyMatch(key -> key.isPlainKey() && equated.containsAll(key.fields()))) {
      gathered.noteAtMostOneRowEach();
    }
    return new LogicalPlanBuilder(ids, targetScan)
        .filter(listed)
        .join(JoinKind.INNER, gathered.takeTable(ids), List.of())
        .filter(conditions);
  }

  /** The rows that a DO UPDATE proposes, with the parameters of its SET and its WHERE. */
  LogicalPlan proposals(LogicalPlan proposed, OnConflictBinder upsert) {
    requireKeysStay();
    // Any other repeat fails the statement, as it does among the rows of one execution.
    TableConstraint arbiter = upsert.arbiters().getFirst();
    List<List<Value>> keyColumns =
        arbiter.fields().stream()
            .flatMap(field -> gathered.valuesOf(upsert.row().get(field)).stream())
            .toList();
    if (arbiter.isPlainKey() && keyColumns.size() == arbiter.fields().size()) {
      gathered.cutAtRepeat(keyColumns);
    }
    if (!gathered.hasPendingColumns()) {
      return proposed;
    }
    LogicalPlan values = gathered.takeTable(ids);
    return new LogicalPlanBuilder(ids, proposed)
        .join(
            JoinKind.INNER,
            values,
            List.of(
                FunctionCall.predicate(
                    ScalarFunction.EQUAL, upsert.position(), values.columns().getLast())))
        .build();
  }

  /** Keys are checked once all rows have changed, which would hide a passing conflict. */
  private void requireKeysStay() {
    if (table.declaredKeys().stream()
        .anyMatch(key -> !Collections.disjoint(key.fields(), updatedFields))) {
      throw gathered.cutAt(0);
    }
  }

  private boolean staysTheSame(Expr ofRow) {
    return ofRow.columns().findAny().isPresent()
        && ofRow
            .columns()
            .mapToInt(oldRow::indexOf)
            .allMatch(field -> field >= 0 && !updatedFields.contains(field));
  }

  private static Optional<Expr> isAmong(Expr own, DataType type, List<Value> values) {
    List<Expr> arguments = new ArrayList<>(List.of(own));
    values.stream()
        .filter(value -> !value.equals(Value.NULL))
        .distinct()
        .limit(MOST_LISTED_KEYS + 1)
        .forEach(value -> arguments.add(new Literal(value, type)));
    return arguments.size() > 2 && arguments.size() <= 1 + MOST_LISTED_KEYS
        ? Optional.of(new FunctionCall(ScalarFunction.IN, arguments, DataType.BOOLEAN))
        : Optional.empty();
  }
}
