package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.Write;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.Facts;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.property.Wanted;
import java.util.List;

/**
 * Translates the distribution, order and keys of a write's input into the layout and unique keys
 * that the new table records.
 */
final class Recorder {
  private final List<Column> fields;
  private final ColumnSet written;
  private final Facts facts;

  Recorder(Write write, Group input) {
    this.fields = write.columns();
    this.written = ColumnSet.of(fields);
    this.facts = input.facts();
  }

  /** Whether some field has the operand's value. */
  boolean has(Operand operand) {
    return facts.equivalent(operand, written).isPresent();
  }

  Spread spread(Wanted.Routed routed) {
    return routed.keys().stream().allMatch(this::has)
        ? new Spread.Partitioned(
            routed.scheme(), routed.keys().stream().map(this::fieldOf).toList(), routed.scheme())
        : new Spread.Unpartitioned(Math.max(2, routed.scheme().partitions()));
  }

  TableWrite table(Write write, Spread spread, List<SortKey> order) {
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
    return new TableWrite(write, new Layout(spread, sorted), uniqueKeys);
  }

  private int fieldOf(Operand operand) {
    return fields.indexOf(
        fields.contains(operand) ? operand : facts.equivalent(operand, written).orElseThrow());
  }
}
