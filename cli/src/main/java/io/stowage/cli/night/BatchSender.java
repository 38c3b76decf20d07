package io.stowage.cli.night;

import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.StepLabel;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.sql.statement.StatementParser;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Takes one batch of a plan to its end: as a job under a key, or on a branch. Any thread may use
 * it.
 */
record BatchSender(NightPlan plan, RetryingJobSubmitter cluster, StepClocks clocks) {
  private static final Set<String> RACES =
      Set.of(SqlState.RERUN_OVERTAKEN.code(), SqlState.SERIALIZATION_FAILURE.code());

  /** By the names that the driver gives them. */
  private static final Map<String, String> JSON_TYPES = Map.of("json", "json", "_json", "json[]");

  BatchSender(NightPlan plan, RetryingJobSubmitter cluster) {
    this(plan, cluster, new StepClocks(plan.steps(), plan.decisions()));
  }

  Map<NightMember, JobGraphRunner.Result> send(NightPlan.Batch batch) {
    Map<NightMember, JobGraphRunner.Result> results = new LinkedHashMap<>();
    batch
        .members()
        .forEach(step -> results.put(step, plan.refusalOf(step).orElse(JobGraphRunner.KEPT)));
    List<NightMember> running = batch.members().stream().filter(plan.decisions()::runs).toList();
    if (batch.needsBranch()) {
      replay(batch, running, results);
    } else if (!running.isEmpty()) {
      results.put(running.getFirst(), submit(running.getFirst()));
    }
    return results;
  }

