package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.TableWrite;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.RequiredDistribution;
import java.util.List;

/**
 * Translates the distribution, order and keys of a write's input into the layout and unique keys
 * that the new table records.
 */
final class OutputLayoutDerivation {
  private final List<Column> fields;
  private final ColumnSet written;
  private final LogicalFacts facts;

  OutputLayoutDerivation(LogicalWrite write, MemoGroup input) {
    this.fields = write.columns();
    this.written = ColumnSet.of(fields);
    this.facts = input.facts();
  }

  /** Whether some field has the operand's value. */
  boolean has(ColumnOrLiteral operand) {
    return facts.equivalent(operand, written).isPresent();
  }

  TablePartitioning partitioning(
      RequiredDistribution.Routed routed, ImplementationRulePolicy policy) {
    return routed.keys().stream().allMatch(this::has) && policy.mayDivideBy(routed.scheme())
        ? new TablePartitioning.Partitioned(
            routed.scheme(), routed.keys().stream().map(this::fieldOf).toList(), routed.scheme())
        : new TablePartitioning.Unpartitioned(Math.max(2, routed.scheme().partitions()));
  }

  TableWrite table(LogicalWrite write, TablePartitioning partitioning, List<SortKey> order) {
    List<SortField> sorted =
        !write.sortedBy().isEmpty()
            ? write.sortedBy()
            : order.stream()
                .takeWhile(key -> has(key.column()))
                .map(key -> new SortField(fieldOf(key.column()), key.direction()))
                .toList();
    List<List<Integer>> uniqueKeys =
        facts.isUnique(fields)
            ? List.of(facts.essential(fields).stream().map(fields::indexOf).toList())
            : List.of();
    return new TableWrite(
        write, new Layout(partitioning, sorted, write.subpartitioning()), uniqueKeys);
  }

  private int fieldOf(ColumnOrLiteral operand) {
    return fields.indexOf(
        fields.contains(operand) ? operand : facts.equivalent(operand, written).orElseThrow());
  }
}
