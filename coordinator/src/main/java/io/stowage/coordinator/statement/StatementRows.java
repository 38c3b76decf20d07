package io.stowage.coordinator.statement;

import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;

/** The rows that a statement returns to its client. */
public sealed interface StatementRows {
  StatementRows NONE = new None();

  /** The one column of an EXPLAIN. */
  List<Field> PLAN_FIELDS = List.of(new Field("QUERY PLAN", DataType.TEXT));

  List<Field> fields();

  /** The statement returns no rows. */
  record None() implements StatementRows {
    @Override
    public List<Field> fields() {
      return List.of();
    }
  }

  /** Rows that are in the coordinator's memory. */
  record InMemory(List<Field> fields, List<List<Value>> rows) implements StatementRows {}

  /** Runs a query again on the same snapshot, but reads no second layout. */
  interface Rerun {
    ExecutedPlanOutput.Rows run() throws InterruptedException;
  }

  /**
   * Rows that are still on the attempt's workers.
   *
   * @param withoutSecondLayouts present if they were computed from any
   */
  record OnWorkers(ExecutedPlanOutput.Rows result, Optional<Rerun> withoutSecondLayouts)
      implements StatementRows {
    @Override
    public List<Field> fields() {
      return result.fields();
    }
  }

  static InMemory plan(String text) {
    return new InMemory(
        PLAN_FIELDS, text.lines().map(line -> List.<Value>of(new Value.Text(line))).toList());
  }
}
