package io.stowage.storage.read;

import java.util.ArrayList;
import java.util.List;

/**
 * The order in which a scan evaluates its predicates, learned from the rows that each has dropped.
 * A {@link ConjunctPredicate} may fail on rows that those before it drop, so it overtakes nothing.
 * The order depends only on the pages read so far, so a task that runs again does the same.
 */
final class PredicateOrder {
  /** A row that passes costs about as much as testing ten rows against a range. */
  private static final double COST_OF_A_SURVIVOR = 10;

  private static final int PAGES_BETWEEN_REVIEWS = 64;

  /** A predicate, and how many of the rows that it was tried on have passed. */
  static final class Step {
    private final PushdownPredicate predicate;
    private long tried;
    private long passed;

    private Step(PushdownPredicate predicate) {
      this.predicate = predicate;
    }

    PushdownPredicate predicate() {
      return predicate;
    }

    void record(int rowsTried, int rowsPassed) {
      tried += rowsTried;
      passed += rowsPassed;
    }

    /** What it costs for each row to go first. */
    private double cost() {
      double own = predicate instanceof WholeRangePredicate ? 1 : predicate.inputs().size() + 0.5;
      return own + COST_OF_A_SURVIVOR * (passed + 1) / (tried + 1);
    }
  }

  private final List<Step> planned;
  private List<Step> current;
  private long pages;

  PredicateOrder(List<PushdownPredicate> predicates) {
    planned = predicates.stream().map(Step::new).toList();
    current = planned;
  }

  List<Step> forNextPage() {
    pages++;
    if (planned.size() > 1 && (pages == 2 || pages == 8 || pages % PAGES_BETWEEN_REVIEWS == 0)) {
      current = cheapestFirst();
    }
    return current;
  }

  private List<Step> cheapestFirst() {
    List<Step> order = new ArrayList<>();
    for (Step step : planned) {
      int at = order.size();
      while (!(step.predicate instanceof ConjunctPredicate)
          && at > 0
          && step.cost() < order.get(at - 1).cost()) {
        at--;
      }
      order.add(at, step);
    }
    return order;
  }
}
