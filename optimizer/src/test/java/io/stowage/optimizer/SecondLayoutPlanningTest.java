package io.stowage.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.advice.SecondLayoutCandidate;
import io.stowage.optimizer.advice.SecondLayoutCandidateFinder;
import io.stowage.optimizer.check.PlanChecker;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SecondLayoutPlanningTest {
  private static final String BY_BARCODE = "SELECT barcode, max(day) FROM parcels GROUP BY barcode";
  private static final String BY_SHIPMENT =
      "SELECT shipment, max(weight) FROM parcels GROUP BY shipment";
  private static final String BY_ACCOUNT = "SELECT account, max(id) FROM views GROUP BY account";

  @Test
  void theCheckerAcceptsEveryPlanAndReplanAndOnlyAwareReadsLayouts() {
    RandomQueryGenerator queries = RandomQueryGenerator.overSecondLayouts(5);
    int reading = 0;
    for (int i = 0; i < Integer.getInteger("jobs", 200); i++) {
      String sql = queries.next(1 + i % 8);
      OptimizerSettings aware =
          i % 3 == 0 ? OptimizerSettings.DEFAULT.distrustingContents() : OptimizerSettings.DEFAULT;
      JobPlan plan = plan(sql, aware).plan();
      JobPlan replanned = PlannerTestTables.optimizer(aware).replan(plan, RuntimeFeedback.NONE);

      assertThat(parts(replanned)).as(sql).containsExactlyInAnyOrderElementsOf(parts(plan));
      assertThat(parts(plan(sql, aware.with(PlannerMode.BLIND)).plan())).as(sql).isEmpty();
      assertThat(parts(plan(sql, aware.with(PlannerMode.NAIVE)).plan())).as(sql).isEmpty();
      assertThat(parts(plan(sql, aware.withSecondLayouts(false)).plan())).as(sql).isEmpty();
      reading += parts(plan).isEmpty() ? 0 : 1;
    }
    assertThat(reading).isGreaterThan(50);
  }

  @Test
  void aPlanWithoutARemainderGoesStaleWithAnInsertAndEveryPlanWithARefresh() {
    Table parcels = PlannerTestTables.TABLES.get("parcels");
    TableVersionAssumption alone = assumption(BY_BARCODE, OptimizerSettings.DEFAULT);
    TableVersionAssumption united =
        assumption(BY_BARCODE, OptimizerSettings.DEFAULT.distrustingContents());

    assertThat(alone.dataVersion()).hasValue(parcels.dataVersion());
    assertThat(united.dataVersion()).isEmpty();
    assertThat(united.holdsFor(parcels)).isTrue();
    assertThat(united.holdsFor(changed(parcels, "by_barcode", 99, 0))).isFalse();
    assertThat(united.holdsFor(changed(parcels, "by_day", 99, 0))).isTrue();
    assertThat(united.holdsFor(parcels.withSecondLayouts(List.of()))).isFalse();
  }

  @Test
  void aRecursionReliesOnTheLayoutsThatItReads() {
    String recursion =
        "WITH RECURSIVE r AS (%s UNION SELECT * FROM r) SELECT * FROM r".formatted(BY_BARCODE);

    assertThat(assumption(recursion, OptimizerSettings.DEFAULT))
        .isEqualTo(assumption(BY_BARCODE, OptimizerSettings.DEFAULT));
  }

  @Test
  void theCheckerRejectsALayoutThatLagsIfItIsReadAlone() {
    JobPlan plan = plan(BY_BARCODE, OptimizerSettings.DEFAULT).plan();
    Table lagging = changed(PlannerTestTables.TABLES.get("parcels"), "by_barcode", 3, 1);

    assertThatThrownBy(() -> PlanChecker.check(plan, TableLookup.of(List.of(lagging))))
        .hasMessageContaining("leaves out the rows that the layout does not cover");
  }

  @Test
  void theCheckerRejectsPartsThatDoNotHoldEachRowOnce() {
    TablePart remainder = new TablePart.Remainder("by_shipment");
    rejects(BY_SHIPMENT, remainder, scan -> scan.withPart(TablePart.WHOLE), "does not cover");
    rejects(
        BY_SHIPMENT,
        remainder,
        scan -> scan.withPart(new TablePart.Remainder("by_barcode")),
        "not a further part of the same layout");
    rejects(
        BY_SHIPMENT,
        new TablePart.InLayout("by_shipment"),
        scan -> scan.withPart(TablePart.WHOLE),
        "unites a whole table with a part of it");

    TablePart omitted = new TablePart.OmittedKeys("by_account");
    rejects(BY_ACCOUNT, omitted, scan -> scan.withFilter(Literal.TRUE), "also read from the table");
    rejects(
        BY_ACCOUNT,
        omitted,
        scan -> scan.withPart(new TablePart.Remainder("by_account")),
        "not a further part of the same layout");
    rejects(
        "SELECT shipment, max(id) FROM views WHERE shipment IS NOT NULL GROUP BY shipment",
        new TablePart.InLayout("by_shipment"),
        scan -> scan.withFilter(Literal.TRUE),
        "leaves out the rows of the keys that the layout omits");
  }

  @Test
  void theCheckerDerivesPropertiesFromTheLayoutThatIsRead() {
    TablePart read = new TablePart.InLayout("by_barcode");
    rejects(BY_BARCODE, read, scan -> scan.withPart(TablePart.WHOLE), "it claims hash(barcode)");
    rejects(
        BY_BARCODE,
        read,
        scan -> scan.withPart(new TablePart.InLayout("by_day")),
        "it claims hash(barcode)");
    rejects(
        BY_BARCODE,
        read,
        scan -> scan.withPart(new TablePart.InLayout("by_shipment")),
        "a field that the layout lacks");
  }

  @Test
  void aProposedLayoutRemovesItsExchange() {
    RandomQueryGenerator queries = new RandomQueryGenerator(6);
    int proposed = 0;

    for (int i = 0; i < 200; i++) {
      String sql = queries.next(1 + i % 2);
      CheckedPlan before = plan(sql, OptimizerSettings.DEFAULT);
      for (SecondLayoutCandidate candidate :
          SecondLayoutCandidateFinder.of(
              before.plan(), Optional.empty(), PlannerTestTables.TABLES)) {
        if (candidate.proposal().byRange()) {
          continue; // Its bounds are known only once it has been built.
        }
        Table table = PlannerTestTables.TABLES.get(candidate.proposal().table());
        Table built =
            table.withSecondLayouts(
                List.of(
                    candidate
                        .proposal()
                        .asIfBuilt(PlannerTestTables.TABLES, PlannerTestTables.CLUSTER, "x")));
        TableLookup tables =
            name ->
                name.equals(table.name())
                    ? Optional.of(built)
                    : PlannerTestTables.TABLES.find(name);
        CheckedPlan after =
            new Optimizer(tables, PlannerTestTables.CLUSTER, OptimizerSettings.DEFAULT)
                .plan(PlannerTestTables.bind(sql));
        proposed++;
        assertThat(exchangedBytes(after.plan())).as(sql).isLessThan(exchangedBytes(before.plan()));
      }
    }
    assertThat(proposed).isGreaterThan(50);
  }

  private static long exchangedBytes(JobPlan plan) {
    return plan.nodes()
        .filter(node -> node.operator() instanceof Exchange)
        .mapToLong(node -> node.estimate().bytes())
        .sum();
  }

  /** Spoils the scan of one part in a query's plan, and expects the checker to say so. */
  private static void rejects(String sql, TablePart part, UnaryOperator<Scan> spoil, String why) {
    JobPlan plan = plan(sql, OptimizerSettings.DEFAULT).plan();
    PhysicalPlan leaf =
        plan.nodes()
            .filter(node -> node.operator() instanceof TableScan t && t.scan().part().equals(part))
            .findFirst()
            .orElseThrow();
    TableScan scan = (TableScan) leaf.operator();
    PhysicalPlan spoiled =
        new PhysicalPlan(
            new TableScan(spoil.apply(scan.scan()), scan.wanted()),
            List.of(),
            leaf.delivered(),
            leaf.estimate());
    JobPlan wrong = new JobPlan(plan.materialized(), plan.root().replacing(leaf, spoiled));

    assertThatThrownBy(() -> PlanChecker.check(wrong, PlannerTestTables.TABLES))
        .hasMessageContaining(why);
  }

  private static Table changed(Table table, String name, long version, int remainderFiles) {
    SecondLayout old = table.secondLayout(name);
    SecondLayout changed =
        new SecondLayout(
            name,
            old.fields(),
            old.layout(),
            version,
            old.statistics(),
            old.omittedKeys(),
            remainderFiles,
            remainderFiles,
            old.automatic());
    return table.withSecondLayouts(
        table.secondLayouts().stream().map(each -> each.equals(old) ? changed : each).toList());
  }

  private static TableVersionAssumption assumption(String sql, OptimizerSettings settings) {
    return plan(sql, settings).assumptions().getFirst();
  }

  private static CheckedPlan plan(String sql, OptimizerSettings settings) {
    return PlannerTestTables.optimizer(settings).plan(PlannerTestTables.bind(sql));
  }

  private static List<TablePart> parts(JobPlan plan) {
    return plan.nodes()
        .flatMap(
            node ->
                node.operator() instanceof TableScan table
                    ? Stream.of(table.scan().part())
                    : Stream.empty())
        .filter(TablePart.OfLayout.class::isInstance)
        .toList();
  }
}
