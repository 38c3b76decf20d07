package io.stowage.sql.subquery;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The subplans of one statement that are computed once and read several times. */
public final class SharedSubplanRegistry {
  private final SubqueryPlaceholders calls;
  private final SortedMap<Integer, LogicalPlan> plans = new TreeMap<>();
  private final Set<Integer> sealed = new HashSet<>();
  private final Set<Integer> ofRecursions = new HashSet<>();
  private final PlanWalk<Integer, List<Column>> identities = PlanWalk.byKey();

  public SharedSubplanRegistry(SubqueryPlaceholders calls) {
    this.calls = calls;
  }

  public LogicalQuery query(LogicalPlan root) {
    return new LogicalQuery(plans, root, sealed);
  }

  /**
   * Returns an equivalent plan that can be copied cheaply, and whose copies all return the same
   * rows, even if a LIMIT was free to choose them. Unless the plan is a simple scan, it is
   * registered as a shared subplan. It must have no subqueries and read no outer columns.
   */
  public LogicalPlan rereadable(LogicalPlan plan) {
    return isRereadable(plan) ? plan : register(plan);
  }

  /**
   * Returns an equivalent plan above which nothing sees the rows that this one leaves out. It must
   * have no subqueries and read no outer columns.
   */
  public LogicalPlan sealed(LogicalPlan plan) {
    if (hidesNoRows(plan)) {
      return plan;
    }
    sealed.add(plans.size());
    return register(plan);
  }

  /** Registers a part of a recursion, which stays a subplan of its own with all its rows. */
  public MaterializedScan apart(LogicalPlan plan) {
    sealed.add(plans.size());
    ofRecursions.add(plans.size());
    return (MaterializedScan) register(plan).operator();
  }

  /** Whether a plan reads a shared subplan, directly or through others. */
  public boolean reads(LogicalPlan plan, int id) {
    Set<Integer> read = new HashSet<>();
    Consumer<LogicalPlan> addReadsOf =
        reader ->
            reader
                .nodes()
                .flatMap(node -> RecursiveRows.scansOf(node.operator()))
                .forEach(scan -> read.add(scan.outputId()));
    addReadsOf.accept(plan);
    plans
        .reversed()
        .forEach(
            (other, subplan) -> {
              if (read.contains(other)) {
                addReadsOf.accept(subplan);
              }
            });
    return read.contains(id);
  }

  /** The subplan that a scan reads, unless it must stay as it is. */
  public Optional<LogicalPlan> find(MaterializedScan scan) {
    return Optional.ofNullable(plans.get(scan.outputId()))
        .filter(_ -> !ofRecursions.contains(scan.outputId()));
  }

  /** Replaces that subplan by one with the same rows, which has more columns after its own. */
  public void widen(MaterializedScan scan, LogicalPlan wider) {
    plans.put(scan.outputId(), wider);
  }

  /** The columns that identify the rows of that subplan, which are added when first asked for. */
  public List<Column> identityOf(MaterializedScan scan, Supplier<List<Column>> add) {
    return identities.visit(scan.outputId(), add);
  }

  /**
   * Lets a reader that may be skipped have a {@linkplain #guarded guarded} copy of a subplan,
   * unless two copies could choose different rows.
   */
  public void allowSkipping(MaterializedScan scan) {
    LogicalPlan plan = planOf(scan);
    if (plan.operator() instanceof RecursiveRows) {
      // Any recursion fails if it does not end.
      calls.noteRisk(scan, RuntimeErrorRisk.ERROR);
    } else if (!sealed.contains(scan.outputId())
        && plan.nodes()
            .noneMatch(
                node -> node.operator() instanceof Limit || node.operator() instanceof Window)) {
      calls.noteRisk(scan, calls.risk(plan));
    }
  }

  /**
   * A scan with the same columns, of a copy of the subplan. Of a recursion only the first term is
   * guarded, since no round runs without its rows.
   *
   * @param guard makes a plan return no rows, and raise no error, unless they are needed
   */
  LogicalPlan guarded(MaterializedScan scan, UnaryOperator<LogicalPlan> guard) {
    LogicalPlan plan = copy(planOf(scan)).plan();
    Optional<RecursiveRows.Rounds> rounds = RecursiveRows.roundsOf(plan.operator());
    LogicalPlan changed =
        rounds
            .map(
                old ->
                    LogicalPlan.of(
                        new RecursiveRows(
                            plan.columns(),
                            Optional.of(
                                new RecursiveRows.Rounds(
                                    (MaterializedScan) guarded(old.first(), guard).operator(),
                                    old.next(),
                                    old.previous(),
                                    old.earlier(),
                                    old.all())))))
            .orElseGet(() -> LogicalPlan.of(Project.keeping(plan.columns()), guard.apply(plan)));
    MaterializedScan whole =
        ofRecursions.contains(scan.outputId())
            ? apart(changed)
            : (MaterializedScan) register(changed).operator();
    return LogicalPlan.of(new MaterializedScan(whole.outputId(), scan.columns(), scan.positions()));
  }

  private LogicalPlan planOf(MaterializedScan scan) {
    return Objects.requireNonNull(plans.get(scan.outputId()));
  }

  private boolean hidesNoRows(LogicalPlan plan) {
    LogicalOperator operator = plan.operator();
    return (operator instanceof Scan scan && scan.filter().equals(Literal.TRUE))
        || (operator instanceof MaterializedScan read && sealed.contains(read.outputId()))
        || ((operator instanceof Project || operator instanceof UnionAll)
            && plan.inputs().stream().allMatch(this::hidesNoRows));
  }

  private LogicalPlan register(LogicalPlan plan) {
    int id = plans.size();
    plans.put(id, LogicalPlanCopier.copy(calls, plan).plan());
    return LogicalPlan.of(MaterializedScan.whole(id, plan.columns()));
  }

  /**
   * Whether a plan is only a scan with filters and projections. Running that again costs no more
   * than reading a materialized copy, and keeps the table's layout.
   */
  static boolean isRereadable(LogicalPlan plan) {
    return switch (plan.operator()) {
      case Scan scan -> scan.isRepeatable();
      case MaterializedScan _, Values _, GenerateSeries _, RecursiveRows _ -> true;
      case Filter _, Project _ -> isRereadable(plan.input());
      case Expand _,
          Unnest _,
          Join _,
          Aggregate _,
          Window _,
          Limit _,
          UnionAll _,
          ResultSink _,
          LogicalWrite _ ->
          false;
    };
  }

  LogicalPlanCopier.Copy copy(LogicalPlan rereadable) {
    return LogicalPlanCopier.copy(calls, rereadable);
  }
}
