package io.stowage.optimizer.transform;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Unnest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Drops the columns that nothing reads from a rule's proposal, so that no rule has to keep track of
 * them. Afterwards every input that may be exchanged has exactly the columns that are read later.
 *
 * @param isPruned recognizes the nodes that a rule took over from the original plan
 * @param isFixed recognizes the nodes that must stay as they are
 */
record ColumnPruner(Predicate<LogicalPlan> isPruned, Predicate<LogicalPlan> isFixed) {

  /** The plan with exactly these columns, in this order. */
  LogicalPlan prune(LogicalPlan plan, List<Column> columns) {
    LogicalPlan pruned = narrowed(plan, Set.copyOf(columns));
    if (pruned.columns().equals(columns)) {
      return pruned;
    }
    return switch (pruned.operator()) {
      case Join join -> new LogicalPlan(returning(join, columns), pruned.inputs());
      case Project project ->
          new LogicalPlan(
              new Project(
                  project.assignments().stream()
                      .sorted(Comparator.comparingInt(one -> columns.indexOf(one.column())))
                      .toList()),
              pruned.inputs());
      default -> LogicalPlan.of(Project.keeping(columns), pruned);
    };
  }

  /** Only joins and projections choose their columns. Other operators may still return more. */
  private LogicalPlan narrowed(LogicalPlan plan, Set<Column> wanted) {
    List<Column> kept = plan.columns().stream().filter(wanted::contains).toList();
    if (plan.operator() instanceof Scan scan && !isPruned.test(plan)) {
      List<Column> read = Stream.concat(kept.stream(), scan.filter().columns()).distinct().toList();
      List<Integer> fields =
          read.stream().map(column -> scan.fields().get(scan.columns().indexOf(column))).toList();
      return LogicalPlan.of(new Scan(scan.table(), read, fields, scan.filter()));
    }
    if (plan.inputs().isEmpty()
        || isFixed.test(plan)
        || (isPruned.test(plan) && kept.equals(plan.columns()))) {
      return plan;
    }
    LogicalOperator operator =
        switch (plan.operator()) {
          case Join join -> returning(join, kept);
          case Project project ->
              new Project(
                  project.assignments().stream()
                      .filter(one -> wanted.contains(one.column()))
                      .toList());
          case Unnest unnest ->
              unnest.keeping(unnest.kept().stream().filter(wanted::contains).toList());
          case LogicalOperator other -> other;
        };
    Set<Column> needed = new HashSet<>(kept);
    needed.addAll(LogicalPlanEditor.columnsReadBy(operator));
    boolean mayMove = !(operator instanceof Project || operator instanceof Filter);
    List<LogicalPlan> inputs =
        plan.inputs().stream()
            .map(input -> mayMove ? exact(input, needed) : narrowed(input, needed))
            .toList();
    return operator instanceof Project project
            && project.equals(Project.keeping(inputs.getFirst().columns()))
        ? inputs.getFirst()
        : new LogicalPlan(operator, inputs);
  }

  private LogicalPlan exact(LogicalPlan plan, Set<Column> wanted) {
    LogicalPlan pruned = narrowed(plan, wanted);
    List<Column> kept = pruned.columns().stream().filter(wanted::contains).toList();
    return kept.equals(pruned.columns()) ? pruned : LogicalPlan.of(Project.keeping(kept), pruned);
  }

  private static Join returning(Join join, List<Column> columns) {
    return new Join(join.kind(), join.keys(), join.residual(), columns);
  }
}
