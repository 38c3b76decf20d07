package io.stowage.acceptance.fuzz;

import io.stowage.acceptance.fuzz.check.ByteBoundVerifier;
import io.stowage.acceptance.fuzz.check.DeliveredPropertyVerifier;
import io.stowage.acceptance.fuzz.check.DuckDbTestOracle;
import io.stowage.acceptance.fuzz.check.TableManifestVerifier;
import io.stowage.acceptance.fuzz.generate.RandomJob;
import io.stowage.acceptance.fuzz.testbed.FuzzClusterTestbed;
import io.stowage.acceptance.fuzz.testbed.FuzzJobOutcome;
import io.stowage.acceptance.fuzz.testbed.JobRunConditions;
import io.stowage.acceptance.fuzz.testbed.TestbedJobRunner;
import io.stowage.bench.reference.JdbcResultRows;
import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.PlanOutput;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.TableManifest;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Runs one job under every planner, and checks each run's answer, its operators' claimed properties
 * and its shuffled bytes.
 */
record DifferentialJobCheck(
    FuzzClusterTestbed testbed,
    AdverseConditionsGenerator adversity,
    FuzzCoverageCounts coverage,
    RandomJob job,
    JdbcResultRows expected) {
  /** Returns the outcomes of all the runs, the naive plan's first. */
  List<FuzzJobOutcome> run() throws InterruptedException {
    JobRunConditions conditions = adversity.conditions();
    LogicalQuery query = new TestbedJobRunner(testbed).bind(job.statement(), conditions);
    OptimizerSettings aware = conditions.settings();
    FuzzJobOutcome naive = run(query, conditions, aware.with(PlannerMode.NAIVE), Optional.empty());
    return List.of(
        naive,
        run(query, conditions, aware, Optional.of(naive)),
        run(query, conditions, aware.withBroadcast(false), Optional.of(naive)),
        run(query, conditions, aware.with(PlannerMode.BLIND), Optional.empty()));
  }

  private FuzzJobOutcome run(
      LogicalQuery query,
      JobRunConditions common,
      OptimizerSettings settings,
      Optional<FuzzJobOutcome> bound)
      throws InterruptedException {
    TestbedJobRunner jobs = new TestbedJobRunner(testbed);
    JobRunConditions conditions = common.with(settings, adversity.crash());
    Supplier<String> progress = () -> "logical plan:\n" + PlanPrinter.tree(query);
    try {
      JobPlan plan = jobs.plan(query, conditions);
      progress = () -> "first plan:\n" + PlanPrinter.tree(plan);
      DeliveredPropertyVerifier properties = new DeliveredPropertyVerifier();
      FuzzJobOutcome outcome = jobs.run(plan, conditions, properties);
      progress = () -> "plan as executed:\n" + PlanPrinter.tree(outcome.run().plan());
      properties.verifyTasks();
      if (outcome.ranWithoutFaults()) {
        properties.verifyStages();
      }
      verifyAnswer(outcome);
      ByteBoundVerifier.verify(outcome);
      bound.ifPresent(naive -> ByteBoundVerifier.verify(outcome, naive));
      coverage.count(outcome);
      return outcome;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "%s%nunder %s, %s, %s%n%s"
              .formatted(e, settings, conditions.limits(), conditions.crash(), progress.get()),
          e);
    }
  }

  private void verifyAnswer(FuzzJobOutcome outcome) {
    switch (outcome.run().output()) {
      case PlanOutput.Rows result ->
          DuckDbTestOracle.verify(expected, job.ordered(), result.fields(), outcome.rows());
      case PlanOutput.Files _ -> {
        TableManifest written =
            testbed.after(
                job.target().orElseThrow(),
                new TableChange.Create(outcome.written().orElseThrow()));
        DuckDbTestOracle.verify(
            expected,
            job.ordered(),
            written.table().fields(),
            TableManifestVerifier.verifiedRows(written, testbed));
      }
    }
  }
}
