package io.stowage.optimizer.check;

import static io.stowage.model.expr.ScalarFunction.CAST;
import static io.stowage.model.expr.ScalarFunction.COALESCE;
import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.LESS;
import static io.stowage.model.expr.ScalarFunction.NEGATE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Wrong answers that other systems have shipped, each beside the right plan that it resembles. */
class KnownWrongPlansTest {
  private static final String APART = "matching rows may be in different tasks";
  private static final String CLAIM = "does not follow";
  private static final String SPLIT = "in one task";

  private final HandBuiltPlans p = new HandBuiltPlans();

  KnownWrongPlansTest() {
    p.table("byK", "hash(k)/4 sorted(k)", false);
    p.table("byK8", "hash(k)/8", false);
    p.table("byKJ", "hash(k, j)/4", false);
    p.table("ranged", "range(k)/4", false);
    p.table("heap", "scattered", false);
    p.table("copied", "replicated", false);
  }

  private PhysicalPlan byK(String alias) {
    return p.scan("byK", alias, "hash(%sk)/4 sorted(%sk)".formatted(alias, alias));
  }

  private PhysicalPlan inner(String keys, PhysicalPlan left, PhysicalPlan right) {
    return p.join(JoinKind.INNER, keys, "scattered", left, right);
  }

  @Test // FLINK-1628
  void keysMustMatchPositionByPosition() {
    PhysicalPlan a = p.scan("byKJ", "a", "hash(ak, aj)/4");
    PhysicalPlan b = p.scan("byKJ", "b", "hash(bk, bj)/4");
    p.accepts(inner("aj = bj, ak = bk", a, b));
    p.rejects("HashJoin", APART, inner("ak = bj, aj = bk", a, b));
  }

  @Test // Spark 43435, Doris 10045
  void boundsBelongToTheScheme() {
    PhysicalPlan b = p.scan("byK8", "b", "hash(bk)/8");
    p.accepts(inner("ak = bk", p.scan("byK", "a", "hash(ak)/8"), b));
    p.rejects("HashJoin", APART, inner("ak = bk", byK("a"), b));
    p.rejects("Scan", CLAIM, p.scan("byK", "a", "hash(ak)/6"));
    p.rejects("Scan", CLAIM, p.scan("byK8", "a", "hash(ak)/4"));
  }

  @Test // Trino 6848
  void bucketsOfAnotherHashFunctionDoNotMatch() {
    p.externalTable("lake", "bucket(k)/4");
    p.rejects("HashJoin", APART, inner("ak = bk", byK("a"), p.scan("lake", "b", "bucket(bk)/4")));
    p.rejects("Scan", CLAIM, p.scan("lake", "b", "hash(bk)/4"));
  }

  @Test
  void onlyExternalBucketsServeEverySchemeOfADividingModulus() {
    p.externalTable("lake", "bucket(k)/12");
    p.table("adopted", "bucket(k)/12", false);
    for (int partitions : List.of(3, 4, 8, 24)) {
      p.accepts(p.scan("lake", "a", "bucket(ak)/" + partitions));
    }
    p.rejects("Scan", CLAIM, p.scan("lake", "a", "bucket(ak)/36"));
    p.rejects("Scan", CLAIM, p.scan("lake", "a", "bucket(aj)/12"));
    p.rejects("Scan", CLAIM, p.scan("adopted", "a", "bucket(ak)/4"));
    p.rejects(
        "HashJoin",
        APART,
        inner(
            "ak = bk", p.scan("lake", "a", "bucket(ak)/12"), p.scan("lake", "b", "bucket(bk)/4")));
  }

  @Test
  void noExternalFileIsSkippedForItsBucket() {
    p.externalTable("lake", "bucket(k)/4");
    p.table("adopted", "bucket(k)/4", false);
    Scheme scheme = IcebergBucketHash.scheme(DataType.BIGINT, 4);
    List<RoutingInterval> wanted =
        List.of(
            scheme.interval(
                scheme.partitionOf(scheme.routing().pointOf(List.of(new Value.Whole(7))))));
    Expr seven = p.test("ak", ScalarFunction.EQUAL, "7");
    p.accepts(p.scan("adopted", "a", "scattered", seven, wanted));
    p.rejects("Scan", "nobody then checks", p.scan("lake", "a", "scattered", seven, wanted));
  }

