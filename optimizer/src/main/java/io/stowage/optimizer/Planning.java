package io.stowage.optimizer;

import io.stowage.model.layout.Cluster;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.table.Tables;
import io.stowage.model.type.Measure;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.estimate.Estimator;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.memo.Held;
import io.stowage.optimizer.memo.Knowledge;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.rule.Policy;
import io.stowage.optimizer.rule.Rulebook;
import io.stowage.optimizer.search.Budget;
import io.stowage.optimizer.search.Candidate;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Search;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;

/** One pass of the search over a whole job, with its own memo. */
final class Planning {
  private final Draft draft;
  private final Progress progress;
  private final Budget budget;
  private final Memo memo;
  private final Rulebook rules;

  /** A job's plan and the cost of what is still to run. */
  record Outcome(JobPlan plan, double cost) {}

  Planning(
      Draft draft,
      Tables tables,
      Cluster cluster,
      Settings settings,
      Progress progress,
      Budget budget) {
    this.draft = draft;
    this.progress = progress;
    this.budget = budget;
    boolean reuse = settings.planner() != Planner.NAIVE;
    Knowledge knowledge =
        new Knowledge(
            tables, settings.planner() == Planner.AWARE, settings.trustContents() && reuse);
    memo =
        new Memo(knowledge, new CostModel(cluster, settings.widths()), draft.firstFreeColumnId());
    rules =
        new Rulebook(
            memo,
            new Policy(
                reuse,
                reuse && settings.broadcast(),
                progress.unbroadcastable(),
                progress.bounds()));
  }

  /**
   * Chooses a distribution and order for each shared subplan. It plans the readers first, to learn
   * which properties they prefer.
   *
   * @param reorder whether join orders are chosen too
   */
  Draft settle(boolean reorder) {
    Function<LogicalPlan, Group> add = reorder ? memo::addReordering : memo::addAsWritten;
    Map<Integer, Group> groups = new HashMap<>();
    draft
        .held()
        .forEach(
            (id, plan) -> {
              if (!holdIfFinished(id, plan)) {
                groups.put(id, add.apply(plan));
                memo.hold(
                    id, new Held.Undecided(Objects.requireNonNull(groups.get(id)), plan.columns()));
              }
            });
    Wishes wishes = new Wishes();
    Candidate root = best(add.apply(draft.root()), Required.NOTHING);
    wishes.hear(root, memo);
    SequencedMap<Integer, LogicalPlan> held = new LinkedHashMap<>(draft.held());
    Map<Integer, Required> verdicts = new HashMap<>();
    draft
        .held()
        .reversed()
        .forEach(
            (id, plan) -> {
              Group group = groups.get(id);
              if (group != null) {
                Candidate shared = best(group, wishes.verdict(id));
                wishes.hear(shared, memo);
                verdicts.put(id, wishes.verdict(id));
                held.put(id, Erasure.of(shared.plan()));
              }
            });
    return new Draft(held, Erasure.of(root.plan()), draft.finished(), verdicts);
  }

  /**
   * Builds the physical plan. Each materialized subplan is planned before its readers, so that they
   * rely only on what it really delivers.
   */
  Outcome build(boolean reorder) {
    SequencedMap<Integer, PhysicalPlan> held = new LinkedHashMap<>();
    double cost = 0;
    for (Map.Entry<Integer, LogicalPlan> entry : draft.held().entrySet()) {
      int id = entry.getKey();
      PhysicalPlan plan = draft.finished().get(id);
      if (!holdIfFinished(id, entry.getValue())) {
        Group group = memo.addAsWritten(entry.getValue());
        Candidate shared = best(group, draft.wishes().getOrDefault(id, Required.NOTHING));
        plan = shared.plan();
        memo.hold(id, new Held.Planned(group, plan, group.estimate()));
        cost += shared.cost();
      }
      held.put(id, Objects.requireNonNull(plan));
    }
    Candidate root =
        best(
            reorder ? memo.addReordering(draft.root()) : memo.addAsWritten(draft.root()),
            Required.NOTHING);
    return new Outcome(new JobPlan(held, root.plan()), cost + root.cost());
  }

  private boolean holdIfFinished(int id, LogicalPlan logical) {
    PhysicalPlan plan = draft.finished().get(id);
    Measure measure = progress.measured().get(id);
    if (plan == null || measure == null) {
      return false;
    }
    Group group = memo.addAsWritten(logical);
    memo.hold(
        id,
        new Held.Planned(
            group, plan, Estimator.extended(plan.columns(), group.estimate()).measured(measure)));
    return true;
  }

  /** The best plan that has the preferred properties, or the best plan of all if none has them. */
  private Candidate best(Group group, Required wish) {
    return Search.best(Goal.inPlace(group, wish), rules, budget)
        .or(() -> Search.best(Goal.anyhow(group), rules, budget))
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the search found no plan, although repartitioning every input always gives one"));
  }
}
