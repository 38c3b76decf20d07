package io.stowage.acceptance.fuzz;

import static java.util.stream.Collectors.joining;

import io.stowage.acceptance.fuzz.check.PlanAdaptationDetector;
import io.stowage.acceptance.fuzz.check.PlanAdaptationKind;
import io.stowage.acceptance.fuzz.testbed.FuzzJobOutcome;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TablePart;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Counts how often a run of the fuzzer exercised each operator and adaptation, so that it cannot
 * pass by testing nothing.
 */
final class FuzzCoverageCounts {
  static final String JOBS = "jobs";
  static final String WITH_ROWS = "runs that gave rows";
  static final String TASKS_REPEATED = "runs that repeated tasks after a crash";
  static final String NEW_ATTEMPTS = "runs that needed a new attempt";
  static final String COMPUTED_COPIES = "jobs whose copies were computed";
  static final String DEPENDENT_KEYS = "plans with dependent keys";
  static final String NARROWED_SCANS = "runs that narrowed a scan to another table's keys";
  static final String KEYS_SENT_FIRST = "runs that filtered an input by its partner's keys";
  static final String PICKED_ROWS = "plans that pick rows in place of a sort";
  static final String FULL_JOINS_ROUTED = "plans with a full join routed by either side";
  static final String FULL_JOINS_SORTED = "plans with a full join sorted by either side";
  static final String FOLDS_WITH_EXTREMES = "plans that fold extremes";
  static final String FOLDS_WITH_COUNTS = "plans that fold and count";
  static final String GAVE_WAY = "transformed plans that gave way";
  static final String GAVE_WAY_LATE = "transformed plans that gave way after moving rows";

  static final String LAYOUTS_READ = "runs that read a second layout";
  static final String LAGGING_LAYOUTS_READ = "runs that read a second layout and its remainder";
  static final String OMITTED_KEYS_READ =
      "runs that read a second layout and the keys that it omits";
  static final String LAYOUTS_READ_IN_A_CRASH =
      "runs that read a second layout while a worker crashed";
  static final String DELETION_VECTORS = "changes that left deletion vectors";
  static final String STORED_JOINS_READ = "runs that read a stored join";
  static final String TABLES_COMPACTED = "compactions that merged files of a table";
  static final String LAYOUTS_COMPACTED = "compactions that merged files of a second layout";

  private static final int JOBS_PER_REPORT = 2500;

  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

  static String nameOf(PlanAdaptationKind adaptation, boolean belowSkippedExchange) {
    return "runs with " + adaptation + (belowSkippedExchange ? " below a skipped exchange" : "");
  }

  static String nameOf(SpreadWindow.Step step) {
    return "plans with a window's step " + step;
  }

  static String transformedBy(String rule) {
    return "jobs transformed by " + rule;
  }

  void countTransformations(List<String> rules) {
    rules.forEach(rule -> add(transformedBy(rule), true));
  }

  void countJob() {
    long jobs = counts.merge(JOBS, 1L, Long::sum);
    if (jobs % JOBS_PER_REPORT == 0) {
      System.out.printf("%,d jobs have passed%n", jobs);
    }
  }

