package io.stowage.optimizer;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataSize;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.ExchangeWidthPolicy;
import io.stowage.optimizer.estimate.CardinalityEstimator;
import io.stowage.optimizer.fold.FoldPlacement;
import io.stowage.optimizer.fold.JoinFolding;
import io.stowage.optimizer.memo.MaterializedSubplan;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoFingerprint;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.memo.PlannerTableView;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.rule.ImplementationRulePolicy;
import io.stowage.optimizer.rule.ImplementationRules;
import io.stowage.optimizer.search.CostedPlan;
import io.stowage.optimizer.search.KeptSearchChoices;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.SearchBudget;
import io.stowage.optimizer.transform.RereadSubplans;
import io.stowage.optimizer.transform.TransformationExplorer;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.optimizer.transform.rules.TransformationRules;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One pass of the search over a whole job, with its own memo. */
final class OptimizerSearchPass {
  private final DraftJobPlan draft;
  private final RuntimeFeedback feedback;
  private final SearchBudget budget;
  private final KeptSearchChoices kept;
  private final Memo memo;
  private final ImplementationRules rules;
  private final TransformationExplorer explorer;
  private final RereadSubplans reread;
  private final SortedSet<String> transformations = new TreeSet<>();

  /** A job's plan and the cost of what is still to run. */
  record Outcome(JobPlan plan, double cost) {}

  OptimizerSearchPass(
      DraftJobPlan draft,
      TableLookup tables,
      ClusterShape cluster,
      OptimizerSettings settings,
      RuntimeFeedback feedback,
      SearchBudget budget,
      KeptSearchChoices kept) {
    this.kept = kept;
    this.draft = draft;
    this.feedback = feedback;
    this.budget = budget;
    boolean reuse = settings.planner() != PlannerMode.NAIVE;
    boolean aware = settings.planner() == PlannerMode.AWARE;
    PlannerTableView tableView =
        new PlannerTableView(
            tables, aware, aware && settings.secondLayouts(), settings.trustContents() && reuse);
    ExchangeWidthPolicy widths = draft.exchangeWidths(settings.widths(), cluster.slices());
    memo = new Memo(tableView, new CostModel(cluster, widths), draft.firstFreeColumnId());
    reread =
        new RereadSubplans(memo, draft.materialized().keySet().stream().reduce(-1, Math::max) + 1);
    explorer =
        new TransformationExplorer(
            memo, TransformationRules.ALL, settings.transformations(), reread);
    memo.fingerprint()
        .add(
            settings,
            widths,
            feedback.unbroadcastable(),
            feedback.bounds(),
            cluster.workers(),
            cluster.slices(),
            cluster.workerMemory(),
            cluster.group().id(),
            cluster.widths());
    rules =
        new ImplementationRules(
            memo,
            new ImplementationRulePolicy(
                reuse,
                reuse && settings.broadcast(),
                feedback.unbroadcastable(),
                feedback.bounds(),
                settings.hiddenBounds().isEmpty(),
                settings.hiddenBounds().stream()
                    .filter(table -> !settings.closedTables().contains(table))
                    .collect(Collectors.toSet()),
                draft.declaredSlices(),
                draft.root().operator() instanceof LogicalWrite,
                draft.root().operator() instanceof LogicalWrite write && write.avoidsExchange(),
                settings.transformations() == TransformationMode.ALWAYS));
  }

  /**
   * Chooses a distribution and order for each shared subplan. It plans the readers first, to learn
   * which properties they prefer.
   *
   * @param reorder whether the logical plan is chosen too: the join orders and the transformations
   */
  DraftJobPlan chooseSharedLayouts(boolean reorder) {
    Function<LogicalPlan, MemoGroup> add = reorder ? explorer::add : memo::addAsWritten;
    Map<Integer, MemoGroup> groups = new HashMap<>();
    draft
        .materialized()
        .forEach(
            (id, plan) -> {
              if (!registerIfFinished(id, plan)) {
                groups.put(id, add.apply(plan));
                memo.registerMaterialized(
                    id,
                    new MaterializedSubplan.Undecided(
                        Objects.requireNonNull(groups.get(id)), plan.columns()));
              }
            });
    SharedSubplanLayoutVote vote = new SharedSubplanLayoutVote();
    CostedPlan root = best(add.apply(draft.root()), RequiredProperties.NOTHING);
    vote.addVotesOf(root, memo);
    SequencedMap<Integer, LogicalPlan> materialized = new LinkedHashMap<>(draft.materialized());
    Map<Integer, RequiredProperties> winners = new HashMap<>();
    draft
        .materialized()
        .reversed()
        .forEach(
            (id, plan) -> {
              MemoGroup group = groups.get(id);
              if (group != null) {
                RequiredProperties layout = layoutThatPays(group, vote, id);
                CostedPlan shared = best(group, layout);
                vote.addVotesOf(shared, memo);
                winners.put(id, layout);
                materialized.put(id, logical(shared.plan()));
              }
            });
    return new DraftJobPlan(materialized, logical(root.plan()), draft.finished(), winners);
  }

