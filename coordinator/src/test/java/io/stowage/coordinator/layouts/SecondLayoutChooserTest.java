package io.stowage.coordinator.layouts;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.LayoutUsage;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.coordinator.workload.RecurrenceStatistics;
import io.stowage.coordinator.workload.WorkloadLayoutProfile;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.optimizer.advice.LayoutProposal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The tables have a million rows of six BIGINT fields. So a layout of two fields has 17 MB, and
 * costs 38 MB to build.
 */
final class SecondLayoutChooserTest {
  private static final long MB = 1_000_000;
  private static final long ROWS = 1_000_000;
  private static final ClusterShape CLUSTER = ClusterShape.even(4, 8, 1 << 30);
  private static final LayoutProposal BY_A = layout("t", List.of(0, 1), 0);
  private static final LayoutProposal BY_C = layout("t", List.of(2, 3), 2);

  private final WorkloadLayoutProfile workload = new WorkloadLayoutProfile();
  private final List<SecondLayoutSummary> existing = new ArrayList<>();
  private long tableVersion = 1;
  private long budget = 100 * MB;

  @Test
  void aLayoutIsBuiltOnceItsExchangesHaveCostAsMuchAsItsBuild() {
    exchange(BY_A, 10 * MB, 3);
    assertThat(choose()).isEmpty();

    exchange(BY_A, 10 * MB, 1);
    assertThat(choose()).containsExactly(new LayoutAction.Build("auto_a", BY_A));

    carryOut();
    assertThat(choose()).isEmpty();
  }

  @Test
  void aBuildMustFitTheLowestRecentBudgetAndNotOnlyAPeak() {
    LayoutBudget.Tracker limits = new LayoutBudget.Tracker();
    exchange(BY_A, 10 * MB, 4);

    assertThat(choose(limits.observe(0, MB))).isEmpty();
    assertThat(choose(limits.observe(600, 100 * MB))).isEmpty();
    assertThat(choose(limits.observe(1200, 100 * MB))).hasSize(1);
  }

  @Test
  void demandsThatShareAKeyAreServedByOneLayout() {
    exchange(layout("t", List.of(0, 1, 2), 0, 1), 10 * MB, 4);
    exchange(layout("t", List.of(0, 2, 3), 0, 3), 9 * MB, 4);
    exchange(layout("t", List.of(0, 4, 5), 0), MB / 10, 4);

    assertThat(choose())
        .singleElement()
        .isInstanceOfSatisfying(
            LayoutAction.Build.class,
            build -> {
              assertThat(build.layout().keys()).containsExactly(0);
              assertThat(build.layout().fields()).containsExactly(0, 1, 2, 3);
            });
  }

  @Test
  void jobsThatDoNotRepeatMayRiskOnlyASmallShareOfAllBytes() {
    for (int field = 1; field < 6; field++) {
      exchange(layout("t", List.of(0, field), 0), 17 * MB, 2);
    }
    assertThat(choose()).isEmpty();

    workload.addJob(3000 * MB, LayoutUsage.NONE);
    assertThat(choose()).singleElement().isInstanceOf(LayoutAction.Build.class);
  }

  @Test
  void oneJobIsNeverEvidenceEnough() {
    workload.addJob(3000 * MB, LayoutUsage.NONE);
    exchange(BY_A, 100 * MB, 1);

    assertThat(choose()).isEmpty();
  }

  @Test
  void theBudgetGoesToWhatSavesMostForItsSize() {
    budget = SecondLayoutSizeEstimator.storedBytes(table(), BY_A) * 3 / 2;
    exchange(BY_A, 10 * MB, 4);
    exchange(BY_C, 15 * MB, 4);
    assertThat(carryOut()).containsExactly(new LayoutAction.Build("auto_c", BY_C));

    exchange(BY_A, 10 * MB, 5);
    assertThat(choose()).as("a small advantage is not worth a build").isEmpty();

    exchange(BY_A, 10 * MB, 5);
    assertThat(choose())
        .containsExactly(
            new LayoutAction.Drop("t", "auto_c"), new LayoutAction.Build("auto_a", BY_A));
  }

  @Test
  void aBudgetOfZeroDropsTheAutomaticLayoutsAndNoOthers() {
    exchange(BY_A, 10 * MB, 4);
    carryOut();
    add("mine", BY_C, 0, false);

    budget = 0;
    assertThat(carryOut()).containsExactly(new LayoutAction.Drop("t", "auto_a"));
    assertThat(choose()).isEmpty();
  }

  @Test
  void aLayoutIsDroppedWhenItsReadsStop() {
    exchange(BY_A, 10 * MB, 4);
    carryOut();
    otherJobs(40);
    read("auto_a", 10 * MB, 0);
    otherJobs(RecurrenceStatistics.SHORTEST_IDLE_JOBS);
    assertThat(choose()).isEmpty();

    otherJobs(1);
    assertThat(carryOut()).containsExactly(new LayoutAction.Drop("t", "auto_a"));
    assertThat(choose()).isEmpty();
  }

  @Test
  void aLayoutThatIsReadOnceANightOutlastsTheNight() {
    for (int night = 0; night < 4; night++) {
      otherJobs(9000);
      exchange(BY_A, 10 * MB, 1);
    }
    assertThat(carryOut()).hasSize(1);

    otherJobs(9000);
    assertThat(choose()).isEmpty();
  }