  @Test // Spark 58339, 58311
  void anExchangeDeliversOnlyWhatItRoutesBy() {
    Exchange onJ = (Exchange) p.move("hash(aj)/4", byK("a")).operator();
    p.accepts(inner("aj = bk", p.node(onJ, "hash(aj)/4", byK("a")), byK("b")));
    p.rejects(
        "Repartition", CLAIM, inner("ak = bk", p.node(onJ, "hash(ak)/4", byK("a")), byK("b")));
  }

  @Test // Spark 58685, DataFusion 6045
  void concatenatedRunsAreNotSorted() {
    p.accepts(p.stream("uk", "scattered", p.union("hash(uk)/4 sorted(uk)", byK("a"), byK("b"))));
    p.rejects(
        "StreamAggregate",
        "grouped by",
        p.stream("uk", "scattered", p.union("hash(uk)/4", byK("a"), byK("b"))));
    p.rejects("UnionAll", "no order", p.union("scattered sorted(uk)", byK("a"), byK("b")));
    p.rejects("Gather", CLAIM, p.result("aj", p.move("single sorted(aj)", byK("a"))));
  }

  @Test // ORCA 86170a2dbd5, StarRocks 8302
  void keyTypesBelongToTheScheme() {
    Column narrow = p.column("narrow", DataType.INTEGER);
    Column price = p.column("price", DataType.decimal(20, 2));
    p.accepts(
        inner(
            "narrow = bk",
            p.compute(
                narrow,
                FunctionCall.of(CAST, narrow.type(), p.column("ak")),
                "hash(narrow)/4",
                byK("a")),
            byK("b")));
    Expr scaled = FunctionCall.of(CAST, price.type(), p.column("ak"));
    p.rejects("Project", CLAIM, p.compute(price, scaled, "hash(price)/4", byK("a")));
    p.rejects(
        "HashJoin",
        "hash differently",
        inner("price = bk", p.compute(price, scaled, "hash(ak)/4", byK("a")), byK("b")));
  }

  @Test // ORCA 1606f347a2e
  void anUnknownDistributionKeepsNothingTogether() {
    p.rejects("HashAggregate", SPLIT, p.group("ak", "scattered", p.scan("heap", "a", "scattered")));
  }

  @Test // StarRocks 76104
  void rangeAndHashPartitionsAreNotCoPartitioned() {
    PhysicalPlan ranged = p.scan("ranged", "a", "range(ak)/4");
    p.accepts(inner("ak = bk", ranged, p.move("range(bk)/4", byK("b"))));
    p.rejects("HashJoin", APART, inner("ak = bk", ranged, p.move("hash(bk)/4", byK("b"))));
  }

  @Test // Trino ca30164debe, StarRocks 6506, ORCA 9ea14459bf8
  void anOuterJoinPadsNullsEverywhere() {
    Function<String, PhysicalPlan> left =
        claim -> p.join(JoinKind.LEFT, "ak = bk", claim, byK("a"), byK("b"));
    PhysicalPlan padded = left.apply("hash(bk)/4 nulls-anywhere");
    p.accepts(p.group("ak", "scattered", left.apply("hash(ak)/4")));
    p.accepts(inner("bk = ck", padded, byK("c")));
    p.rejects("HashJoin", CLAIM, left.apply("hash(bk)/4"));
    p.rejects("HashAggregate", SPLIT, p.group("bk", "scattered", padded));
    p.rejects("HashJoin", APART, inner("bk <=> ck", padded, byK("c")));
    p.rejects("Write", "rows laid out as", p.write("hash(k)/4", "bk, bj, bv", List.of(), padded));
  }

  @Test // Trino bdc36188fbb
  void aCoalesceIsNotItsFirstArgument() {
    Expr either = FunctionCall.of(COALESCE, DataType.BIGINT, p.column("ak"), p.column("bj"));
    PhysicalPlan full =
        p.join(JoinKind.FULL, "ak = bk", "hash(ak)/4 nulls-anywhere", byK("a"), byK("b"));
    p.accepts(p.compute(p.column("c"), either, "hash(ak)/4 nulls-anywhere", full));
    p.rejects("Project", CLAIM, p.compute(p.column("c"), either, "hash(c)/4 nulls-anywhere", full));
  }

