package io.stowage.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Query;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.Widths;
import io.stowage.optimizer.memo.Knowledge;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.rule.Policy;
import io.stowage.optimizer.rule.Rulebook;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Rules;
import io.stowage.optimizer.search.Step;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SearchTest {
  @Test
  void prunedSearchFindsTheCostOfExhaustiveSearch() {
    RandomJobs jobs = new RandomJobs(1);
    long tried = 0;
    long visited = 0;
    for (int i = 0; i < 300; i++) {
      String sql = jobs.next(1 + i % 3);
      Query query = Fixture.bind(sql);
      CheckedPlan pruned =
          Fixture.optimizer(Settings.DEFAULT.withBudget(Long.MAX_VALUE)).plan(query);
      Exhaustive exhaustive = new Exhaustive(query);
      assertThat(pruned.cost()).as(sql).isCloseTo(exhaustive.cost(), withinPercentage(1e-9));
      tried += pruned.recipes();
      visited += exhaustive.recipes;
    }
    assertThat(tried).as("recipes tried, against all").isLessThan(visited / 10);
  }

  @Test
  void theCheckerAcceptsEveryPlanAndEveryReplan() {
    RandomJobs jobs = new RandomJobs(2);
    for (int i = 0; i < Integer.getInteger("jobs", 400); i++) {
      String sql = jobs.next(1 + i % 12);
      Query query = Fixture.bind(sql);
      for (Planner planner : Planner.values()) {
        Optimizer optimizer =
            Fixture.optimizer(Settings.DEFAULT.with(planner).withBroadcast(i % 2 == 0));
        assertThatCode(() -> optimizer.replan(optimizer.plan(query).plan(), Progress.NONE))
            .as("%s: %s", planner, sql)
            .doesNotThrowAnyException();
      }
    }
  }

  @Test
  void naiveJoinsInTheOrderThatAwareChose() {
    RandomJobs jobs = new RandomJobs(3);
    for (int i = 0; i < 100; i++) {
      String sql = jobs.next(6);
      Query query = Fixture.bind(sql);
      assertThat(joins(query, Settings.DEFAULT.with(Planner.NAIVE)))
          .as(sql)
          .isEqualTo(joins(query, Settings.DEFAULT))
          .isEqualTo(joins(query, Settings.DEFAULT.withBroadcast(false)))
          .isEqualTo(joins(query, Settings.DEFAULT.distrustingContents()));
    }
  }

  @Test
  void anExhaustedBudgetGivesTheBestPlanSoFar() {
    Query clique =
        Fixture.bind(
            IntStream.range(1, 9)
                .mapToObj(
                    i ->
                        " JOIN imports t%d ON t%d.a = t%d.%s"
                            .formatted(i, i, i - 1, i % 3 == 0 ? "b" : "a"))
                .collect(Collectors.joining("", "SELECT t0.v FROM imports t0", "")));
    CheckedPlan hurried = Fixture.optimizer(Settings.DEFAULT.withBudget(1)).plan(clique);
    CheckedPlan thorough =
        Fixture.optimizer(Settings.DEFAULT.withBudget(Long.MAX_VALUE)).plan(clique);

    assertThat(hurried.budgetExhausted()).isTrue();
    assertThat(thorough.budgetExhausted()).isFalse();
    assertThat(hurried.recipes()).isLessThan(thorough.recipes());
    assertThat(hurried.cost()).isGreaterThanOrEqualTo(thorough.cost());
  }

  @Test
  void aSearchThatIsOverdrawnFromTheStartStillFindsPlansThatTheCheckerAccepts() {
    RandomJobs jobs = new RandomJobs(4);
    long greedy = 0;
    long firstPass = 0;
    for (int i = 0; i < 100; i++) {
      Query query = Fixture.bind(jobs.next(1 + i % 12));
      Settings settings =
          Settings.DEFAULT.with(List.of(Planner.values()).get(i % Planner.values().length));
      greedy += Fixture.optimizer(settings.withBudget(Long.MIN_VALUE)).plan(query).recipes();
      firstPass += Fixture.optimizer(settings.withBudget(0)).plan(query).recipes();
    }
    assertThat(greedy).isLessThan(firstPass / 2);
  }

  /** For each join, the columns that it returns. */
  private static Set<Set<Column>> joins(Query query, Settings settings) {
    return Erasure.of(Fixture.optimizer(settings).plan(query).plan().root())
        .nodes()
        .filter(node -> node.operator() instanceof Join)
        .map(node -> Set.copyOf(node.columns()))
        .collect(Collectors.toSet());
  }

  /**
   * An exhaustive search that costs every alternative of every join order, without memoization or
   * pruning.
   */
  private static final class Exhaustive {
    private final Memo memo;
    private final Rules rules;
    private final Query query;
    private long recipes;

    Exhaustive(Query query) {
      this.query = query;
      memo =
          new Memo(
              new Knowledge(Fixture.TABLES, true, true),
              new CostModel(Fixture.CLUSTER, Widths.DEFAULT),
              Draft.of(query).firstFreeColumnId());
      rules = new Rulebook(memo, new Policy(true, true, Set.of(), Optional.empty()));
    }

    double cost() {
      return cost(Goal.anyhow(memo.addReordering(query.root())));
    }

    private double cost(Recipe recipe) {
      recipes++;
      return switch (recipe) {
        case Step step -> step.cost() + step.inputs().stream().mapToDouble(this::cost).sum();
        case Goal goal -> {
          Stream<Recipe> implementations =
              goal.mayMove()
                  ? Stream.empty()
                  : goal.group().expressions(Integer.MAX_VALUE).stream()
                      .flatMap(e -> rules.implementations(goal, e).stream());
          yield Stream.concat(implementations, rules.enforcers(goal).stream())
              .mapToDouble(this::cost)
              .min()
              .orElse(Double.POSITIVE_INFINITY);
        }
      };
    }
  }
}