  @Test
  void aTableThatIsReplacedEveryRoundIsNotChased() {
    for (int round = 0; round < 20; round++) {
      tableVersion++;
      exchange(BY_A, 10 * MB, 3);
      assertThat(choose()).isEmpty();
    }
  }

  @Test
  void aBuildThatDidNotPayMakesTheNextNeedMoreEvidence() {
    exchange(BY_A, 10 * MB, 4);
    carryOut();
    tableVersion++;
    existing.clear();

    exchange(BY_A, 10 * MB, 15);
    assertThat(choose()).isEmpty();

    exchange(BY_A, 10 * MB, 1);
    assertThat(choose()).hasSize(1);
  }

  @Test
  void aLaggingLayoutIsRefreshedOnceItsRemainderHasCostAsMuch() {
    add("mine", BY_A, ROWS / 10, false);
    for (int i = 0; i < 4; i++) {
      read("mine", 10 * MB, 17 * MB / 10);
    }
    assertThat(choose()).isEmpty();

    read("mine", 10 * MB, 17 * MB / 10);
    assertThat(choose()).containsExactly(new LayoutAction.Refresh("t", "mine"));

    workload.addRefresh("t", "mine", 0);
    assertThat(choose()).isEmpty();
  }

  @Test
  void aLayoutThatIsTooFarBehindToBeReadIsRefreshedAndNotBuiltTwice() {
    add("mine", BY_A, ROWS, false);
    exchange(BY_A, 10 * MB, 4);

    assertThat(choose()).containsExactly(new LayoutAction.Refresh("t", "mine"));
  }

  @Test
  void aLayoutWhoseTableHasJustLostColumnsIsLeftAlone() {
    add("mine", BY_A, ROWS / 10, false);
    SecondLayout known = existing.removeLast().layout();
    List<Integer> beyond =
        known.fields().stream().map(field -> field + table().fields().size()).toList();
    var former =
        new SecondLayout(
            "mine", beyond, known.layout(), 0, known.statistics(), List.of(), ROWS / 10, 1, false);
    existing.add(new SecondLayoutSummary("t", List.of(), former, MB, 2));

    assertThat(choose()).isEmpty();
  }

  private List<LayoutAction> choose() {
    return choose(LayoutBudget.steady(budget));
  }

  private List<LayoutAction> choose(LayoutBudget within) {
    return new SecondLayoutChooser(
            workload,
            workload.currentDemands(),
            TableLookup.of(List.of(table())),
            existing,
            within,
            CLUSTER.slices())
        .choose();
  }

  private List<LayoutAction> carryOut() {
    List<LayoutAction> actions = choose();
    for (LayoutAction action : actions) {
      if (action instanceof LayoutAction.Build(String name, LayoutProposal layout)) {
        add(name, layout, 0, true);
        workload.addBuild("t", name, 17 * MB);
      } else if (action instanceof LayoutAction.Drop(String _, String name)) {
        existing.removeIf(summary -> summary.layout().name().equals(name));
      }
    }
    return actions;
  }

  private void add(String name, LayoutProposal proposal, long rowsBehind, boolean automatic) {
    SecondLayout built = proposal.asIfBuilt(_ -> Optional.of(table()), CLUSTER, name);
    SecondLayout layout =
        new SecondLayout(
            name,
            built.fields(),
            built.layout(),
            0,
            built.statistics(),
            List.of(),
            rowsBehind,
            rowsBehind > 0 ? 1 : 0,
            automatic);
    existing.add(
        new SecondLayoutSummary(
            "t", List.of(), layout, SecondLayoutSizeEstimator.storedBytes(table(), proposal), 2));
  }

  private void exchange(LayoutProposal layout, long bytes, int times) {
    var exchange =
        new LayoutUsage.ScanExchange(
            "t",
            tableVersion,
            0,
            layout.fields(),
            layout.keys(),
            layout.order(),
            false,
            bytes,
            Optional.empty());
    for (int i = 0; i < times; i++) {
      workload.addJob(bytes, new LayoutUsage(List.of(exchange), List.of()));
    }
  }

  private void read(String layout, long saved, long remainder) {
    workload.addJob(
        remainder,
        new LayoutUsage(
            List.of(), List.of(new LayoutUsage.LayoutRead("t", layout, saved, remainder))));
  }

  private void otherJobs(long count) {
    for (long i = 0; i < count; i++) {
      workload.addJob(0, LayoutUsage.NONE);
    }
  }

  private static LayoutProposal layout(String table, List<Integer> fields, Integer... keys) {
    return new LayoutProposal(table, fields, List.of(keys), List.of());
  }

  private Table table() {
    var statistics = new FieldStatistics(0, 8 * ROWS, ROWS, Value.NULL, Value.NULL, List.of());
    return new Table(
        "t",
        Stream.of("a", "b", "c", "d", "e", "f")
            .map(name -> new Field(name, DataType.BIGINT))
            .toList(),
        new Layout(new TablePartitioning.Unpartitioned(8), List.of()),
        tableVersion,
        tableVersion,
        List.of(),
        new TableStatistics(ROWS, ROWS / 8, 8, Collections.nCopies(6, statistics)));
  }
}