  @Test // Presto 12577
  void aFullJoinIsLaidOutOnlyByItsOwnPairOfKeys() {
    String layout = "hash(e)/4 sorted(e)";
    PhysicalPlan full =
        p.node(mergedAsE("ak", "bk", byK("a"), byK("b")), layout, byK("a"), byK("b"));
    Function<String, PhysicalPlan> coalescing =
        names ->
            p.compute(
                p.column("c"),
                new FunctionCall(COALESCE, List.copyOf(p.columns(names)), DataType.BIGINT),
                "hash(c)/4 sorted(c)",
                full);
    p.accepts(coalescing.apply("bk, ak"));
    p.rejects("Project", CLAIM, coalescing.apply("ak, bj"));
    p.rejects("Project", CLAIM, coalescing.apply("ak, ak"));
    p.rejects("Project", CLAIM, coalescing.apply("ak, bk, bj"));

    PhysicalPlan padded =
        p.join(JoinKind.LEFT, "ak = bk", "hash(bk)/4 nulls-anywhere", byK("a"), byK("b"));
    Join join = mergedAsE("bk", "dk", padded, byK("d")).join();
    p.accepts(
        p.node(new HashJoin(join, JoinSide.RIGHT), "hash(e)/4 nulls-anywhere", padded, byK("d")));
    p.rejects(
        "HashJoin",
        CLAIM,
        p.node(new HashJoin(join, JoinSide.RIGHT), "hash(e)/4", padded, byK("d")));
  }

  @Test
  void equalKeysOfAFullJoinAreMergedUnderBothNames() {
    PhysicalPlan left = p.filter(p.test("ak", EQUAL, "aj"), "hash(ak)/4", byK("a"));
    Join join =
        new Join(
            JoinKind.FULL,
            List.of(
                new Join.Key(p.column("ak"), p.column("bk"), false, Optional.of(p.column("e"))),
                new Join.Key(p.column("aj"), p.column("bk"), false, Optional.of(p.column("f")))),
            Literal.TRUE,
            p.columns("aj, av, bk"));
    for (String claim : List.of("hash(e)/4", "hash(f)/4")) {
      PhysicalPlan full = p.node(new HashJoin(join, JoinSide.RIGHT), claim, left, byK("b"));
      Function<String, PhysicalPlan> coalescing =
          name ->
              p.compute(
                  p.column("c"),
                  FunctionCall.of(COALESCE, DataType.BIGINT, p.column(name), p.column("bk")),
                  "hash(c)/4",
                  full);
      p.accepts(coalescing.apply("aj"));
      p.rejects("Project", CLAIM, coalescing.apply("av"));
    }
  }

  private MergeJoin mergedAsE(
      String leftKey, String rightKey, PhysicalPlan left, PhysicalPlan right) {
    Join join = p.on(JoinKind.FULL, leftKey + " = " + rightKey, left, right);
    Join.Key key =
        new Join.Key(p.column(leftKey), p.column(rightKey), false, Optional.of(p.column("e")));
    return new MergeJoin(
        new Join(join.kind(), List.of(key), join.residual(), join.output()),
        List.of(SortDirection.ASC));
  }

  @Test // Trino e1b23f1da3c and d95e3496631, DataFusion 19853
  void groupingSetsKeepOnlyTheirCommonColumnsTogether() {
    Function<String, List<List<ColumnOrLiteral>>> withAndWithout =
        name -> List.of(List.of(p.column(name)), List.of(Literal.nullOf(DataType.BIGINT)));
    Expand common = new Expand(p.columns("ak"), p.columns("x"), withAndWithout.apply("aj"));
    Expand omitted = new Expand(p.columns("aj"), p.columns("x"), withAndWithout.apply("ak"));
    p.accepts(p.group("ak, x", "scattered", p.node(common, "hash(ak)/4", byK("a"))));
    p.rejects("Expand", CLAIM, p.node(common, "hash(ak)/4 sorted(ak, x)", byK("a")));
    p.rejects("Expand", CLAIM, p.node(omitted, "scattered sorted(x)", byK("a")));
    p.rejects("Expand", CLAIM, p.node(omitted, "hash(x)/4", byK("a")));
    p.rejects(
        "HashAggregate",
        SPLIT,
        p.group("aj, x", "scattered", p.node(omitted, "hash(ak)/4", byK("a"))));
  }

