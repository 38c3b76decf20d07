package io.stowage.sql.rewrite.draft;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.sql.rewrite.scalar.ColumnIdSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Converts a draft back to a logical plan, in which each operator lists the columns that it passes
 * on. Wherever rows may be exchanged or materialized, they have exactly the columns that are read
 * later.
 */
public final class DraftToLogicalPlan {
  private DraftToLogicalPlan() {}

  /** The plan of a draft whose root is a Result or a Write. */
  public static LogicalPlan plan(DraftPlan root) {
    return plan(root, ColumnIdSet.EMPTY);
  }

  private static LogicalPlan plan(DraftPlan node, ColumnIdSet wanted) {
    ColumnIdSet below = wanted.plus(OperatorExpressions.of(node.operator()));
    List<LogicalPlan> inputs = node.inputs().stream().map(input -> plan(input, below)).toList();
    return switch (node.operator()) {
      case Scan _, MaterializedScan _, Values _, GenerateSeries _, RecursiveRows _, Filter _ ->
          new LogicalPlan(node.operator(), inputs);
      case Project project -> {
        Stream<Assignment> kept = passed(inputs, wanted).stream().map(Assignment::keep);
        yield new LogicalPlan(
            new Project(Stream.concat(kept, project.assignments().stream()).toList()), inputs);
      }
      case Unnest unnest -> new LogicalPlan(unnest.keeping(passed(inputs, wanted)), inputs);
      case Expand expand ->
          new LogicalPlan(
              new Expand(passed(inputs, wanted), expand.varied(), expand.variants()), inputs);
      case Join join ->
          new LogicalPlan(
              new Join(join.kind(), join.keys(), join.residual(), passed(inputs, wanted)),
              narrowed(inputs, below));
      case Aggregate _, Window _, Limit _, UnionAll _, ResultSink _, LogicalWrite _ ->
          new LogicalPlan(node.operator(), narrowed(inputs, below));
    };
  }

  private static List<Column> passed(List<LogicalPlan> inputs, ColumnIdSet wanted) {
    List<Column> passed = new ArrayList<>();
    inputs.forEach(input -> passed.addAll(wanted.retain(input.columns())));
    return passed;
  }

  private static List<LogicalPlan> narrowed(List<LogicalPlan> inputs, ColumnIdSet wanted) {
    return inputs.stream().map(input -> narrowed(input, wanted)).toList();
  }

  private static LogicalPlan narrowed(LogicalPlan plan, ColumnIdSet wanted) {
    List<Column> columns = plan.columns();
    List<Column> kept = wanted.retain(columns);
    return kept.size() == columns.size() ? plan : LogicalPlan.of(Project.keeping(kept), plan);
  }
}
