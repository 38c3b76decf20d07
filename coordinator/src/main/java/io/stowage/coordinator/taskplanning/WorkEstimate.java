package io.stowage.coordinator.taskplanning;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.type.DataSize;
import java.util.Collection;

/**
 * Estimates work in nanoseconds of one core, to decide how many workers it deserves. It is meant to
 * be right within a few times. The constants are in journal/fan-out.md.
 */
public final class WorkEstimate {
  private static final double STORED_ROW = 3;
  private static final double STORED_VALUE = 2;
  private static final double COMPUTED_ROW = 20;
  private static final double FUNCTION_CALL = 5;
  private static final double SORTED_OR_WRITTEN_ROW = 50;
  private static final double SORTED_OR_WRITTEN_BYTE = 1.5;
  private static final double RECEIVED_ROW = 60;

  /** Its time on a gigabit link, if it is sent at half its size. */
  private static final double RECEIVED_BYTE = 4;

  private static final double HEAVIEST_ROW = 800;

  private WorkEstimate() {}

  /** Of a job that has not started. */
  public static double of(JobPlan plan, DataLocations data) {
    return plan.nodes()
        .mapToDouble(
            node ->
                toCompute(node)
                    + (node.operator() instanceof TableScan scan
                        ? toRead(scan, storedRows(scan, data))
                        : 0))
        .sum();
  }

  /** Of a stage, whose inputs have been measured. */
  static double of(PhysicalPlan stage, Collection<StageLeaf> leaves, DataLocations data) {
    double work = stage.nodes().mapToDouble(WorkEstimate::toCompute).sum();
    for (StageLeaf leaf : leaves) {
      work +=
          switch (leaf.node().operator()) {
            case TableScan scan -> toRead(scan, leaf.rows(data));
            case Exchange _ -> toReceive(leaf.senders(data));
            case PhysicalOperator _ -> leaf.rows(data) * COMPUTED_ROW;
          };
    }
    return work;
  }

  static double toReceive(Collection<TaskOutput> outputs) {
    return toReceive(
        outputs.stream().map(TaskOutput::measure).reduce(DataSize.ZERO, DataSize::plus));
  }

  private static double toReceive(DataSize size) {
    return size.rows() * RECEIVED_ROW + size.bytes() * RECEIVED_BYTE;
  }

  /** For each row that a stage reads. Estimates can be far off, so the result is bounded. */
  public static double perRow(PhysicalPlan stage) {
    double work = 0;
    double rows = 1;
    for (PhysicalPlan node : stage.nodes().toList()) {
      DataSize size = node.estimate();
      rows += node.inputs().isEmpty() ? size.rows() : 0;
      work += toCompute(node);
      if (node.operator() instanceof TableScan scan) {
        work += toRead(scan, size.rows());
      } else if (node.operator() instanceof Exchange) {
        work += toReceive(size);
      }
    }
    return Math.clamp(work / rows, COMPUTED_ROW, HEAVIEST_ROW);
  }

  private static long storedRows(TableScan scan, DataLocations data) {
    return data.manifestOf(scan.scan()).files().stream().mapToLong(DataFile::rows).sum();
  }

  private static double toRead(TableScan scan, long rows) {
    return rows * (STORED_ROW + STORED_VALUE * scan.scan().columns().size());
  }

  private static double toCompute(PhysicalPlan node) {
    DataSize made = node.estimate();
    return switch (node.operator()) {
      case Project project ->
          made.rows()
              * FUNCTION_CALL
              * project.assignments().stream().mapToLong(it -> callsIn(it.value())).sum();
      case Filter filter ->
          node.input().estimate().rows() * FUNCTION_CALL * callsIn(filter.condition());
      case Sort _, TableWrite _ ->
          made.rows() * SORTED_OR_WRITTEN_ROW + made.bytes() * SORTED_OR_WRITTEN_BYTE;
      case PhysicalOperator _ -> made.rows() * COMPUTED_ROW;
    };
  }

  private static long callsIn(Expr expression) {
    return expression instanceof FunctionCall call
        ? 1 + call.arguments().stream().mapToLong(WorkEstimate::callsIn).sum()
        : 0;
  }
}
