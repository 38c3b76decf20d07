package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Short ways to write the plans and stages of tests. */
final class TestPlanBuilder {
  static final WorkerId WORKER = new WorkerId("worker");

  private TestPlanBuilder() {}

  static PhysicalPlan node(
      PhysicalOperator operator, Distribution distribution, PhysicalPlan... inputs) {
    return sorted(operator, distribution, List.of(), inputs);
  }

  static PhysicalPlan sorted(
      PhysicalOperator operator,
      Distribution distribution,
      List<SortKey> order,
      PhysicalPlan... inputs) {
    return new PhysicalPlan(
        operator, List.of(inputs), new DeliveredProperties(distribution, order), DataSize.ZERO);
  }

  static Stage stage(PhysicalPlan plan) {
    return new Stage(1, 1, plan, Optional.empty(), Map.of(), Map.of(), Optional.empty());
  }

  static Stage stage(PhysicalPlan plan, Scheme cuts, Map<String, Stage.FieldsAndLayout> tables) {
    return new Stage(1, 1, plan, Optional.of(cuts), tables, Map.of(), Optional.empty());
  }

  static Task task(int partition, Map<Integer, TaskInput> sources) {
    return new Task(partition, WORKER, partition, sources, List.of());
  }

  static Batch numbers(long... values) {
    return Batch.of(values.length, LongVector.of(values));
  }
}
