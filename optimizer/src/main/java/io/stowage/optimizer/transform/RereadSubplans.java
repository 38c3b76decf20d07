package io.stowage.optimizer.transform;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.optimizer.memo.MaterializedSubplan;
import io.stowage.optimizer.memo.Memo;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Lets a rule read one subplan several times, each time into new columns. The search plans and
 * costs the subplan under its first read, and the others scan its output. Once a plan is chosen,
 * the subplan becomes a shared one. So it runs once, and all reads see the same rows, even if it
 * picks among ties.
 */
public final class RereadSubplans {
  private final Memo memo;

  /** For the projection of each first read, the id under which its input will be shared. */
  private final IdentityHashMap<LogicalOperator, Integer> firstReads = new IdentityHashMap<>();

  private int nextId;

  /** One read: a plan, and its column for each column of the subplan. */
  public record Read(LogicalPlan plan, Map<Column, Column> columns) {
    /** Any other column stays as it is. */
    public Column column(Column original) {
      return columns.getOrDefault(original, original);
    }
  }

  public RereadSubplans(Memo memo, int firstFreeId) {
    this.memo = memo;
    this.nextId = firstFreeId;
  }

  /** A source of reads for one proposal, which must contain all that it takes. */
  Supplier<Read> readsOf(LogicalPlan subplan) {
    if (isCheaperToRepeat(subplan)) {
      return () -> {
        Map<Column, Column> copies = new HashMap<>();
        return new Read(copy(subplan, renaming(copies)), copies);
      };
    }
    int id = nextId++;
    List<Column> columns = subplan.columns();
    memo.registerMaterialized(
        id, new MaterializedSubplan.Undecided(memo.addReordering(subplan), columns));
    return () -> {
      Map<Column, Column> copies = new HashMap<>();
      Project project =
          new Project(
              columns.stream()
                  .map(one -> new Project.Assignment(renaming(copies).apply(one), one))
                  .toList());
      LogicalPlan computed = LogicalPlan.of(project, subplan);
      if (firstReads.values().stream().anyMatch(shared -> shared == id)) {
        return new Read(LogicalPlan.of(MaterializedScan.whole(id, computed.columns())), copies);
      }
      firstReads.put(project, id);
      return new Read(computed, copies);
    };
  }

  private UnaryOperator<Column> renaming(Map<Column, Column> copies) {
    return column ->
        copies.computeIfAbsent(column, _ -> memo.newColumn(column.name(), column.type()));
  }

  boolean isFirstRead(LogicalPlan plan) {
    return firstReads.containsKey(plan.operator());
  }

  /**
   * A chosen plan whose first reads are scans too, of subplans that are appended to {@code shared}.
   */
  public LogicalPlan share(LogicalPlan chosen, SequencedMap<Integer, LogicalPlan> shared) {
    if (firstReads.isEmpty()) {
      return chosen;
    }
    List<LogicalPlan> inputs = chosen.inputs().stream().map(input -> share(input, shared)).toList();
    Integer id = firstReads.get(chosen.operator());
    if (id == null) {
      return new LogicalPlan(chosen.operator(), inputs);
    }
    LogicalPlan subplan = inputs.getFirst();
    List<Column> read = LogicalPlanEditor.columnsReadBy(chosen.operator());
    shared.put(
        id,
        subplan.columns().equals(read) ? subplan : LogicalPlan.of(Project.keeping(read), subplan));
    return LogicalPlan.of(MaterializedScan.whole(id, chosen.columns()));
  }

  /** A scan gives the same rows each time, and each of its readers can skip other pages. */
  private static boolean isCheaperToRepeat(LogicalPlan plan) {
    return switch (plan.operator()) {
      case Scan scan -> !scan.readsRowIds();
      case MaterializedScan _ -> true;
      case Filter _, Project _ -> isCheaperToRepeat(plan.input());
      default -> false;
    };
  }

  private static LogicalPlan copy(LogicalPlan plan, UnaryOperator<Column> renamed) {
    List<Column> columns = plan.columns().stream().map(renamed).toList();
    LogicalOperator operator =
        switch (plan.operator()) {
          case Scan scan ->
              new Scan(scan.table(), columns, scan.fields(), scan.filter().substitute(renamed));
          case MaterializedScan scan ->
              new MaterializedScan(scan.outputId(), columns, scan.positions());
          case Filter filter -> new Filter(filter.condition().substitute(renamed));
          case Project project ->
              new Project(
                  project.assignments().stream()
                      .map(
                          one ->
                              new Project.Assignment(
                                  renamed.apply(one.column()), one.value().substitute(renamed)))
                      .toList());
          default -> throw new IllegalArgumentException("only scans are repeated");
        };
    return new LogicalPlan(
        operator, plan.inputs().stream().map(input -> copy(input, renamed)).toList());
  }
}
