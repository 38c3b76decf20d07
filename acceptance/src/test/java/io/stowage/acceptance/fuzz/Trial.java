package io.stowage.acceptance.fuzz;

import io.stowage.acceptance.fuzz.check.ByteBound;
import io.stowage.acceptance.fuzz.check.Claims;
import io.stowage.acceptance.fuzz.check.Oracle;
import io.stowage.acceptance.fuzz.check.Records;
import io.stowage.acceptance.fuzz.generate.RandomJob;
import io.stowage.acceptance.fuzz.testbed.Conditions;
import io.stowage.acceptance.fuzz.testbed.Jobs;
import io.stowage.acceptance.fuzz.testbed.Outcome;
import io.stowage.acceptance.fuzz.testbed.Testbed;
import io.stowage.bench.reference.Rows;
import io.stowage.catalog.job.Change;
import io.stowage.coordinator.run.Product;
import io.stowage.model.notation.Notation;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.table.Manifest;
import io.stowage.optimizer.Planner;
import io.stowage.optimizer.Settings;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Runs one job under every planner, and checks each run's answer, its operators' claimed properties
 * and its shuffled bytes.
 */
record Trial(Testbed testbed, Adversity adversity, Tally tally, RandomJob job, Rows expected) {
  /** Returns the outcomes of all the runs, the naive plan's first. */
  List<Outcome> run() throws InterruptedException {
    Conditions conditions = adversity.conditions();
    Query query = new Jobs(testbed).bind(job.statement(), conditions);
    Settings aware = conditions.settings();
    Outcome naive = run(query, conditions, aware.with(Planner.NAIVE), Optional.empty());
    return List.of(
        naive,
        run(query, conditions, aware, Optional.of(naive)),
        run(query, conditions, aware.withBroadcast(false), Optional.of(naive)),
        run(query, conditions, aware.with(Planner.BLIND), Optional.empty()));
  }

  private Outcome run(Query query, Conditions common, Settings settings, Optional<Outcome> bound)
      throws InterruptedException {
    Jobs jobs = new Jobs(testbed);
    Conditions conditions = common.with(settings, adversity.crash());
    Supplier<String> progress = () -> "logical plan:\n" + Notation.tree(query);
    try {
      JobPlan plan = jobs.plan(query, conditions);
      progress = () -> "first plan:\n" + Notation.tree(plan);
      Claims claims = new Claims();
      Outcome outcome = jobs.run(plan, conditions, claims);
      progress = () -> "plan as executed:\n" + Notation.tree(outcome.run().plan());
      claims.verifyTasks();
      if (outcome.wasCalm()) {
        claims.verifyStages();
      }
      verifyAnswer(outcome);
      ByteBound.verify(outcome);
      bound.ifPresent(naive -> ByteBound.verify(outcome, naive));
      tally.count(outcome);
      return outcome;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "%s%nunder %s, %s, %s%n%s"
              .formatted(e, settings, conditions.limits(), conditions.crash(), progress.get()),
          e);
    }
  }

  private void verifyAnswer(Outcome outcome) {
    switch (outcome.run().product()) {
      case Product.Rows result ->
          Oracle.verify(expected, job.ordered(), result.fields(), outcome.rows());
      case Product.Files _ -> {
        Manifest written =
            testbed.after(
                job.target().orElseThrow(), new Change.Create(outcome.written().orElseThrow()));
        Oracle.verify(
            expected,
            job.ordered(),
            written.table().fields(),
            Records.verifiedRows(written, testbed));
      }
    }
  }
}
