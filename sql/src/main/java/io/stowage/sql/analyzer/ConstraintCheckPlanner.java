package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.WindowPlanner;
import io.stowage.sql.subquery.RowCountBound;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Makes a write fail unless its rows meet the table's constraints. The checks are ordinary
 * operators, so they spill, keep the byte bound and reuse layouts like any others. If the table is
 * partitioned by a part of a key, the exchange that the write needs anyway serves both of these:
 *
 * <pre>
 *   Write t
 *     Filter [refuse if old.id IS NOT NULL]
 *       LeftJoin [id = old.id] with Scan t AS old      against the rows that are there
 *         Filter [refuse if n &gt; 1]
 *           Window [id] n := row_number()              among the new rows
 * </pre>
 *
 * The catalog publishes the rows only if the table still has just those that were scanned.
 *
 * @param rows the plan of the new rows, to which the checks are added
 * @param row their columns, one for each field
 */
record ConstraintCheckPlanner(
    StatementBindingContext context,
    Table table,
    LogicalPlanBuilder rows,
    List<? extends Expr> row) {
  /** The CHECKs, for the rows in which {@code isWritten} is true. */
  void requireChecks(Expr isWritten) {
    for (TableConstraint check : table.constraints()) {
      if (check.kind() == TableConstraint.Kind.CHECK) {
        Expr holds =
            TypeCoercion.condition(
                new StoredExpressionBinder(context)
                    .of(check, check.condition().orElseThrow(), table.fields(), row));
        refuseIf(
            ConditionalFunctionResolver.when(isWritten, ConditionalFunctionResolver.not(holds)),
            SqlState.CHECK_VIOLATION,
            Literal.text(
                "a row of table \"%s\" violates check constraint \"%s\""
                    .formatted(table.name(), check.name())));
      }
    }
  }

  /** Only for rows that are not written, since a writer checks this itself. */
  void requireNotNull(int field) {
    refuseIf(
        ConditionalFunctionResolver.isNull(row.get(field)),
        SqlState.NOT_NULL_VIOLATION,
        Literal.text(
            "column \"%s\" is NOT NULL, but a row has no value for it"
                .formatted(table.fields().get(field).name())));
  }

  BoundKey bind(TableConstraint key) {
    return BoundKey.of(context, key, table.fields(), row);
  }

  /** No two of the new rows may have the same key. */
  void requireDistinct(BoundKey key, SqlState state, Expr message) {
    if (RowCountBound.of(rows.build()) == RowCountBound.ANY) {
      Expr number = WindowPlanner.rowNumber(rows, key.groups(rows), List.of());
      refuseIf(
          Expr.and(
              List.of(
                  FunctionCall.predicate(ScalarFunction.GREATER, number, Literal.bigint(1)),
                  key.applies())),
          state,
          message);
    }
  }

  /** No new row may have one of these keys. */
  void requireAbsent(BoundKey key, StoredKeys stored, Expr message) {
    refuseIf(isAmong(key, stored), SqlState.UNIQUE_VIOLATION, message);
  }

  /** Whether a row conflicts with one of these keys, of which no two are equal. */
  Expr isAmong(BoundKey key, StoredKeys stored) {
    // Begin verifies that such a table is still empty.
    if (table.statistics().files() == 0) {
      return Literal.FALSE;
    }
    Column found =
        key.constraint().nullsEqual()
            ? stored.rows().column(Literal.TRUE)
            : stored.values().getFirst();
    rows.join(JoinKind.LEFT, stored.rows().build(), key.conflictsWith(stored.values()));
    return ConditionalFunctionResolver.isNotNull(found);
  }

  /** A plan of keys that the table has. */
  record StoredKeys(LogicalPlanBuilder rows, List<Column> values) {}

  /** {@code stays} tests a row of the table, given its columns. */
  StoredKeys storedKeys(TableConstraint constraint, Function<List<Column>, Expr> stays) {
    LogicalPlan scan = BoundQuery.scan(table, context.ids).plan();
    BoundKey key =
        BoundKey.of(context, constraint, table.fields(), scan.columns())
            .onlyWhere(stays.apply(scan.columns()));
    LogicalPlanBuilder stored =
        new LogicalPlanBuilder(context.ids, scan).filter(key.condition().conjuncts());
    return new StoredKeys(stored, key.values().stream().map(stored::column).toList());
  }

  /** The message for a duplicate. It shows no values to a user who might not know them. */
  Expr violation(BoundKey key, boolean showsValues) {
    TableConstraint constraint = key.constraint();
    String problem =
        "duplicate key value violates unique constraint \"%s\" of table \"%s\""
            .formatted(constraint.name(), table.name());
    if (!showsValues) {
      return Literal.text(problem);
    }
    List<BoundExpression> parts = new ArrayList<>();
    parts.add(
        BoundExpression.text(
            "%s: (%s)=("
                .formatted(
                    problem,
                    constraint.sql(
                        String.join(", ", constraint.keys()),
                        field -> table.fields().get(field).name()))));
    for (Expr value : key.shown()) {
      parts.addAll(List.of(BoundExpression.of(value), BoundExpression.text(", ")));
    }
    parts.set(parts.size() - 1, BoundExpression.text(")"));
    return ScalarFunctionResolver.apply("concat", parts).value();
  }

  void refuseIf(Expr test, SqlState state, Expr message) {
    rows.filter(
        List.of(
            FunctionCall.predicate(
                ScalarFunction.CASE,
                test,
                FunctionCall.predicate(ScalarFunction.REFUSE, message, Literal.text(state.code())),
                Literal.TRUE)));
  }
}
