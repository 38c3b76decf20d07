package io.stowage.optimizer;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.check.PlanChecker;
import io.stowage.optimizer.check.StoredJoinEquivalenceVerifier;
import io.stowage.optimizer.fold.OneMatchOfEachKey;
import io.stowage.optimizer.memo.PlannerTableView;
import io.stowage.optimizer.search.KeptSearchChoices;
import io.stowage.optimizer.search.SearchBudget;
import io.stowage.optimizer.transform.TransformationMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The entry point of the optimizer: turns a logical query into a checked physical plan, against one
 * state of the catalog. {@code docs/optimizer.md} follows one query through it.
 */
public final class Optimizer {
  private final TableLookup tables;
  private final ClusterShape cluster;
  private final OptimizerSettings settings;
  private final KeptSearchChoices kept;

  public Optimizer(TableLookup tables, ClusterShape cluster, OptimizerSettings settings) {
    this(tables, cluster, settings, KeptSearchChoices.SHARED);
  }

  public Optimizer(
      TableLookup tables,
      ClusterShape cluster,
      OptimizerSettings settings,
      KeptSearchChoices kept) {
    this.kept = kept;
    this.tables =
        settings.closedTables().isEmpty()
            ? tables
            : withoutValuesOf(settings.closedTables(), tables);
    this.cluster = cluster;
    this.settings = settings;
  }

  /** A stored join has statistics of its partner's columns too, and the partner may be closed. */
  private static TableLookup withoutValuesOf(Set<String> closed, TableLookup tables) {
    Map<String, Optional<Table>> found = new HashMap<>();
    return name ->
        found.computeIfAbsent(
            name,
            _ ->
                tables
                    .find(name)
                    .map(
                        table ->
                            closed.contains(name)
                                    || table.secondLayouts().stream().anyMatch(SecondLayout::isJoin)
                                ? table.withoutValuesInStatistics()
                                : table));
  }

  /**
   * Plans a job. A transformed plan comes with the plain one, whose byte bound it must keep. It is
   * dropped at once if even its estimates say that it cannot.
   */
  public CheckedPlan plan(LogicalQuery query) {
    if (settings.transformations() != TransformationMode.ON) {
      return cheapestPlan(query);
    }
    if (settings.planner() == PlannerMode.NAIVE) {
      return withoutTransformations().cheapestPlan(query);
    }
    CheckedPlan best = cheapestPlan(query);
    CheckedPlan plain =
        best.transformations().isEmpty() ? best : withoutTransformations().cheapestPlan(query);
    return best.transformations().isEmpty()
            || best.shuffledBytes(cluster.workers()) > plain.naiveBytes()
        ? plain
        : best.boundedBy(plain);
  }

  private Optimizer withoutTransformations() {
    return new Optimizer(tables, cluster, settings.with(TransformationMode.OFF), kept);
  }

  /**
   * Chooses the logical plan, and then the physical plan for it. One search does both if it can. It
   * cannot if a transformed plan or a stored join wins, because it planned the operators above that
   * with what it knew of the original's columns, some of which may no longer exist.
   */
  private CheckedPlan cheapestPlan(LogicalQuery query) {
    SearchBudget budget = budget();
    DraftJobPlan draft = draftOf(query);
    OptimizerSettings ordering = settingsForJoinOrder();
    OptimizerSearchPass first = planning(draft, ordering, RuntimeFeedback.NONE, budget);
    DraftJobPlan chosen;
    if (ordering.equals(settings) && !draft.hasUndecidedLayouts()) {
      OptimizerSearchPass.Outcome outcome = first.build(true);
      chosen = first.logicalPlanOf(outcome);
      if (first.transformations().isEmpty()
          && first.storedJoinsIn(chosen).isEmpty()
          && !mayMissPlainOrder(first, draft)
          && first.withFolds(chosen).isEmpty()) {
        return checked(query, outcome, List.of(), budget);
      }
    } else {
      chosen = first.chooseSharedLayouts(true);
    }
    if (mayMissPlainOrder(first, draft)) {
      return withoutTransformations().cheapestPlan(query);
    }
    chosen = first.withRereadSubplansShared(settleStoredJoins(chosen, first.storedJoinsIn(chosen)));
    if (settings.planner() != PlannerMode.NAIVE) {
      chosen = first.withFolds(chosen).orElse(chosen);
    }
    return checked(
        query,
        withJoinsAsWritten(chosen, settings, RuntimeFeedback.NONE, budget),
        first.transformations(),
        budget);
  }

  private DraftJobPlan draftOf(LogicalQuery query) {
    DraftJobPlan draft = DraftJobPlan.of(query);
    if (draft.nodes().noneMatch(OneMatchOfEachKey::picksAnyRow)) {
      return draft;
    }
    var oneMatch =
        new OneMatchOfEachKey(
            new PlannerTableView(tables, false, false, false),
            draft.materialized(),
            new AtomicInteger(draft.firstFreeColumnId())::getAndIncrement);
    return draft.withEachPlan(oneMatch::apply);
  }

