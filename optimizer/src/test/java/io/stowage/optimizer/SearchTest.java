package io.stowage.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stowage.model.expr.Column;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.ExchangeWidthPolicy;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.PlannerTableView;
import io.stowage.optimizer.rule.ImplementationRulePolicy;
import io.stowage.optimizer.rule.ImplementationRules;
import io.stowage.optimizer.search.AlternativeGenerator;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import io.stowage.optimizer.transform.TransformationMode;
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
    compareWithExhaustiveSearch(new RandomQueryGenerator(1), 300);
  }

  @Test
  void prunedSearchFindsTheCheapestSecondLayouts() {
    compareWithExhaustiveSearch(RandomQueryGenerator.overSecondLayouts(1), 30);
  }

  private static void compareWithExhaustiveSearch(RandomQueryGenerator jobs, int count) {
    long tried = 0;
    long visited = 0;
    for (int i = 0; i < count; i++) {
      String sql = jobs.next(1 + i % 3);
      LogicalQuery query = PlannerTestTables.bind(sql);
      CheckedPlan pruned =
          PlannerTestTables.optimizer(
                  OptimizerSettings.DEFAULT.withBudget(Long.MAX_VALUE).with(TransformationMode.OFF))
              .plan(query);
      if (pruned
          .plan()
          .nodes()
          .flatMap(node -> node.columns().stream())
          .anyMatch(SearchTest::countsRepeats)) {
        // Its counts are added after the search, and cost a little.
        continue;
      }
      Exhaustive exhaustive = new Exhaustive(query);
      assertThat(pruned.cost()).as(sql).isCloseTo(exhaustive.cost(), withinPercentage(1e-9));
      tried += pruned.alternativesTried();
      visited += exhaustive.alternatives;
    }
    assertThat(tried).as("recipes tried, against all").isLessThan(visited / 10);
  }

  private static boolean countsRepeats(Column column) {
    return column.name().equals("repeats");
  }

  @Test
  void theCheckerAcceptsEveryPlanAndEveryReplan() {
    RandomQueryGenerator jobs = new RandomQueryGenerator(2);
    for (int i = 0; i < Integer.getInteger("jobs", 400); i++) {
      String sql = jobs.next(1 + i % 12);
      LogicalQuery query = PlannerTestTables.bind(sql);
      for (PlannerMode planner : PlannerMode.values()) {
        Optimizer optimizer =
            PlannerTestTables.optimizer(
                OptimizerSettings.DEFAULT.with(planner).withBroadcast(i % 2 == 0));
        assertThatCode(() -> optimizer.replan(optimizer.plan(query).plan(), RuntimeFeedback.NONE))
            .as("%s: %s", planner, sql)
            .doesNotThrowAnyException();
      }
    }
  }

  @Test
  void theCheckerAcceptsEveryTransformedPlanAndNaiveIsTransformedAlike() {
    RandomQueryGenerator jobs = new RandomQueryGenerator(5);
    OptimizerSettings forced = OptimizerSettings.DEFAULT.with(TransformationMode.ALWAYS);
    for (int i = 0; i < 100; i++) {
      String sql = jobs.next(2 + i % 8);
      LogicalQuery query = PlannerTestTables.bind(sql);
      Optimizer optimizer = PlannerTestTables.optimizer(forced);
      assertThatCode(() -> optimizer.replan(optimizer.plan(query).plan(), RuntimeFeedback.NONE))
          .as(sql)
          .doesNotThrowAnyException();
      assertThat(joins(query, forced.with(PlannerMode.NAIVE)))
          .as(sql)
          .isEqualTo(joins(query, forced));
    }
  }

  @Test
  void naiveJoinsInTheOrderThatAwareChose() {
    RandomQueryGenerator jobs = new RandomQueryGenerator(3);
    for (int i = 0; i < 100; i++) {
      String sql = jobs.next(6);
      LogicalQuery query = PlannerTestTables.bind(sql);
      assertThat(joins(query, OptimizerSettings.DEFAULT.with(PlannerMode.NAIVE)))
          .as(sql)
          .isEqualTo(joins(query, OptimizerSettings.DEFAULT))
          .isEqualTo(joins(query, OptimizerSettings.DEFAULT.withBroadcast(false)))
          .isEqualTo(joins(query, OptimizerSettings.DEFAULT.distrustingContents()));
    }
  }

  @Test
  void anExhaustedBudgetGivesTheBestPlanSoFar() {
    LogicalQuery clique =
        PlannerTestTables.bind(
            IntStream.range(1, 9)
                .mapToObj(
                    i ->
                        " JOIN imports t%d ON t%d.a = t%d.%s"
                            .formatted(i, i, i - 1, i % 3 == 0 ? "b" : "a"))
                .collect(Collectors.joining("", "SELECT t0.v FROM imports t0", "")));
    CheckedPlan hurried =
        PlannerTestTables.optimizer(OptimizerSettings.DEFAULT.withBudget(1)).plan(clique);
    CheckedPlan thorough =
        PlannerTestTables.optimizer(OptimizerSettings.DEFAULT.withBudget(Long.MAX_VALUE))
            .plan(clique);

    assertThat(hurried.budgetExhausted()).isTrue();
    assertThat(thorough.budgetExhausted()).isFalse();
    assertThat(hurried.alternativesTried()).isLessThan(thorough.alternativesTried());
    assertThat(hurried.cost()).isGreaterThanOrEqualTo(thorough.cost());
  }

  @Test
  void aSearchThatIsOverdrawnFromTheStartStillFindsPlansThatTheCheckerAccepts() {
    RandomQueryGenerator jobs = new RandomQueryGenerator(4);
    long greedy = 0;
    long firstPass = 0;
    for (int i = 0; i < 100; i++) {
      LogicalQuery query = PlannerTestTables.bind(jobs.next(1 + i % 12));
      OptimizerSettings settings =
          OptimizerSettings.DEFAULT.with(
              List.of(PlannerMode.values()).get(i % PlannerMode.values().length));
      greedy +=
          PlannerTestTables.optimizer(settings.withBudget(Long.MIN_VALUE))
              .plan(query)
              .alternativesTried();
      firstPass +=
          PlannerTestTables.optimizer(settings.withBudget(0)).plan(query).alternativesTried();
    }
    assertThat(greedy).isLessThan(firstPass / 2);
  }

  /** For each join, the columns that it returns. */
  private static Set<Set<Column>> joins(LogicalQuery query, OptimizerSettings settings) {
    CheckedPlan checked = PlannerTestTables.optimizer(settings).plan(query);
    return PhysicalToLogical.of(checked.plain().orElse(checked).plan().root())
        .nodes()
        .filter(node -> node.operator() instanceof Join)
        .map(
            node ->
                node.columns().stream()
                    .filter(column -> !countsRepeats(column))
                    .collect(Collectors.toSet()))
        .collect(Collectors.toSet());
  }

  /**
   * An exhaustive search that costs every alternative of every join order, without memoization or
   * pruning.
   */
  private static final class Exhaustive {
    private final Memo memo;
    private final AlternativeGenerator rules;
    private final LogicalQuery query;
    private long alternatives;

    Exhaustive(LogicalQuery query) {
      this.query = query;
      memo =
          new Memo(
              new PlannerTableView(PlannerTestTables.TABLES, true, true, true),
              new CostModel(
                  PlannerTestTables.CLUSTER,
                  DraftJobPlan.of(query)
                      .exchangeWidths(
                          ExchangeWidthPolicy.DEFAULT, PlannerTestTables.CLUSTER.slices())),
              DraftJobPlan.of(query).firstFreeColumnId());
      rules =
          new ImplementationRules(
              memo,
              new ImplementationRulePolicy(
                  true,
                  true,
                  Set.of(),
                  Optional.empty(),
                  true,
                  Set.of(),
                  Optional.empty(),
                  false,
                  false,
                  false));
    }

    double cost() {
      return cost(OptimizationGoal.unconstrained(memo.addReordering(query.root())));
    }

    private double cost(PlanAlternative alternative) {
      alternatives++;
      return switch (alternative) {
        case OperatorAlternative step ->
            step.cost() + step.inputs().stream().mapToDouble(this::cost).sum();
        case OptimizationGoal goal -> {
          Stream<PlanAlternative> implementations =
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

  @Test
  void aLargeClusterLeavesBucketsThatAreTooFew() {
    Optimizer optimizer =
        new Optimizer(
            PlannerTestTables.TABLES,
            ClusterShape.even(600, 4800, 1L << 30),
            OptimizerSettings.DEFAULT);
    CheckedPlan checked =
        optimizer.plan(PlannerTestTables.bind("SELECT id, sum(v) FROM lake_halves GROUP BY id"));
    assertThat(PlanPrinter.tree(checked.plan()))
        .contains("Repartition hash(id)")
        .doesNotContain("bucket");
  }
}
