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
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.table.TableManifest;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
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
    List<FuzzJobOutcome> outcomes =
        List.of(
            naive,
            run(query, conditions, aware, Optional.of(naive)),
            run(query, conditions, aware.withBroadcast(false), Optional.of(naive)),
            run(query, conditions, aware.with(PlannerMode.BLIND), Optional.empty()));
    runTransformed(
        query, conditions.with(aware.with(TransformationMode.ALWAYS), Optional.empty()), naive);
    return outcomes;
  }

  /**
   * Transformations seldom pay on such small tables, so a job that allows any is run with them
   * forced. It is also held to the bound of its plain plan, which most of them would break.
   */
  private void runTransformed(
      LogicalQuery query, JobRunConditions conditions, FuzzJobOutcome plainNaive)
      throws InterruptedException {
    CheckedPlan forced = new TestbedJobRunner(testbed).checkedPlan(query, conditions);
    List<String> rules = forced.transformations();
    if (!rules.isEmpty()
        || forced.plan().nodes().anyMatch(node -> node.operator() instanceof SpreadWindow)) {
      OptimizerSettings naive = conditions.settings().with(PlannerMode.NAIVE);
      FuzzJobOutcome bound = run(query, conditions.with(naive, Optional.empty()), Optional.empty());
      run(query, conditions, Optional.of(bound));
      coverage.countTransformations(rules);
      JobPlan plain =
          new TestbedJobRunner(testbed)
              .plan(
                  query,
                  conditions.with(
                      conditions.settings().with(TransformationMode.OFF), Optional.empty()));
      run(query, conditions, Optional.of(plainNaive), Optional.of(plain));
    }
  }

  private FuzzJobOutcome run(
      LogicalQuery query,
      JobRunConditions common,
      OptimizerSettings settings,
      Optional<FuzzJobOutcome> bound)
      throws InterruptedException {
    return run(query, common.with(settings, adversity.crash()), bound);
  }

  private FuzzJobOutcome run(
      LogicalQuery query, JobRunConditions conditions, Optional<FuzzJobOutcome> bound)
      throws InterruptedException {
    return run(query, conditions, bound, Optional.empty());
  }

  private FuzzJobOutcome run(
      LogicalQuery query,
      JobRunConditions conditions,
      Optional<FuzzJobOutcome> bound,
      Optional<JobPlan> forcedPlain)
      throws InterruptedException {
    TestbedJobRunner jobs = new TestbedJobRunner(testbed);
    Supplier<String> progress = () -> "logical plan:\n" + PlanPrinter.tree(query);
    try {
      CheckedPlan checked = jobs.checkedPlan(query, conditions);
      JobPlan plan = checked.plan();
      Optional<JobPlan> plain = forcedPlain.or(() -> checked.plain().map(CheckedPlan::plan));
      progress = () -> "first plan:\n" + PlanPrinter.tree(plan);
      DeliveredPropertyVerifier properties = new DeliveredPropertyVerifier();
      FuzzJobOutcome outcome = jobs.run(plan, plain, conditions, properties);
      progress = () -> "plan as executed:\n" + PlanPrinter.tree(outcome.run().plan());
      properties.verifyTasks();
      if (outcome.ranWithoutFaults()) {
        properties.verifyStages(outcome.run().bytesGivenUp().isPresent());
      }
      verifyAnswer(outcome);
      ByteBoundVerifier.verify(outcome);
      bound.ifPresent(naive -> ByteBoundVerifier.verify(outcome, naive));
      coverage.count(outcome);
      return outcome;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "%s%nunder %s, %s, %s%n%s"
              .formatted(
                  e,
                  conditions.settings(),
                  conditions.limits(),
                  conditions.crash(),
                  progress.get()),
          e);
    }
  }

  private void verifyAnswer(FuzzJobOutcome outcome) {
    switch (outcome.run().output()) {
      case ExecutedPlanOutput.Rows result ->
          DuckDbTestOracle.verify(expected, job.ordered(), result.fields(), outcome.rows());
      case ExecutedPlanOutput.ExternalFiles _ -> throw new AssertionError("no sink was given");
      case ExecutedPlanOutput.Files _ -> {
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