  @Test // Trino f1b70a72afb
  void theEmptyGroupingSetIsFinishedInOnePlace() {
    PhysicalPlan onePartition = p.filter(p.test("ak", EQUAL, "5"), "hash(5)/4", byK("a"));
    p.accepts(p.group("", "single", p.move("single", onePartition)));
    p.rejects("HashAggregate", SPLIT, p.group("", "scattered", onePartition));
  }

  @Test // Trino 6b9c0891c26
  void orderFollowsFromTheJoinAlgorithm() {
    p.accepts(p.join(JoinKind.LEFT, "ak = bk", "scattered sorted(ak)", byK("a"), byK("b")));
    p.rejects(
        "HashJoin",
        CLAIM,
        p.join(JoinKind.RIGHT, "ak = bk", "scattered sorted(ak)", byK("a"), byK("b")));
    MergeJoin full =
        new MergeJoin(
            p.on(JoinKind.FULL, "ak = bk", byK("a"), byK("b")), List.of(SortDirection.ASC));
    p.accepts(p.node(full, "scattered", byK("a"), byK("b")));
    p.rejects("MergeJoin", CLAIM, p.node(full, "scattered sorted(ak)", byK("a"), byK("b")));
  }

  @Test // DataFusion 23528
  void aConstantOfEachBranchIsNoConstantOfTheUnion() {
    PhysicalPlan a = p.filter(p.test("aj", EQUAL, "1"), "hash(ak)/4 sorted(ak)", byK("a"));
    PhysicalPlan b = p.filter(p.test("bj", EQUAL, "2"), "hash(bk)/4 sorted(bk)", byK("b"));
    p.accepts(
        p.result(
            "uj, uk", p.move("single sorted(uj, uk)", p.union("hash(uk)/4 sorted(uj, uk)", a, b))));
    p.rejects(
        "Result",
        "sorted by",
        p.result("uj, uk", p.move("single sorted(uk)", p.union("hash(uk)/4 sorted(uk)", a, b))));
  }

  @Test // DataFusion 24361
  void onlyEqualityMakesColumnsEquivalent() {
    p.accepts(p.filter(p.test("ak", EQUAL, "aj"), "hash(aj)/4 sorted(aj)", byK("a")));
    p.rejects(
        "Filter", CLAIM, p.filter(p.test("ak", LESS, "aj"), "scattered sorted(aj)", byK("a")));
  }

  @Test // DataFusion 11571
  void aFunctionOfASortedColumnIsNotSorted() {
    Expr negated = FunctionCall.of(NEGATE, DataType.BIGINT, p.column("ak"));
    p.accepts(p.compute(p.column("n"), negated, "scattered sorted(ak, n)", byK("a")));
    p.rejects("Project", CLAIM, p.compute(p.column("n"), negated, "scattered sorted(n)", byK("a")));
  }

  @Test // DataFusion 23028
  void aKeyStaysWithItsColumn() {
    PhysicalPlan groups = p.group("ak", "hash(ak)/4", byK("a"));
    String count = groups.columns().getLast().name();
    String written = "%s, ak, %s".formatted(count, count);
    p.accepts(p.write("hash(j)/4", written, List.of(List.of(1)), groups));
    p.rejects("Write", "unique", p.write("hash(j)/4", written, List.of(List.of(0)), groups));
  }

  @Test // CockroachDB 92632
  void aLaterSortUndoesAnEarlierOrder() {
    MergeJoin merge =
        new MergeJoin(
            p.on(JoinKind.INNER, "ak = bk", byK("a"), byK("b")), List.of(SortDirection.ASC));
    p.accepts(p.node(merge, "hash(bk)/4 sorted(bk)", byK("a"), byK("b")));
    p.rejects(
        "MergeJoin",
        "sorted by ak",
        p.node(merge, "scattered", p.sort("aj, ak", byK("a")), byK("b")));
    p.rejects(
        "MergeJoin", "sorted by bk", p.node(merge, "scattered", byK("a"), p.sort("-bk", byK("b"))));
  }

  @Test // ORCA cc4e8f3c2d4
  void aMaterializedPlanIsNeverReplicated() {
    p.accepts(p.hold(p.scan("copied", "a", "single"), "b", "single"));
    assertThatThrownBy(() -> p.accepts(p.hold(p.scan("copied", "a", "replicated"), "b", "single")))
        .hasMessageContaining("$0 is replicated");
  }
}
