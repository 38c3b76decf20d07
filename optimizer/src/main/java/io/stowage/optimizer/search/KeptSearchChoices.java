package io.stowage.optimizer.search;

import io.stowage.model.limit.PlanningClock;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.optimizer.memo.MemoExpression;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what recent searches chose, so that a recurring job costs one alternative for each
 * operator and not all of them.
 *
 * <p>Choices are kept under the {@linkplain io.stowage.optimizer.memo.MemoFingerprint fingerprint}
 * of their memo, so they are those that a new search would make, and a plan does not depend on what
 * its coordinator has planned before. They are followed through the rules, in the new job's own
 * memo. Its literals, tables and rights are therefore its own, and nothing here can become stale.
 * Wrong choices could only give a slower plan, or none, and then the job is searched.
 */
public final class KeptSearchChoices {
  /** For all the optimizers of this process. A choice takes about 80 bytes. */
  public static final KeptSearchChoices SHARED = new KeptSearchChoices(200_000);

  private final int capacity;
  private final ReentrantLock lock = new ReentrantLock();
  private final SequencedMap<Long, Kept> byLastUse = new LinkedHashMap<>(16, 0.75f, true);
  private final LongAdder followed = new LongAdder();
  private final LongAdder searched = new LongAdder();
  private int size;

  private record Kept(SearchChoice choice, int size, SearchBudget.Spending spending) {}

  /** Keeps at most so many choices, each of which is for one goal. */
  public KeptSearchChoices(int capacity) {
    this.capacity = capacity;
  }

  /** What {@link TopDownSearch#best} returns, with the same effect on the budget. */
  public Optional<CostedPlan> best(
      long fingerprint,
      OptimizationGoal goal,
      AlternativeGenerator rules,
      EquivalentGroupLookup equivalents,
      SearchBudget budget) {
    Kept kept = locked(() -> Optional.ofNullable(byLastUse.get(fingerprint))).orElse(null);
    CostedPlan same =
        kept == null ? null : new Follower(rules, equivalents).follow(goal, kept.choice());
    if (kept != null && same != null) {
      budget.continueFrom(kept.spending());
      followed.increment();
      return Optional.of(same);
    }
    searched.increment();
    Optional<CostedPlan> best = TopDownSearch.best(goal, rules, equivalents, budget);
    if (best.isPresent() && !PlanningClock.isRunningOut()) {
      SearchChoice choice = best.get().choices().getFirst();
      var _ = locked(() -> keep(fingerprint, new Kept(choice, choice.size(), budget.spending())));
    }
    return best;
  }

  /** How many searches were spared. */
  public long followed() {
    return followed.sum();
  }

  public long searched() {
    return searched.sum();
  }

  /** Forgets all choices, so that every job is searched again. */
  public void clear() {
    var _ = locked(() -> evictDownTo(0));
  }

  private int keep(long fingerprint, Kept kept) {
    Kept replaced = byLastUse.put(fingerprint, kept);
    size += kept.size() - (replaced == null ? 0 : replaced.size());
    return evictDownTo(capacity);
  }

  private int evictDownTo(int most) {
    while (size > most) {
      size -= Objects.requireNonNull(byLastUse.pollFirstEntry()).getValue().size();
    }
    return size;
  }

  private <T> T locked(Supplier<T> work) {
    lock.lock();
    try {
      return work.get();
    } finally {
      lock.unlock();
    }
  }

  /** Builds the plan that some choices describe. Its methods return null if they do not fit. */
  private record Follower(AlternativeGenerator rules, EquivalentGroupLookup equivalents) {
    @Nullable CostedPlan follow(OptimizationGoal goal, SearchChoice choice) {
      RowSizeAndCancellationGuard.checkCancelled();
      List<? extends PlanAlternative> alternatives = alternatives(goal, choice.source());
      CostedPlan plan =
          choice.position() < alternatives.size()
              ? build(alternatives.get(choice.position()), choice.below().iterator())
              : null;
      return plan != null && choice.source() == SearchChoice.TRANSFORMED
          ? plan.proposedBy(equivalents.of(goal.group()).get(choice.position()).rule())
          : plan;
    }

    private List<? extends PlanAlternative> alternatives(OptimizationGoal goal, int source) {
      if (source == SearchChoice.ENFORCER) {
        return rules.enforcers(goal);
      }
      if (goal.mayMove()) {
        return List.of();
      }
      if (source == SearchChoice.TRANSFORMED) {
        return equivalents.of(goal.group()).stream().map(other -> other.askedFor(goal)).toList();
      }
      List<MemoExpression> expressions = goal.group().expressions(source + 1);
      return source < expressions.size()
          ? rules.implementations(goal, expressions.getLast())
          : List.of();
    }

    private @Nullable CostedPlan build(
        PlanAlternative alternative, Iterator<SearchChoice> choices) {
      if (alternative instanceof OptimizationGoal goal) {
        return choices.hasNext() ? follow(goal, choices.next()) : null;
      }
      OperatorAlternative step = (OperatorAlternative) alternative;
      List<CostedPlan> inputs = new ArrayList<>();
      for (PlanAlternative input : step.inputs()) {
        CostedPlan plan = build(input, choices);
        if (plan == null) {
          return null;
        }
        inputs.add(plan);
      }
      return CostedPlan.of(step, inputs);
    }
  }
}
