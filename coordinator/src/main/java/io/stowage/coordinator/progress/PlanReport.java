package io.stowage.coordinator.progress;

import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.TableLookup;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.explain.PlanExplanation;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * What EXPLAIN says of a plan: its operators, estimates and notes, and the actuals of the operators
 * that have run.
 */
public final class PlanReport {
  /** The sums over a whole run. */
  record Totals(TaskCounters counters, long naiveBytes, boolean gaveUpTransformations) {}

  private final JobPlan plan;
  private final TableLookup tables;
  private final IdentityHashMap<PhysicalPlan, OperatorActuals> actuals;
  private final Optional<CheckedPlan> firstPlan;
  private final Optional<Totals> totals;
  private final List<StageTimes> stages;

  /** {@code actuals} is keyed by identity. There are no totals for a plan that was not run. */
  PlanReport(
      JobPlan plan,
      TableLookup tables,
      IdentityHashMap<PhysicalPlan, OperatorActuals> actuals,
      Optional<CheckedPlan> firstPlan,
      Optional<Totals> totals,
      List<StageTimes> stages) {
    this.stages = stages;
    this.plan = plan;
    this.tables = tables;
    this.actuals = actuals;
    this.firstPlan = firstPlan;
    this.totals = totals;
  }

  /** The report of a plan that is not run. */
  public static PlanReport estimated(CheckedPlan checked, TableLookup tables) {
    return new PlanReport(
        checked.plan(),
        tables,
        new IdentityHashMap<>(),
        Optional.of(checked),
        Optional.empty(),
        List.of());
  }

  /** The same, with what is known only from the planning of the statement. */
  public PlanReport plannedAs(CheckedPlan checked, TableLookup allTables) {
    CheckedPlan ran =
        totals.filter(Totals::gaveUpTransformations).flatMap(_ -> checked.plain()).orElse(checked);
    return new PlanReport(plan, allTables, actuals, Optional.of(ran), totals, stages);
  }

  /** The same, with the times of its job's stages. */
  public PlanReport with(List<StageTimes> times) {
    return new PlanReport(plan, tables, actuals, firstPlan, totals, times);
  }

  public long operators() {
    return plan.nodes().count();
  }

  public String text() {
    PlanExplanation explanation = explanation();
    String tree = totals.isEmpty() ? explanation.text() : explanation.text(this::figures);
    return tree.stripTrailing()
        + "\n"
        + totals.map(PlanReport::summary).orElse("")
        + PlanExplanation.describeTransformations(transformations());
  }

  public String json() {
    return json(explanation());
  }

  private String json(PlanExplanation explanation) {
    return new PlanJsonWriter(plan, explanation, actuals).write(transformations(), totals, stages);
  }

  /** For a place that the erasure of rows does not reach. */
  public String jsonWithoutValues() {
    return json(
        new PlanExplanation(
            plan, firstPlan.map(CheckedPlan::query), tables, PlanPrinter.withoutValues(plan)));
  }

  private PlanExplanation explanation() {
    return new PlanExplanation(plan, firstPlan.map(CheckedPlan::query), tables);
  }

  private List<String> transformations() {
    return firstPlan.map(CheckedPlan::transformations).orElse(List.of());
  }

  private String figures(PhysicalPlan node) {
    OperatorActuals actual = actuals.get(node);
    if (actual == null) {
      return "";
    }
    StringJoiner figures = new StringJoiner(", ");
    figures.add(
        "%,d rows (estimated %,d)".formatted(actual.output().rows(), node.estimate().rows()));
    if (actual.output().bytes() > 0) {
      figures.add("%,d bytes".formatted(actual.output().bytes()));
    }
    if (actual.tasks() > 0) {
      figures.add("%,.1f ms".formatted(actual.micros() / 1e3));
    }
    if (actual.tasks() > 1) {
      figures.add("skew %.1f over %,d tasks".formatted(actual.skew(), actual.tasks()));
    }
    if (actual.spilledBytes() > 0) {
      figures.add("spilled %,d bytes".formatted(actual.spilledBytes()));
    }
    return figures.toString();
  }

  private static String summary(Totals totals) {
    TaskCounters counters = totals.counters();
    return "Shuffled %,d bytes; the naive plan would shuffle at least %,d.\n"
            .formatted(counters.shuffledBytes(), totals.naiveBytes())
        + "Scanned %,d rows, sorted %,d and spilled %,d bytes.\n"
            .formatted(counters.scannedRows(), counters.sortedRows(), counters.spilledBytes());
  }
}
