package io.stowage.cli.night;

import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.night.JobGraphRunner.JobEndState;
import io.stowage.cli.night.JobGraphRunner.Result;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.cli.night.NightPlan.PlannedNightJob;
import io.stowage.model.error.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;

/** Takes one job of a plan to its end. Any thread may use it. */
record NightJobSender(
    NightPlan plan, RetryingJobSubmitter submitter, NightGraphNotes notes, OwnStates states) {
  private static final Result KEPT = new Result(JobEndState.DONE_EARLIER, "in an earlier run");

  Result send(int position) {
    PlannedNightJob planned = plan.jobs().get(position);
    ScriptJob job = planned.sending();
    Optional<EarlierJob> expired = planned.earlier().filter(EarlierJob::keyMayHaveExpired);
    if (planned.action() == NightPlan.JobAction.STALE) {
      return new Result(JobEndState.STALE, planned.reason());
    }
    // Only the cluster can tell whether a key that the file gives stands for these words.
    if (!planned.runs() && (job.key().isEmpty() || (expired.isPresent() && planned.isRecorded()))) {
      return KEPT;
    }
    if (job.key().isEmpty() && expired.filter(EarlierJob::isInDoubt).isPresent()) {
      return new Result(
          JobEndState.UNKNOWN, "the output of job %d may exist".formatted(expired.get().id()));
    }
    boolean isTransaction = job.statements().size() > 1;
    if (isTransaction) {
      notes.noteStart(position);
    }
    long start = System.nanoTime();
    Result result = submit(planned, start);
    if (isTransaction || !job.isWrite() || !result.ending().isDone()) {
      notes.noteEnd(
          position,
          result.ending().word(),
          Duration.ofNanos(System.nanoTime() - start).toMillis(),
          result.detail());
    }
    return !planned.runs() && result.ending().isDone() && expired.isEmpty() ? KEPT : result;
  }

  private Result submit(PlannedNightJob planned, long start) {
    ScriptJob job = planned.sending();
    String key = planned.key();
    try {
      for (KeptColumns kept : planned.keptColumns()) {
        if (!submitter.stillHas(kept)) {
          return new Result(
              JobEndState.STALE,
              "%s has other columns now, but %s".formatted(kept.template(), kept.staleness()));
        }
      }
      var label =
          new SendingLabel(
              job.fileDigest(),
              planned.context(),
              submitter.fingerprintOf(job, planned.watchedInputs()).text(),
              ExternalInputs.digestOf(key),
              notes.firstRun(),
              job.subpartitionDigests(),
              AttributeRule.digestsOf(job),
              planned.withdrawnExports());
      var receipt =
          new ReceiptRequest(
              states.discardableBy(planned.guard()),
              planned.unseen(),
              label.toString(),
              plan.name());
      long rows = submitter.submit(job, key, receipt);
      if (job.leavesKeyFree() && job.key().isEmpty()) {
        var _ = submitter.note(key, "a job of this night has only read", Optional.of(receipt));
      }
      followOutput(planned);
      Optional<String> change =
          planned.mustBeCurrent() ? changeSinceBegun(key, label) : Optional.empty();
      if (change.isPresent()) {
        return new Result(
            JobEndState.STALE,
            "an earlier run began it, and %s since; run the night again".formatted(change.get()));
      }
      return new Result(
          JobEndState.DONE,
          String.format(Locale.ROOT, "%,d rows, %.2f s", rows, (System.nanoTime() - start) / 1e9));
    } catch (SQLException e) {
      JobEndState definite =
          SqlState.RERUN_OVERTAKEN.code().equals(e.getSQLState())
              ? JobEndState.STALE
              : JobEndState.FAILED;
      return new Result(
          SqlErrorClassifier.leavesOutcomeUnknown(e) ? JobEndState.UNKNOWN : definite,
          SqlErrorClassifier.describe(e));
    } catch (IOException e) {
      return new Result(JobEndState.FAILED, e.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return new Result(JobEndState.UNKNOWN, "interrupted");
    }
  }

  private Optional<String> changeSinceBegun(String key, SendingLabel label) {
    try {
      return submitter.changeSinceBegun(key, label);
    } catch (SQLException _) {
      return Optional.of("its inputs may have changed");
    }
  }

  private void followOutput(PlannedNightJob planned) {
    try {
      if (states.follows(planned.guard())) {
        states.add(planned.guard(), submitter.writesUnder(planned.key()));
      }
    } catch (SQLException _) {
      // The job is done all the same. One that would discard its output ends as stale.
    }
  }
}
