package io.stowage.optimizer.check;

import static io.stowage.model.expr.ScalarFunction.CAST;
import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.LESS;
import static io.stowage.model.expr.ScalarFunction.LESS_OR_EQUAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.Window;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class PlanCheckerTest {
  private static final String APART = "matching rows may be in different tasks";
  private static final String CLAIM = "does not follow";
  private static final List<List<Integer>> FIRST_IS_UNIQUE = List.of(List.of(0));

  private final HandBuiltPlans p = new HandBuiltPlans();

  PlanCheckerTest() {
    p.table("byK", "hash(k)/4 sorted(k, j)", false);
    p.table("byKJ", "hash(k, j)/4", false);
    p.table("keyed", "hash(k)/4 sorted(k)", true);
    p.table("keyedToo", "hash(k)/4 sorted(k)", true);
    p.table("keyedByJ", "hash(j)/4", true);
    p.table("copied", "replicated", true);
  }

  private PhysicalPlan scan(String table, String alias) {
    return p.scan(table, alias, "hash(%sk)/4 sorted(%sk)".formatted(alias, alias));
  }

  @Test
  void assumesContentsOnlyOfTheTablesWhoseContentsMatter() {
    PhysicalPlan joined =
        p.join(
            JoinKind.INNER,
            "bk = ck",
            "hash(ak)/4 sorted(ak)",
            p.join(
                JoinKind.INNER,
                "ak = bk",
                "hash(ak)/4 sorted(ak)",
                scan("byK", "a"),
                scan("keyed", "b")),
            scan("keyedToo", "c"));

    assertThat(p.accepts(p.stream("ak", "scattered", joined)))
        .hasSize(3)
        .allMatch(one -> one.dataVersion().isEmpty());
    assertThat(p.accepts(p.stream("ak, bv", "scattered", joined)))
        .containsExactly(
            new TableVersionAssumption("byK", 1, OptionalLong.empty()),
            new TableVersionAssumption("keyed", 1, OptionalLong.of(2)),
            new TableVersionAssumption("keyedToo", 1, OptionalLong.empty()));
    p.rejects("StreamAggregate", "grouped by", p.stream("ak, av", "scattered", joined));
  }

  @Test
  void aKeySurvivesAJoinOnlyWithTheOtherSidesKey() {
    for (JoinKind kind : List.of(JoinKind.INNER, JoinKind.LEFT)) {
      Function<String, PhysicalPlan> with =
          table ->
              p.write(
                  "hash(k)/4",
                  "ak, aj, bv",
                  FIRST_IS_UNIQUE,
                  p.join(kind, "ak = bk", "hash(ak)/4", scan("keyed", "a"), scan(table, "b")));
      p.accepts(with.apply("keyedToo"));
      p.rejects("Write", "unique", with.apply("byK"));
    }
    PhysicalPlan full =
        p.join(JoinKind.FULL, "ak = bk", "scattered", scan("keyed", "a"), scan("keyedToo", "b"));
    p.accepts(p.write("scattered", "ak, bk, av", List.of(List.of(0, 1)), full));
    p.rejects("Write", "unique", p.write("scattered", "ak, bk, av", FIRST_IS_UNIQUE, full));
  }

  @Test
  void aConstantDoesNotSurvivePadding() {
    PhysicalPlan fives = p.filter(p.test("bj", EQUAL, "5"), "hash(bk)/4", scan("byK", "b"));
    p.accepts(
        p.join(
            JoinKind.INNER,
            "av = bk",
            "scattered sorted(bj)",
            p.move("hash(av)/4", scan("byK", "a")),
            fives));
    p.rejects(
        "HashJoin",
        CLAIM,
        p.join(
            JoinKind.LEFT,
            "av = bk",
            "scattered sorted(bj)",
            p.move("hash(av)/4", scan("byK", "a")),
            fives));
    PhysicalPlan pinned = p.filter(p.test("bk", EQUAL, "5"), "hash(5)/4", scan("byK", "b"));
    p.rejects(
        "HashJoin",
        CLAIM,
        p.join(JoinKind.LEFT, "ak = bk", "hash(5)/4 nulls-anywhere", scan("byK", "a"), pinned));
  }

  @Test
  void equalConstantsLinkRoutingKeys() {
    PhysicalPlan a =
        p.filter(p.test("aj", EQUAL, "5"), "hash(ak, aj)/4", p.scan("byKJ", "a", "hash(ak, aj)/4"));
    p.accepts(
        p.join(
            JoinKind.INNER,
            "ak = bk",
            "hash(bk, 5)/4",
            a,
            p.move("hash(bk, 5)/4", scan("byK", "b"))));
    p.rejects(
        "HashJoin",
        APART,
        p.join(
            JoinKind.INNER, "ak = bk", "scattered", a, p.move("hash(bk, 6)/4", scan("byK", "b"))));
  }

  @Test
  void aDependencyKeepsGroupsTogetherButLinksNoJoin() {
    PhysicalPlan a = p.scan("keyedByJ", "a", "hash(aj)/4");
    p.accepts(p.group("ak", "hash(aj)/4", a));
    p.rejects(
        "HashJoin",
        APART,
        p.join(JoinKind.INNER, "ak = bk", "scattered", a, p.scan("keyedByJ", "b", "hash(bj)/4")));
  }

  @Test
  void noDependencyIsDrawnThroughADouble() {
    Column real = p.column("real", DataType.DOUBLE);
    Column text = p.column("text", DataType.TEXT);
    PhysicalPlan sorted =
        p.sort(
            "real",
            p.compute(
                real,
                FunctionCall.of(CAST, real.type(), p.column("av")),
                "scattered",
                scan("byK", "a")));
    p.rejects(
        "Project",
        CLAIM,
        p.compute(
            text,
            FunctionCall.of(CAST, text.type(), real),
            "scattered sorted(real, text)",
            sorted));
  }

  @Test
  void onlyASideWhoseMatchesAreNotTrackedIsReplicated() {
    PhysicalPlan copied = p.scan("copied", "b", "replicated");
    p.accepts(p.join(JoinKind.ANTI, "av = bk", "hash(ak)/4", scan("byK", "a"), copied));
    p.rejects(
        "HashJoin", APART, p.join(JoinKind.SEMI, "bk = av", "scattered", copied, scan("byK", "a")));
    p.rejects(
        "HashJoin",
        APART,
        p.join(JoinKind.RIGHT, "av = bk", "scattered", scan("byK", "a"), copied));
    p.rejects("Result", "each row once", copied);
    p.rejects("Gather", "each row once", p.group("", "single", p.move("single", copied)));
    p.rejects("UnionAll", "needs scattered", p.union("scattered", scan("byK", "a"), copied));
  }

  @Test
  void exchangesStandOnlyWhereTheNaivePlanMovesRows() {
    PhysicalPlan moved = p.move("hash(av)/4", scan("byK", "a"));
    p.accepts(p.stream("av", "scattered", p.sort("av", moved)));
    p.rejects("Repartition", "byte bound", moved);
    p.rejects(
        "Repartition",
        "byte bound",
        p.group("av", "scattered", p.filter(p.test("av", LESS, "5"), "hash(av)/4", moved)));
    p.rejects("Repartition", "byte bound", p.group("aj", "scattered", p.move("hash(aj)/4", moved)));
  }

  @Test
  void anExchangeMayStandBelowATopNPerGroup() {
    Window.RankLimit best = new Window.RankLimit(WindowCall.Ranking.Kind.RANK, 2);
    WindowCall rank = new WindowCall.Ranking(p.column("rank"), best.kind());
    PhysicalPlan moved = p.move("hash(aj)/4", scan("byK", "a"));
    PhysicalPlan cut =
        p.node(new TopNPerGroup(p.columns("aj"), p.order("av"), best), "hash(aj)/4", moved);
    Window window = new Window(p.columns("aj"), p.order("av"), List.of(rank), Optional.of(best));
    p.accepts(p.node(window, "scattered", p.sort("aj, av", cut)));
  }

  @Test
  void topNPerGroupDeliversAnOrderOnlyForOneRowOfSortedGroups() {
    BiFunction<String, WindowCall.Ranking.Kind, PhysicalPlan> picking =
        (key, kind) -> {
          Window.RankLimit first = new Window.RankLimit(kind, 1);
          WindowCall rank = new WindowCall.Ranking(p.column("rank"), kind);
          PhysicalPlan picked =
              p.node(
                  new TopNPerGroup(p.columns(key), p.order("av"), first),
                  "hash(ak)/4 sorted(%s, av)".formatted(key),
                  scan("byK", "a"));
          return p.node(
              new Window(p.columns(key), p.order("av"), List.of(rank), Optional.of(first)),
              "scattered",
              picked);
        };
    p.accepts(picking.apply("ak", WindowCall.Ranking.Kind.ROW_NUMBER));
    p.rejects("TopNPerGroup", "one row", picking.apply("ak", WindowCall.Ranking.Kind.RANK));
    p.rejects(
        "TopNPerGroup",
        "sorted by its keys",
        picking.apply("ak, aj", WindowCall.Ranking.Kind.ROW_NUMBER));
  }

  @Test
  void aKeyIsDependentOnlyIfTheOthersDetermineIt() {
    HashAggregate byFirst =
        new HashAggregate(p.counting("ak, aj").withDistinguishingKeys(p.columns("ak")));
    p.accepts(p.node(byFirst, "scattered", scan("keyed", "a")));
    p.rejects("HashAggregate", "dependent", p.node(byFirst, "scattered", scan("byK", "a")));
  }

  @Test
  void anyOfAColumnsContradictoryConstantsLinksTwoRoutings() {
    PhysicalPlan six = p.filter(p.test("ak", EQUAL, "6"), "hash(ak)/4", scan("byK", "a"));
    PhysicalPlan a = p.filter(p.test("ak", EQUAL, "7"), "hash(7)/4", six);
    PhysicalPlan b = p.filter(p.test("bk", EQUAL, "7"), "hash(7)/4", scan("byK", "b"));
    p.accepts(p.join(JoinKind.INNER, "av = bv", "scattered", a, b));
  }

  @Test
  void aGlobalOrderNeedsRangesThatAgreeWithIt() {
    BiFunction<String, String, PhysicalPlan> ordered =
        (spread, order) -> p.result(order, p.sort(order, p.move(spread, scan("byK", "a"))));
    p.accepts(ordered.apply("open(av)/4", "av, -aj"));
    p.accepts(ordered.apply("range(av, aj)/4", "av"));
    p.rejects("Result", "tasks in the order", ordered.apply("range(av)/4", "-av"));
    p.rejects("Result", "tasks in the order", ordered.apply("range(av, ak)/4", "av, aj"));
    p.rejects("Result", "tasks in the order", ordered.apply("hash(av)/4", "av"));
  }

  @Test
  void twoOpenSchemesAreNotTheSame() {
    PhysicalPlan a = p.move("open(ak)/4", scan("byK", "a"));
    PhysicalPlan b = p.move("open(bk)/4", scan("byK", "b"));
    p.rejects("HashJoin", APART, p.join(JoinKind.INNER, "ak = bk", "scattered", a, b));
    p.rejects(
        "UnionAll", "their own bounds", p.group("uk", "scattered", p.union("open(uk)/4", a, b)));
  }

  @Test
  void aWindowNeedsItsGroupsInOrderAndNumbersThemUniquely() {
    WindowCall number = new WindowCall.Ranking(p.column("n"), WindowCall.Ranking.Kind.ROW_NUMBER);
    PhysicalPlan input = p.scan("byK", "a", "hash(ak)/4 sorted(ak, aj)");
    Function<String, PhysicalPlan> by =
        order ->
            p.node(
                new Window(p.columns("ak"), p.order(order), List.of(number), Optional.empty()),
                "hash(ak)/4",
                input);
    p.accepts(
        p.write(
            "hash(k)/4",
            "ak, aj, av",
            FIRST_IS_UNIQUE,
            p.filter(p.test("n", EQUAL, "1"), "hash(ak)/4", by.apply("aj"))));
    p.rejects(
        "Write", "unique", p.write("hash(k)/4", "ak, aj, av", FIRST_IS_UNIQUE, by.apply("aj")));
    p.rejects("Window", "each group sorted by av", by.apply("av"));
    p.rejects(
        "Write",
        "sorted by ak",
        p.write("hash(k)/4 sorted(k)", "ak, aj, av", List.of(), by.apply("aj")));
  }

  @Test
  void aSegmentedAggregateKeepsOnlyTheOrderOfItsSegments() {
    PhysicalPlan input = p.scan("byK", "a", "hash(ak)/4 sorted(ak, aj)");
    StreamAggregate segmented = new StreamAggregate(p.counting("ak, aj"), p.columns("ak"));
    p.accepts(p.node(segmented, "hash(ak)/4 sorted(ak)", input));
    p.rejects("StreamAggregate", CLAIM, p.node(segmented, "hash(ak)/4 sorted(ak, aj)", input));
  }

  @Test
  void onlyTheFinalAggregateReadsWhatAPartialOneBlanks() {
    AggregateCall most =
        new AggregateCall(
            p.column("most"), AggregateFunction.MAX, Optional.of(p.column("av")), Optional.empty());
    Aggregate.PartialStates states =
        new Aggregate.PartialStates(p.column("marker", DataType.BOOLEAN), p.columns("state"));
    Aggregate finishing = new Aggregate(p.columns("aj"), List.of(most), Optional.of(states));
    PhysicalPlan equal = p.filter(p.test("aj", EQUAL, "av"), "scattered", scan("byK", "a"));
    PhysicalPlan partial = p.node(new PartialAggregate(finishing), "scattered", equal);
    p.accepts(p.node(new HashAggregate(finishing), "hash(aj)/4", p.move("hash(aj)/4", partial)));
    p.rejects(
        "Repartition",
        "does not supply",
        p.node(new HashAggregate(finishing), "scattered", p.move("hash(av)/4", partial)));
    p.rejects(
        "HashAggregate",
        "states for rows",
        p.group("aj", "scattered", p.move("hash(aj)/4", partial)));
  }

  @Test
  void aLimitNeedsAllItsRowsInOneTask() {
    Limit limit = new Limit(p.order("av"), 2, 3);
    IntFunction<PhysicalPlan> top =
        count -> p.node(new TopN(p.order("av"), count), "scattered sorted(av)", scan("byK", "a"));
    p.accepts(p.node(limit, "single sorted(av)", p.move("single sorted(av)", top.apply(5))));
    p.rejects(
        "TopN", "drops rows", p.node(limit, "single", p.move("single sorted(av)", top.apply(3))));
    PhysicalPlan anyFive = p.node(new PartialLimit(5), "scattered", scan("byK", "a"));
    p.rejects(
        "Limit", "another order", p.node(limit, "single", p.sort("av", p.move("single", anyFive))));
    p.rejects("Limit", "one task", p.node(limit, "scattered", top.apply(5)));
    p.rejects("Limit", "sorted by av", p.node(limit, "single", p.move("single", top.apply(5))));
  }

  @Test
  void readersOfAMaterializedPlanShareItsLayoutButNotItsRows() {
    PhysicalPlan shared = scan("keyed", "s");
    PhysicalPlan a = p.hold(shared, "a", "hash(ak)/8 sorted(ak, av)");
    PhysicalPlan b = p.hold(shared, "b", "hash(bk)/8");
    p.accepts(p.join(JoinKind.INNER, "ak = bk", "hash(bk)/8 sorted(ak, bv)", a, b));
    p.rejects(
        "HashJoin",
        CLAIM,
        p.join(JoinKind.INNER, "av = bv", "scattered sorted(ak, bk)", a, p.move("replicated", b)));
    p.rejects("MaterializedScan", CLAIM, p.hold(shared, "a", "hash(aj)/4"));
  }

  @Test
  void factsDoNotDoubleWithEverySelfJoin() {
    p.accepts(selfJoins(60));
  }

  @Test
  void aLayoutOnAColumnThatIsNotReturnedOutlastsASummaryOfTheFacts() {
    PhysicalPlan plan = scan("keyed", "s");
    for (int step = 0; step < 60; step++) {
      String claim = "hash(a%dk)/8".formatted(step);
      PhysicalPlan a = p.hold(step, plan, "a" + step, claim);
      PhysicalPlan b = p.hold(step, plan, "b" + step, "hash(b%dk)/8".formatted(step));
      Join join = p.on(JoinKind.INNER, "a%1$dk = b%1$dk".formatted(step), a, b);
      Join onlyB = new Join(join.kind(), join.keys(), join.residual(), b.columns());
      plan = p.node(new HashJoin(onlyB, JoinSide.RIGHT), claim, a, b);
    }
    p.accepts(plan);
  }

  private PhysicalPlan selfJoins(int steps) {
    PhysicalPlan plan = scan("keyed", "s");
    for (int step = 0; step < steps; step++) {
      String a = "a" + step;
      String b = "b" + step;
      plan =
          p.join(
              JoinKind.INNER,
              "%sk = %sk".formatted(a, b),
              "hash(%sk)/8".formatted(a),
              p.hold(step, plan, a, "hash(%sk)/8".formatted(a)),
              p.hold(step, plan, b, "hash(%sk)/8".formatted(b)));
    }
    return plan;
  }

  @Test
  void aScanReadsEveryIntervalThatItsFilterCanPass() {
    p.table("ranged", "range(k)/4", false);
    List<RoutingInterval> below10 =
        List.of(
            new RoutingInterval(
                Optional.empty(), Optional.of(RoutingPoint.of(new Value.Whole(10)))));
    p.accepts(p.scan("ranged", "a", "range(ak)/4", p.test("ak", LESS, "10"), below10));
    p.rejects(
        "Scan",
        "skips intervals",
        p.scan("ranged", "a", "range(ak)/4", p.test("ak", LESS_OR_EQUAL, "10"), below10));
  }

  @Test
  void columnsMustBeInScope() {
    p.rejects(
        "Filter",
        "does not supply",
        p.filter(p.test("bk", LESS, "5"), "scattered", scan("byK", "a")));
    p.rejects(
        "HashJoin",
        "same column",
        p.join(JoinKind.INNER, "ak = ak", "scattered", scan("byK", "a"), scan("byK", "a")));
  }
}