  void count(FuzzJobOutcome outcome) {
    add("runs", true);
    add(GAVE_WAY, outcome.run().bytesGivenUp().isPresent());
    add(GAVE_WAY_LATE, outcome.run().bytesGivenUp().orElse(0) > 0);
    add(WITH_ROWS, outcome.run().metrics().outputRows() > 0);
    add(TASKS_REPEATED, outcome.crashed() && outcome.run().metrics().retries() > 0);
    add(NEW_ATTEMPTS, outcome.attempts() > 1);
    add(
        DEPENDENT_KEYS,
        outcome.run().plan().nodes().anyMatch(FuzzCoverageCounts::hasDependentKeys));
    add(NARROWED_SCANS, !scans(outcome.planned()).containsAll(scans(outcome.run().plan())));
    add(
        KEYS_SENT_FIRST,
        outcome
            .run()
            .plan()
            .nodes()
            .filter(node -> node.operator() instanceof Exchange)
            .flatMap(node -> node.columns().stream())
            .anyMatch(column -> column.name().equals("partner_key")));
    add(PICKED_ROWS, outcome.run().plan().nodes().anyMatch(FuzzCoverageCounts::picksRows));
    add(
        FULL_JOINS_ROUTED,
        claimsEitherKey(
            outcome,
            node ->
                node.distribution() instanceof Distribution.Partitioned routed
                    ? routed.keys()
                    : List.of()));
    add(
        FULL_JOINS_SORTED,
        claimsEitherKey(
            outcome, node -> node.delivered().order().stream().map(SortKey::column).toList()));
    outcome
        .run()
        .plan()
        .nodes()
        .flatMap(
            node ->
                node.operator() instanceof SpreadWindow spread
                    ? Stream.of(spread.step())
                    : Stream.empty())
        .distinct()
        .forEach(step -> add(nameOf(step), true));
    add(
        FOLDS_WITH_EXTREMES,
        outcome
            .run()
            .plan()
            .nodes()
            .anyMatch(node -> node.operator() instanceof Fold fold && !fold.extremes().isEmpty()));
    add(
        FOLDS_WITH_COUNTS,
        outcome
            .run()
            .plan()
            .nodes()
            .anyMatch(node -> node.operator() instanceof Fold fold && fold.repeats().isPresent()));
    add(LAYOUTS_READ, reads(outcome, TablePart.InLayout.class));
    add(
        STORED_JOINS_READ,
        scans(outcome.run().plan()).stream().map(Scan::table).anyMatch(SecondLayout::isStoredName));
    add(LAGGING_LAYOUTS_READ, reads(outcome, TablePart.Remainder.class));
    add(OMITTED_KEYS_READ, reads(outcome, TablePart.OmittedKeys.class));
    add(LAYOUTS_READ_IN_A_CRASH, outcome.crashed() && reads(outcome, TablePart.InLayout.class));
    PlanAdaptationDetector.of(outcome)
        .forEach(
            observed -> add(nameOf(observed.adaptation(), observed.belowSkippedExchange()), true));
    outcome
        .run()
        .plan()
        .nodes()
        .map(node -> node.operator().getClass().getSimpleName())
        .distinct()
        .forEach(operator -> add("plans with " + operator, true));
  }

  private static boolean reads(FuzzJobOutcome outcome, Class<? extends TablePart> part) {
    return scans(outcome.run().plan()).stream().map(Scan::part).anyMatch(part::isInstance);
  }

  private static boolean claimsEitherKey(
      FuzzJobOutcome outcome, Function<PhysicalPlan, List<? extends ColumnOrLiteral>> claimed) {
    return outcome
        .run()
        .plan()
        .nodes()
        .anyMatch(
            node ->
                node.operator() instanceof PhysicalJoin join
                    && !Collections.disjoint(join.join().eitherKeys(), claimed.apply(node)));
  }

  private static boolean hasDependentKeys(PhysicalPlan node) {
    return node.operator() instanceof HashAggregate(Aggregate hashed)
        ? !hashed.dependent().isEmpty()
        : node.operator() instanceof StreamAggregate stream
            && !stream.aggregate().dependent().isEmpty();
  }

  private static List<Scan> scans(JobPlan plan) {
    return plan.nodes()
        .flatMap(
            node ->
                node.operator() instanceof TableScan table
                    ? Stream.of(table.scan())
                    : Stream.empty())
        .toList();
  }

  private static boolean picksRows(PhysicalPlan node) {
    return node.operator() instanceof TopNPerGroup && !node.delivered().order().isEmpty();
  }

  long of(String name) {
    return counts.getOrDefault(name, 0L);
  }

  void add(String name, boolean happened) {
    if (happened) {
      counts.merge(name, 1L, Long::sum);
    }
  }

  @Override
  public String toString() {
    return counts.entrySet().stream()
        .map(count -> "%,9d %s".formatted(count.getValue(), count.getKey()))
        .collect(joining("\n"));
  }
}
