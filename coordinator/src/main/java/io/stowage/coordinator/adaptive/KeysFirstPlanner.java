package io.stowage.coordinator.adaptive;

import com.google.common.collect.Sets;
import io.stowage.coordinator.adaptive.ReadyFragmentFinder.Fragment;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.type.DataSize;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the {@link PartnerKeyFilter}s of a running job, and holds a large input back until its
 * small partner has been measured. Each input gets one chance. See journal/keys-first.md.
 */
final class KeysFirstPlanner {
  /** A filter must seem to save this share of the rows' bytes, after paying for the keys. */
  private static final double LEAST_SAVING = 1.0 / 3;

  /** Keys are priced for at least so many workers, since they also cost two stages and a probe. */
  private static final int FEWEST_RECEIVERS = 32;

  private final AttemptDataTracker data;
  private final int workers;
  private final long fewestRows;
  private final boolean isForced;
  private final Set<List<Column>> decided = new HashSet<>();
  private final List<PartnerKeyFilter> waiting = new ArrayList<>();

  /** What runs the stages. */
  interface FilterRunner {
    /** Whether an exchange can read its finished input. */
    boolean isInputReady(PhysicalPlan exchange);

    /** Runs a stage that moves no rows to its end. */
    StageExecution readKeys(PhysicalPlan stage) throws InterruptedException;

    /** Adds a semi join to the wave in place of its first input, if the byte bound allows that. */
    boolean tryLaunch(Fragment filtered) throws InterruptedException;
  }

  /** The filters whose rows and partners are ready, and the fragments that need not wait. */
  private record Wave(List<PartnerKeyFilter> filters, List<Fragment> others) {}

  /** {@code isForced} has it filter whatever the sizes are, for tests on tables of a few rows. */
  KeysFirstPlanner(AttemptDataTracker data, int workers, long fewestRows, boolean isForced) {
    this.data = data;
    this.workers = workers;
    this.fewestRows = fewestRows;
    this.isForced = isForced;
  }

  /**
   * Launches the filters that can run now, and returns the other fragments that should.
   *
   * @param joins the nodes that have not started and are needed, parents first
   */
  List<Fragment> launch(
      MidQueryReplanner job, List<PhysicalPlan> joins, List<Fragment> ready, FilterRunner runner)
      throws InterruptedException {
    Wave wave = arrange(job, joins, ready, runner::isInputReady);
    // The stages of a wave take the ids after those in the plan, so the keys must be in it first.
    List<Map.Entry<PartnerKeyFilter, StageExecution>> worthwhile = new ArrayList<>();
    for (PartnerKeyFilter filter : wave.filters()) {
      StageExecution keys = runner.readKeys(filter.keysOfPartner(job.plan()));
      if (job.tryAdd(keys) && seemsToPay(filter, (double) keys.output().bytes(), job.plan())) {
        worthwhile.add(Map.entry(filter, keys));
      }
    }
    for (var filter : worthwhile) {
      if (runner.tryLaunch(filter.getKey().filteredBy(filter.getValue(), ready))) {
        wave.others().removeIf(fragment -> readsUnfiltered(fragment, filter.getKey()));
      }
    }
    return wave.others();
  }

  private Wave arrange(
      MidQueryReplanner job,
      List<PhysicalPlan> joins,
      List<Fragment> ready,
      Predicate<PhysicalPlan> isInputReady) {
    waiting.clear();
    List<PartnerKeyFilter> filters = new ArrayList<>();
    List<Fragment> others = new ArrayList<>(ready);
    Set<PhysicalPlan> heldBack = Sets.newIdentityHashSet();
    Predicate<PhysicalPlan> canRun =
        part ->
            canRun(part, job.finished(), isInputReady)
                && part.nodes().noneMatch(heldBack::contains);
    for (PhysicalPlan join : joins.reversed()) {
      Optional<PartnerKeyFilter> found =
          PartnerKeyFilter.at(join)
              .filter(it -> !decided.contains(it.filteredKeys()))
              .filter(it -> seemsToPay(it, it.leastKeyBytes(), job.plan()))
              .filter(it -> canRun.test(it.rows()));
      if (found.isEmpty()) {
        continue;
      }
      PartnerKeyFilter filter = found.get();
      PhysicalPlan partner = filter.partner();
      heldBack.add(filter.exchange());
      if (partner.operator() instanceof MaterializedScan && canRun.test(partner)) {
        decided.add(filter.filteredKeys());
        filters.add(filter);
      } else {
        waiting.add(filter);
        others.removeIf(fragment -> readsUnfiltered(fragment, filter));
        if (!filter.partnerMoves() && canRun.test(partner)) {
          others.add(new Fragment(partner, Optional.empty()));
        }
      }
    }
    return new Wave(filters, others);
  }

  /** Whether a fragment computes or repartitions the rows that are to be filtered. */
  private static boolean readsUnfiltered(Fragment fragment, PartnerKeyFilter filter) {
    return fragment
        .plan()
        .nodes()
        .anyMatch(node -> ReadyFragmentFinder.isSame(node, filter.rows()));
  }

  /** Lets the inputs that the last wave held back run unfiltered. Returns whether there are any. */
  boolean stopWaiting() {
    boolean waited = !waiting.isEmpty();
    waiting.forEach(filter -> decided.add(filter.filteredKeys()));
    waiting.clear();
    return waited;
  }

  private static boolean canRun(
      PhysicalPlan part, Set<Integer> finished, Predicate<PhysicalPlan> isInputReady) {
    return finished.containsAll(ReadyFragmentFinder.materializedInputs(part))
        && part.nodes()
            .allMatch(
                node ->
                    node.operator() instanceof Exchange
                        ? isInputReady.test(node)
                        : !WindowSummaries.lacksSummary(node));
  }

  /**
   * Whether a filter is worth sending keys of so many bytes. After each wave, the estimates of
   * finished inputs are their measured sizes.
   */
  private boolean seemsToPay(PartnerKeyFilter filter, double keyBytes, JobPlan plan) {
    DataSize rows = filter.rows().estimate();
    double spent = keyBytes * Math.max(workers, FEWEST_RECEIVERS) / (double) rows.bytes();
    return isForced
        || (rows.rows() >= fewestRows
            && spent <= 1 - LEAST_SAVING
            && spent + shareKept(filter, plan) <= 1 - LEAST_SAVING);
  }

  private double shareKept(PartnerKeyFilter filter, JobPlan plan) {
    double keys =
        filter.filteredKeys().stream()
            .mapToDouble(key -> storedValuesOf(key, plan))
            .reduce(1, (a, b) -> a * b);
    return (double) filter.partner().estimate().rows()
        / Math.min(keys, (double) filter.rows().estimate().rows());
  }

  /** How many different values a column has in its table. There is no limit if it is computed. */
  private double storedValuesOf(Column column, JobPlan plan) {
    return plan.nodes()
        .flatMap(
            node ->
                node.operator() instanceof TableScan table
                    ? Stream.of(table.scan())
                    : Stream.<Scan>empty())
        .filter(scan -> scan.columns().contains(column))
        .mapToDouble(
            scan ->
                (double)
                    data.manifest(scan.table())
                        .table()
                        .statistics()
                        .ofField(scan.fields().get(scan.columns().indexOf(column)))
                        .distinct())
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
