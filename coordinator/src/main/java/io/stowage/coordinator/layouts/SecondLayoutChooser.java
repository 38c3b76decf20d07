package io.stowage.coordinator.layouts;

import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.coordinator.workload.LayoutDemand;
import io.stowage.coordinator.workload.RecurrenceStatistics;
import io.stowage.coordinator.workload.SecondLayoutCostBenefit;
import io.stowage.coordinator.workload.WorkloadLayoutProfile;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.optimizer.advice.LayoutProposal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the next changes to second layouts. It is a pure function of its components.
 *
 * <p>Nobody knows whether a job will come again, so building is a rent-or-buy decision: a layout is
 * built once the exchanges that it would have removed add up to the cost of building it. Whatever
 * comes next, that costs at most about twice what perfect foresight would.
 *
 * <p>For example, three fields of {@code parcels} have 60 MB, so a build costs 124 MB: one
 * exchange, one more replica, and the overhead of a job. A nightly job repartitions 45 MB of them
 * by barcode. After its third run, 135 MB have moved, and the layout is built. If daily INSERTs
 * then leave it 3 MB behind, a refresh costs 10 MB, and is made once reads have moved that much of
 * the newer rows. If the job is retired, the layout is dropped.
 *
 * <p>A stored join is of no use once either table has changed. So its evidence starts afresh with
 * every change, and a stale one is dropped. If it had paid for itself by then, the next is built as
 * soon as the jobs are seen to come back.
 *
 * @param tables must have the tables of the demands, unless they have been dropped
 * @param existing all second layouts, including those that users made. Those are refreshed, but are
 *     never dropped and do not count against the budget.
 */