  /**
   * Builds the physical plan. Each materialized subplan is planned before its readers, so that they
   * rely only on what it really delivers.
   */
  Outcome build(boolean reorder) {
    SequencedMap<Integer, PhysicalPlan> materialized = new LinkedHashMap<>();
    double cost = 0;
    for (Map.Entry<Integer, LogicalPlan> entry : draft.materialized().entrySet()) {
      int id = entry.getKey();
      PhysicalPlan plan = draft.finished().get(id);
      if (!registerIfFinished(id, entry.getValue())) {
        MemoGroup group = memo.addAsWritten(entry.getValue());
        CostedPlan shared =
            best(group, draft.preferredLayouts().getOrDefault(id, RequiredProperties.NOTHING));
        plan = FoldPlacement.apply(shared.plan());
        memo.registerMaterialized(
            id, new MaterializedSubplan.Planned(group, plan, group.estimate()));
        cost += shared.cost();
      }
      materialized.put(id, Objects.requireNonNull(plan));
    }
    CostedPlan root =
        best(
            reorder ? explorer.add(draft.root()) : memo.addAsWritten(draft.root()),
            RequiredProperties.NOTHING);
    return new Outcome(
        new JobPlan(materialized, FoldPlacement.apply(root.plan())), cost + root.cost());
  }

  /** The names of the transformation rules whose proposals this pass has chosen so far. */
  List<String> transformations() {
    return List.copyOf(transformations);
  }

  /** Whether proposals were costed in vain. They took a share of the search for the join order. */
  boolean hasRejectedAllProposals() {
    return explorer.hasProposals() && transformations.isEmpty();
  }

  /** The logical plan that was chosen for a job without shared subplans. */
  DraftJobPlan logicalPlanOf(Outcome outcome) {
    return DraftJobPlan.of(LogicalQuery.of(logical(outcome.plan().root())));
  }

  /** The chosen plan, in which whatever a transformation reads several times is computed once. */
  DraftJobPlan withRereadSubplansShared(DraftJobPlan chosen) {
    SequencedMap<Integer, LogicalPlan> shared = new LinkedHashMap<>();
    chosen.materialized().forEach((id, plan) -> shared.put(id, reread.share(plan, shared)));
    LogicalPlan root = reread.share(chosen.root(), shared);
    return new DraftJobPlan(shared, root, chosen.finished(), chosen.preferredLayouts());
  }

  /** The chosen plan with its many-to-many joins folded, if it has any that can be. */
  Optional<DraftJobPlan> withFolds(DraftJobPlan chosen) {
    JoinFolding folding = new JoinFolding(memo, chosen.materialized());
    SequencedMap<Integer, LogicalPlan> shared = new LinkedHashMap<>(chosen.materialized());
    shared.replaceAll((_, plan) -> folding.apply(plan));
    return Optional.of(
            new DraftJobPlan(
                shared, folding.apply(chosen.root()), chosen.finished(), chosen.preferredLayouts()))
        .filter(
            folded ->
                folded
                    .nodes()
                    .anyMatch(
                        node -> node.operator() instanceof Join join && !join.folds().isEmpty()));
  }

  /** For each read of a stored join that this pass has chosen, the join that it replaces. */
  Map<LogicalPlan, LogicalPlan> storedJoinsIn(DraftJobPlan chosen) {
    Map<LogicalPlan, LogicalPlan> joins = new HashMap<>();
    chosen
        .nodes()
        .forEach(
            node ->
                memo.storedJoinReads()
                    .joinReplacedBy(node)
                    .ifPresent(join -> joins.put(node, join)));
    return joins;
  }

  /** A pass that chooses between second layouts leaves that choice open for the next pass. */
  private LogicalPlan logical(PhysicalPlan chosen) {
    LogicalPlan plan = PhysicalToLogical.of(chosen);
    return memo.tableView().secondLayouts() ? PhysicalToLogical.withWholeScans(plan) : plan;
  }

  /**
   * The layout that a shared subplan's readers prefer, unless it costs more than their moving and
   * sorting the result would. An exchange far below may have many more rows than the result.
   */
  private RequiredProperties layoutThatPays(MemoGroup group, SharedSubplanLayoutVote vote, int id) {
    RequiredProperties preferred = vote.winner(id);
    if (preferred.equals(RequiredProperties.NOTHING)) {
      return preferred;
    }
    Optional<CostedPlan> laidOut = search(OptimizationGoal.inPlace(group, preferred));
    double saving = vote.costToReaders(id, group.estimate(), memo.costs());
    boolean isTooDear =
        laidOut.isPresent()
            && laidOut.get().cost() - group.lowerBound() > saving
            && search(OptimizationGoal.unconstrained(group))
                .filter(free -> laidOut.get().cost() - free.cost() > saving)
                .isPresent();
    return isTooDear ? RequiredProperties.NOTHING : preferred;
  }

  private boolean registerIfFinished(int id, LogicalPlan logical) {
    PhysicalPlan plan = draft.finished().get(id);
    DataSize measure = feedback.measured().get(id);
    if (plan == null || measure == null) {
      return false;
    }
    MemoGroup group = memo.addAsWritten(logical);
    memo.registerMaterialized(
        id,
        new MaterializedSubplan.Planned(
            group,
            plan,
            CardinalityEstimator.extended(plan.columns(), group.estimate()).measured(measure)));
    return true;
  }

  /** The best plan that has the preferred properties, or the best plan of all if none has them. */
  private CostedPlan best(MemoGroup group, RequiredProperties preferred) {
    CostedPlan best =
        search(OptimizationGoal.inPlace(group, preferred))
            .or(() -> search(OptimizationGoal.unconstrained(group)))
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "the search found no plan, although repartitioning every input always gives one"));
    best.nodes().forEach(node -> transformations.addAll(node.transformations()));
    return best;
  }

  private Optional<CostedPlan> search(OptimizationGoal goal) {
    MemoFingerprint fingerprint = memo.fingerprint();
    fingerprint.add(goal.group().columns(), goal.required(), budget.spent());
    return fingerprint.ignoring(
        () -> kept.best(fingerprint.value(), goal, rules, explorer, budget));
  }
}