  private JobGraphRunner.Result submit(NightMember step) {
    long start = System.nanoTime();
    Night night = plan.steps().series().own();
    String key =
        step.ownKey()
            .orElse("%s/%d.%d/%d".formatted(night.name(), night.id(), night.run(), step.id.step()));
    try {
      noteInputs(step);
      return done(cluster.submit(inItsMoment(step), key, receiptOf(step)), start);
    } catch (SQLException e) {
      return failure(
          e,
          SqlErrorClassifier.leavesOutcomeUnknown(e)
              ? JobGraphRunner.JobEndState.UNKNOWN
              : SqlState.RERUN_OVERTAKEN.code().equals(e.getSQLState())
                  ? JobGraphRunner.JobEndState.OVERTAKEN
                  : JobGraphRunner.JobEndState.FAILED);
    } catch (IOException | StowageException e) {
      return new JobGraphRunner.Result(
          JobGraphRunner.JobEndState.FAILED, String.valueOf(e.getMessage()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return new JobGraphRunner.Result(JobGraphRunner.JobEndState.UNKNOWN, "interrupted");
    }
  }

  /**
   * A branch needs no key. If its COMMIT goes unanswered, the next plan reads the outcome in the
   * record.
   */
  private void replay(
      NightPlan.Batch batch,
      List<NightMember> running,
      Map<NightMember, JobGraphRunner.Result> results) {
    NightMember current = running.getFirst();
    JobGraphRunner.Result failure;
    try (RetryingJobSubmitter.Branch branch = cluster.openBranch()) {
      for (NightMember step : running) {
        current = step;
        long start = System.nanoTime();
        noteInputs(step);
        ScriptJob job = inItsMoment(step);
        branch.prepare(
            job.settings(), receiptFor(StepId.NOBODY, List.of(ReceiptRequest.ANY_STATE)));
        call(branch, batch.before().get(step));
        long rows = branch.run(job, receiptOf(step));
        // A branch has no key by which to look a count up.
        boolean isCounted = step.job().statements().stream().noneMatch(StatementEffect::hasNoCount);
        results.put(step, isCounted ? done(rows, start) : done("replaced", start));
      }
      branch.prepare(
          current.job().settings(), receiptFor(StepId.NOBODY, List.of(ReceiptRequest.ANY_STATE)));
      call(branch, batch.last());
      refit(branch);
      branch.commit();
      return;
    } catch (SQLException e) {
      failure =
          failure(
              e,
              SqlErrorClassifier.isWorthRetrying(e) || RACES.contains(e.getSQLState())
                  ? JobGraphRunner.JobEndState.OVERTAKEN
                  : JobGraphRunner.JobEndState.FAILED);
    } catch (IOException | StowageException e) {
      failure =
          new JobGraphRunner.Result(
              JobGraphRunner.JobEndState.FAILED, String.valueOf(e.getMessage()));
    }
    var undone =
        new JobGraphRunner.Result(
            JobGraphRunner.JobEndState.SKIPPED,
            "it is published together with %s, which has failed".formatted(plan.titleOf(current)));
    for (NightMember step : running) {
      results.put(
          step,
          step.equals(current) || failure.ending() == JobGraphRunner.JobEndState.OVERTAKEN
              ? failure
              : undone);
    }
  }

  private void call(RetryingJobSubmitter.Branch branch, List<NightCall> calls) throws SQLException {
    for (NightCall call : calls) {
      NightReply reply = branch.call(call);
      while (call instanceof NightCall.Carry(String name, List<Long> writes, boolean movesRows)
          && !reply.equals(NightReply.DONE)) {
        if (reply instanceof NightReply.CarryRefused(long write)) {
          throw refusal(name, write);
        }
        var rows = (NightReply.RowsToCarry) reply;
        try {
          branch.execute(insertionOf(rows, qualified(name), branch.typesOf(qualified(name))));
        } catch (SQLException e) {
          // The mend has written a row with the same key, or has given the table a CHECK.
          throw String.valueOf(e.getSQLState()).startsWith("23") ? refusal(name, rows.write()) : e;
        }
        reply =
            branch.call(
                new NightCall.Carry(
                    name,
                    writes.subList(writes.indexOf(rows.write()) + 1, writes.size()),
                    movesRows));
      }
    }
  }

  /** Moves the rows of the tables that were put back into the layouts that they have by now. */
  private static void refit(RetryingJobSubmitter.Branch branch) throws SQLException {
    String saved = "pg_temp." + SqlIdentifiers.quote("rows of a mend");
    for (String table : ((NightReply.Misfits) branch.call(new NightCall.FindMisfits())).tables()) {
      branch.execute("CREATE TABLE %s AS TABLE %s".formatted(saved, qualified(table)));
      var _ = branch.call(new NightCall.Refit(table));
      branch.execute("INSERT INTO %s TABLE %s".formatted(qualified(table), saved));
      branch.execute("DROP TABLE " + saved);
    }
  }

  /** JSON has no equality, so it is compared as its text. */
  private static String insertionOf(
      NightReply.RowsToCarry rows, String table, Map<String, String> types) {
    List<String> compared = new ArrayList<>();
    List<String> inserted = new ArrayList<>();
    types.forEach(
        (name, type) -> {
          String column = SqlIdentifiers.quote(name);
          String json = JSON_TYPES.get(type);
          compared.add(json == null ? column : column + "::text AS " + column);
          inserted.add(json == null ? column : column + "::" + json);
        });
    String version =
        "SELECT %s FROM %s FOR VERSION AS OF ".formatted(String.join(", ", compared), table);
    return "INSERT INTO %s SELECT %s FROM (%s%d EXCEPT ALL %s%d) added"
        .formatted(
            table, String.join(", ", inserted), version, rows.after(), version, rows.before());
  }

  private static String qualified(String table) {
    return SqlIdentifiers.quote(ObjectNames.schemaOf(table))
        + "."
        + SqlIdentifiers.quote(ObjectNames.localName(table));
  }

  private SQLException refusal(String name, long write) {
    plan.decisions().refusals.add(new MendDecisions.Position(name, write));
    return new SQLException(
        "a later write to %s cannot be kept".formatted(name), SqlState.RERUN_OVERTAKEN.code());
  }

  /** The job, with the setting that gives it a recorded clock. */
  private ScriptJob inItsMoment(NightMember step) {
    ScriptJob job = plan.sendingOf(step);
    return clocks
        .sourceFor(step)
        .map(id -> "SET %s = '%d/%d'".formatted(StepMoment.REPEAT_SETTING, id.night(), id.step()))
        .map(setting -> job.under(StatementParser.parseOne(setting)))
        .orElse(job);
  }

  private void noteInputs(NightMember step) {
    NightStep.StepInputs inputs = plan.outside().inputsNow(step);
    if (!inputs.equals(NightStep.StepInputs.NONE) || step.own.isEmpty()) {
      var _ = cluster.call(new NightCall.PutInputs(runId(), step.id, inputs));
    }
  }

  private ReceiptRequest receiptOf(NightMember step) {
    return receiptFor(step.id, plan.outside().discardableBy(step));
  }

  private ReceiptRequest receiptFor(StepId step, List<String> discardable) {
    return new ReceiptRequest(
        discardable, new StepLabel(runId(), step).toString(), plan.steps().series().own().name());
  }

  private NightCall.RunId runId() {
    Night night = plan.steps().series().own();
    return new NightCall.RunId(night.id(), night.run());
  }

  private static JobGraphRunner.Result done(long rows, long start) {
    return done(String.format(Locale.ROOT, "%,d rows", rows), start);
  }

  private static JobGraphRunner.Result done(String outcome, long start) {
    return new JobGraphRunner.Result(
        JobGraphRunner.JobEndState.DONE,
        String.format(Locale.ROOT, "%s, %.2f s", outcome, (System.nanoTime() - start) / 1e9));
  }

  private static JobGraphRunner.Result failure(
      SQLException error, JobGraphRunner.JobEndState ending) {
    return new JobGraphRunner.Result(ending, SqlErrorClassifier.describe(error));
  }
}