  /** A plan without transformations must have the join order of the naive plan. */
  private boolean mayMissPlainOrder(OptimizerSearchPass pass, DraftJobPlan draft) {
    return settings.transformations() == TransformationMode.ON
        && pass.hasRejectedAllProposals()
        && draft.nodes().filter(LogicalPlan::isInnerJoin).count() > 1;
  }

  /** Chooses only the logical plan: the one that the naive plan runs. */
  public LogicalQuery logicalPlanOf(LogicalQuery query) {
    if (settings.transformations() == TransformationMode.ON) {
      return withoutTransformations().logicalPlanOf(query);
    }
    OptimizerSearchPass first =
        planning(draftOf(query), settingsForJoinOrder(), RuntimeFeedback.NONE, budget());
    DraftJobPlan chosen = first.chooseSharedLayouts(true);
    return first.withRereadSubplansShared(chosen.replacing(first.storedJoinsIn(chosen))).asQuery();
  }

  /** Chooses only the physical plan. */
  public CheckedPlan planAsWritten(LogicalQuery query) {
    SearchBudget budget = budget();
    return checked(
        query,
        withJoinsAsWritten(DraftJobPlan.of(query), settings, RuntimeFeedback.NONE, budget),
        List.of(),
        budget);
  }

  /**
   * Keeps the reads of stored joins once the checker has accepted them, or else puts the joins
   * back. The naive plan always runs the joins, so reading a stored one only takes exchanges away.
   * So does a job that may not rely on the tables' data versions.
   */
  private DraftJobPlan settleStoredJoins(
      DraftJobPlan chosen, Map<LogicalPlan, LogicalPlan> joinsByRead) {
    if (settings.planner() == PlannerMode.AWARE && settings.trustContents()) {
      StoredJoinEquivalenceVerifier.check(chosen.nodes(), joinsByRead, tables);
      return chosen;
    }
    return joinsByRead.isEmpty() ? chosen : chosen.replacing(joinsByRead);
  }

  /**
   * Re-plans the parts of a job that have not run yet. The logical plan does not change, so neither
   * does the byte bound.
   */
  public JobPlan replan(JobPlan plan, RuntimeFeedback feedback) {
    return replan(DraftJobPlan.of(plan, feedback.measured().keySet()), feedback);
  }

  /** Re-plans as above, after splitting the operator that reads a skewed input. */
  public JobPlan replan(JobPlan plan, RuntimeFeedback feedback, HotKeySplit hot) {
    return replan(hot.split(DraftJobPlan.of(plan, feedback.measured().keySet())), feedback);
  }

  private JobPlan replan(DraftJobPlan draft, RuntimeFeedback feedback) {
    // Begin has verified and pinned only the second layouts that the first plan chose.
    OptimizerSettings pinned = settings.withSecondLayouts(false);
    JobPlan plan = withJoinsAsWritten(draft, pinned, feedback, budget()).plan();
    PlanChecker.checkPinned(plan, tables);
    return plan;
  }

  /**
   * The settings under which the join order is chosen. The join order defines the naive plan, so it
   * must not depend on whether broadcasts are allowed or on how often the job has been retried. It
   * does depend on whether second layouts are, for the naive planner too.
   */
  private OptimizerSettings settingsForJoinOrder() {
    PlannerMode planner =
        settings.planner() == PlannerMode.NAIVE ? PlannerMode.AWARE : settings.planner();
    return new OptimizerSettings(
        planner,
        true,
        settings.secondLayouts(),
        true,
        settings.widths(),
        settings.budget(),
        settings.transformations(),
        settings.hiddenBounds(),
        settings.closedTables());
  }

  private OptimizerSearchPass.Outcome withJoinsAsWritten(
      DraftJobPlan draft, OptimizerSettings with, RuntimeFeedback feedback, SearchBudget budget) {
    DraftJobPlan settled =
        draft.hasUndecidedLayouts()
            ? planning(draft, with, feedback, budget).chooseSharedLayouts(false)
            : draft;
    return planning(settled, with, feedback, budget).build(false);
  }

  private OptimizerSearchPass planning(
      DraftJobPlan draft, OptimizerSettings with, RuntimeFeedback feedback, SearchBudget budget) {
    return new OptimizerSearchPass(
        draft, feedback.view(tables), cluster, with, feedback, budget, kept);
  }

  private CheckedPlan checked(
      LogicalQuery query,
      OptimizerSearchPass.Outcome outcome,
      List<String> transformations,
      SearchBudget budget) {
    List<TableVersionAssumption> assumptions = PlanChecker.check(outcome.plan(), tables);
    return new CheckedPlan(
        query,
        outcome.plan(),
        assumptions,
        transformations,
        outcome.cost(),
        budget.spent(),
        budget.isExhausted(),
        Optional.empty());
  }

  private SearchBudget budget() {
    return new SearchBudget(settings.budget());
  }
}
