package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.table.TableConstraint;
import io.stowage.sql.subquery.LogicalPlanCopier;
import io.stowage.sql.syntax.RowChangeSyntax;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import java.util.Collections;
import java.util.List;

/**
 * Checks the keys of the rows that an UPDATE, a MERGE or an ON CONFLICT writes. Keys must be unique
 * once the whole statement has run, so a new row may take the key of one that the statement
 * changes. Nothing is checked that the statement's own form guarantees.
 *
 * @param rowId of the row that is replaced or deleted, or NULL
 * @param oldRow the fields of that row
 */
record ChangedKeyChecks(
    ConstraintCheckPlanner checks,
    RowChangeSyntax change,
    UniqueKeyEffects effects,
    Column rowId,
    List<Column> oldRow,
    Expr hasNewRow) {
  private static final String SECOND_TIME =
      "ON CONFLICT DO UPDATE command cannot affect row a second time; make sure that no two proposed rows have the same key";

  /** No inserted row conflicts with one of the table's in the first of the arbiters. */
  void require(TableConstraint constraint, List<TableConstraint> arbiters) {
    boolean isMatchedBy = arbiters.indexOf(constraint) == 0;
    boolean isUpdated = !Collections.disjoint(constraint.fields(), effects.updatedFields());
    if (!isUpdated && !effects.inserts()) {
      return;
    }
    boolean freesKeys = isUpdated || change.has(RowChangeSyntax.Action.DELETE);
    BoundKey key =
        checks
            .bind(constraint)
            .onlyWhere(freesKeys ? hasNewRow : ConditionalFunctionResolver.isNull(rowId));
    // An UPDATE needs no right to read the table.
    Expr message = checks.violation(key, change.verb() != RowChangeSyntax.Verb.UPDATE);
    if (isMatchedBy && !isUpdated) {
      checks.requireDistinct(key, SqlState.CARDINALITY_VIOLATION, Literal.text(SECOND_TIME));
      return;
    }
    checks.requireDistinct(key, SqlState.UNIQUE_VIOLATION, message);
    boolean isAbsent =
        constraint.isPlainKey()
            && !constraint.nullsEqual()
            && !effects.absentKey().isEmpty()
            && constraint.fields().containsAll(effects.absentKey());
    if (isUpdated || !isAbsent) {
      ConstraintCheckPlanner.StoredKeys stored = checks.storedKeys(constraint, _ -> Literal.TRUE);
      if (freesKeys) {
        removeChanged(stored, constraint);
      }
      if (arbiters.indexOf(constraint) > 0
          && !findsAllConflictsOf(arbiters.getFirst(), constraint)) {
        checks.refuseIf(
            checks.isAmong(key, stored),
            SqlState.FEATURE_NOT_SUPPORTED,
            Literal.text(
                "ON CONFLICT DO UPDATE matches several indexes, and a row conflicts in \"%s\" but not in \"%s\"; use MERGE"
                    .formatted(constraint.name(), arbiters.getFirst().name())));
      } else {
        checks.requireAbsent(key, stored, message);
      }
    }
  }

  /**
   * An old row is known by its key as well as by its id, and a join on the key keeps the layout.
   */
  private void removeChanged(ConstraintCheckPlanner.StoredKeys stored, TableConstraint constraint) {
    StatementBindingContext context = checks.context();
    LogicalPlan changes =
        context.shared.rereadable(
            context.decorrelator.decorrelate(context.random.resolve(checks.rows().build())));
    checks.rows().continueFrom(changes);
    LogicalPlanCopier.Copy copy = LogicalPlanCopier.copy(context.subqueries, changes);
    BoundKey old =
        BoundKey.of(context, constraint, checks.table().fields(), copy.renaming().columns(oldRow))
            .onlyWhere(ConditionalFunctionResolver.isNotNull(copy.renaming().column(rowId)));
    stored.rows().join(JoinKind.ANTI, copy.plan(), old.conflictsWith(stored.values()));
  }

  private static boolean findsAllConflictsOf(TableConstraint first, TableConstraint other) {
    return (first.nullsEqual() || !other.nullsEqual())
        && (first.condition().isEmpty()
            || (first.fields().equals(other.fields())
                && first.condition().equals(other.condition())));
  }
}