public record SecondLayoutChooser(
    WorkloadLayoutProfile workload,
    List<LayoutDemand> demands,
    TableLookup tables,
    List<SecondLayoutSummary> existing,
    LayoutBudget budget,
    int slices) {

  /** A demand that has come this often is taken for a job that repeats. */
  private static final int REPEATS = 3;

  /**
   * The share of all shuffled bytes that may be risked on a layout that several different jobs have
   * each wanted once.
   */
  private static final double SPECULATION_SHARE = 0.04;

  /** Each build of a layout that did not pay multiplies the evidence that the next one needs. */
  private static final int UNPAID_BUILD_PENALTY = 4;

  /** A layout is dropped to make room only for one that saves this many times more for its size. */
  private static final double EVICTION_MARGIN = 2;

  /** A layout that is worth building. */
  private record Candidate(
      LayoutAction.Build build, long storedBytes, double savingPerStoredByte) {}

  /** The drops and refreshes that are due, and then at most one build. */
  public List<LayoutAction> choose() {
    List<SecondLayoutSummary> kept = keptWithinBudget();
    List<LayoutAction> actions = new ArrayList<>();
    for (SecondLayoutSummary layout : existing) {
      if (layout.layout().automatic() && !kept.contains(layout)) {
        actions.add(drop(layout));
      } else if (isWorthRefreshing(layout)) {
        actions.add(new LayoutAction.Refresh(layout.table(), layout.layout().name()));
      }
    }
    candidates()
        .flatMap(candidate -> build(candidate, kept).stream())
        .findFirst()
        .ifPresent(actions::addAll);
    return actions;
  }

  /** The automatic layouts that are still read and fit the budget, the most valuable first. */
  private List<SecondLayoutSummary> keptWithinBudget() {
    List<SecondLayoutSummary> ranked =
        existing.stream()
            .filter(layout -> layout.layout().automatic() && budget.limit() > 0)
            .filter(layout -> isStillRead(layout) && !layout.isStaleJoin(tables))
            .sorted(Comparator.comparingDouble(this::savingPerStoredByte).reversed())
            .toList();
    List<SecondLayoutSummary> kept = new ArrayList<>();
    long free = budget.limit();
    for (SecondLayoutSummary layout : ranked) {
      if (layout.bytes() <= free) {
        kept.add(layout);
        free -= layout.bytes();
      }
    }
    return kept;
  }

  /** Until its reads show their own rhythm, that of the demands which it was built for is used. */
  private boolean isStillRead(SecondLayoutSummary layout) {
    RecurrenceStatistics reads = accountOf(layout).reads();
    return !reads.withLongestGap(uses(layout).longestGap()).hasStopped(workload.jobs());
  }

  private double savingPerStoredByte(SecondLayoutSummary layout) {
    return uses(layout).bytesPerJob(workload.jobs()) / Math.max(1, layout.bytes());
  }

  /** Its reads, together with the exchanges that it would have removed before it was built. */
  private RecurrenceStatistics uses(SecondLayoutSummary layout) {
    return demandsServedBy(layout)
        .map(LayoutDemand::exchanges)
        .reduce(accountOf(layout).reads(), RecurrenceStatistics::merge);
  }

  /**
   * A lagging layout costs its readers the exchange of the newer rows. If it lags too far to be
   * read at all, it costs them the whole exchange.
   */
  private boolean isWorthRefreshing(SecondLayoutSummary summary) {
    SecondLayout layout = summary.layout();
    if (layout.isJoin()) {
      return summary.isStaleJoin(tables) && isWorthRebuilding(summary);
    }
    Optional<Table> table = tables.find(summary.table());
    // The table is read after the list of layouts, and may have lost columns in between.
    if (!layout.lags()
        || table.isEmpty()
        || layout.fields().stream().anyMatch(field -> field >= table.get().fields().size())) {
      return false;
    }
    SecondLayoutCostBenefit account = accountOf(summary);
    long lastUse = Math.max(account.writtenAt(), account.reads().last());
    long unserved =
        demandsServedBy(summary)
            .map(LayoutDemand::exchanges)
            .filter(exchanges -> exchanges.last() > lastUse)
            .mapToLong(RecurrenceStatistics::bytes)
            .sum();
    return account.remainderBytes() + unserved
        >= SecondLayoutSizeEstimator.buildCost(
            table.get(), layout.fields(), layout.remainderRows());
  }

  /** All demands that a stale join could serve have come since it became stale. */
  private boolean isWorthRebuilding(SecondLayoutSummary join) {
    long unserved = demandsServedBy(join).mapToLong(demand -> demand.exchanges().bytes()).sum();
    return describe(join)
        .filter(
            layout ->
                unserved
                    >= SecondLayoutSizeEstimator.buildCost(layout.source(tables), layout.fields()))
        .isPresent();
  }

  /** The layouts that have paid for themselves in advance, the most valuable first. */
  private Stream<Candidate> candidates() {
    Set<LayoutDemand> served =
        existing.stream().flatMap(this::demandsServedBy).collect(Collectors.toSet());
    Stream<LayoutDemand> open =
        demands.stream().filter(demand -> isForCurrentTable(demand) && !served.contains(demand));
    return LayoutDemandMerger.designAll(open, tables, slices)
        .flatMap(design -> candidate(design).stream())
        .sorted(Comparator.comparingDouble(Candidate::savingPerStoredByte).reversed());
  }

  private Optional<Candidate> candidate(LayoutDemandMerger.Design design) {
    Table table = design.layout().source(tables);
    String name =
        SecondLayoutNameGenerator.choose(
            "auto", table, design.layout(), layoutNamesOf(table.name()));
    long cost = SecondLayoutSizeEstimator.buildCost(table, design.layout().fields());
    SecondLayoutCostBenefit earlier = workload.account(table.name(), name);
    double needed =
        design.layout().join().isPresent() && earlier.hasPaid()
            ? 1
            : cost * Math.pow(UNPAID_BUILD_PENALTY, earlier.unpaidBuilds());
    boolean maySpeculate =
        design.exchanges().count() >= REPEATS
            && cost <= SPECULATION_SHARE * workload.shuffledBytes() + workload.netSavedBytes();
    long evidence =
        design.served().stream()
            .map(LayoutDemand::exchanges)
            .filter(exchanges -> maySpeculate || exchanges.count() >= REPEATS)
            .mapToLong(RecurrenceStatistics::bytes)
            .sum();
    long stored = Math.max(1, SecondLayoutSizeEstimator.storedBytes(table, design.layout()));
    return evidence < needed
        ? Optional.empty()
        : Optional.of(
            new Candidate(
                new LayoutAction.Build(name, design.layout()),
                stored,
                design.exchanges().bytesPerJob(workload.jobs()) / stored));
  }

  /** The drops that make room for a candidate, and its build. Empty if there can be no room. */
  private Optional<List<LayoutAction>> build(Candidate candidate, List<SecondLayoutSummary> kept) {
    long free = budget.lowestLimit() - kept.stream().mapToLong(SecondLayoutSummary::bytes).sum();
    List<LayoutAction> actions = new ArrayList<>();
    for (SecondLayoutSummary victim : kept.reversed()) {
      if (free < candidate.storedBytes()
          && EVICTION_MARGIN * savingPerStoredByte(victim) < candidate.savingPerStoredByte()) {
        actions.add(drop(victim));
        free += victim.bytes();
      }
    }
    actions.add(candidate.build());
    return free >= candidate.storedBytes() ? Optional.of(actions) : Optional.empty();
  }

  /**
   * A table that is replaced starts without evidence, so one that always is gets no layout. Nor
   * does one that is patched instead, since each patch would empty it.
   */
  private boolean isForCurrentTable(LayoutDemand demand) {
    return demand
        .layout()
        .findSource(tables)
        .filter(table -> table.layoutVersion() == demand.layoutVersion() && !table.wasPatched())
        .isPresent();
  }

  private Stream<LayoutDemand> demandsServedBy(SecondLayoutSummary summary) {
    return describe(summary).stream()
        .flatMap(stored -> demands.stream().filter(demand -> stored.serves(demand.layout())))
        .filter(this::isForCurrentTable);
  }

  private Optional<LayoutProposal> describe(SecondLayoutSummary summary) {
    return LayoutProposal.describing(summary.table(), summary.layout(), tables);
  }

  private List<String> layoutNamesOf(String table) {
    return existing.stream()
        .filter(other -> other.table().equals(table))
        .map(other -> other.layout().name())
        .toList();
  }

  private SecondLayoutCostBenefit accountOf(SecondLayoutSummary layout) {
    return workload.account(layout.table(), layout.layout().name());
  }

  private static LayoutAction drop(SecondLayoutSummary layout) {
    return new LayoutAction.Drop(layout.table(), layout.layout().name());
  }
}
