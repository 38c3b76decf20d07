package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultHistoryEvent.AllowedFailures;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.RecordedReply;
import io.stowage.bench.faults.history.RecordedReply.Outcome;
import io.stowage.bench.faults.history.SubmittedJobHistory;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.history.WriteEffect;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the replies to jobs: each job key has one outcome, the outcome agrees with {@code
 * system.jobs}, a failure has a cause, and success is reported only after two machines hold the
 * output.
 */
final class JobOutcomeChecker {
  private static final int PROMISED_MACHINES = 2;

  private final FaultTestHistory history;
  private final HistoryCheckResult result;
  private final List<FaultHistoryEvent.Fault> faults;
  private final AllowedFailures allowedFailures;

  JobOutcomeChecker(FaultTestHistory history, HistoryCheckResult result) {
    this.history = history;
    this.result = result;
    faults = history.all(FaultHistoryEvent.Fault.class);
    allowedFailures =
        history.all(FaultHistoryEvent.Start.class).stream()
            .map(FaultHistoryEvent.Start::leeway)
            .findFirst()
            .orElse(AllowedFailures.NONE);
  }

  void check() {
    Map<String, List<String>> states =
        history.all(FaultHistoryEvent.JobRow.class).stream()
            .filter(row -> !row.state().equals("refused"))
            .collect(
                Collectors.groupingBy(
                    FaultHistoryEvent.JobRow::key,
                    Collectors.mapping(FaultHistoryEvent.JobRow::state, Collectors.toList())));
    boolean jobsWereListed = !history.all(FaultHistoryEvent.End.class).isEmpty();
    for (SubmittedJobHistory job : history.jobs()) {
      checkReplies(job);
      checkCause(job);
      if (jobsWereListed) {
        checkAgainstSystemJobs(job, states.getOrDefault(job.key(), List.of()));
      }
    }
    for (FaultHistoryEvent.Read read : history.all(FaultHistoryEvent.Read.class)) {
      requireClear(read.reply(), "a read of " + read.table());
      checkCause(read);
    }
    history.all(FaultHistoryEvent.Copies.class).forEach(this::checkCopies);
  }

  private void checkReplies(SubmittedJobHistory job) {
    List<RecordedReply> replies =
        job.attempts().stream().map(FaultHistoryEvent.Write::reply).toList();
    long finalAnswers =
        replies.stream()
            .map(RecordedReply::outcome)
            .filter(outcome -> outcome == Outcome.CONFIRMED || outcome == Outcome.FAILED)
            .distinct()
            .count();
    result.require(
        CheckedGuarantee.ONE_OUTCOME,
        finalAnswers <= 1 && job.reply().outcome() != Outcome.UNKNOWN,
        "%s was told %s",
        job.key(),
        replies.stream().distinct().toList());
    // A release that the run upgrades from kept no row counts of transactions.
    boolean isOfEarlierRelease =
        faults.stream()
            .anyMatch(
                fault -> fault.kind().contains("upgrade") && job.span().from() < fault.span().to());
    result.require(
        CheckedGuarantee.ONE_OUTCOME,
        isOfEarlierRelease || replies.stream().filter(RecordedReply::ok).distinct().count() <= 1,
        "a repeat of %s had other row counts: %s",
        job.key(),
        replies.stream().distinct().toList());
    replies.forEach(reply -> requireClear(reply, job.key()));
  }

  private void checkAgainstSystemJobs(SubmittedJobHistory job, List<String> states) {
    result.require(
        CheckedGuarantee.ONE_OUTCOME,
        job.confirmed()
            ? states.equals(List.of("done"))
            : states.size() <= 1 && Set.of("failed", "cancelled").containsAll(states),
        "%s was told %s, and system.jobs has it as %s",
        job.key(),
        job.reply(),
        states);
  }

  private void checkCause(SubmittedJobHistory job) {
    boolean excused =
        switch (allowedFailures) {
          case NONE -> false;
          case REFUSALS -> job.reply().outcome() == Outcome.REFUSED;
          case DURING_FAULTS ->
              faultsDuring(job.span()).anyMatch(FaultHistoryEvent.Fault::mayFailJobs);
          case ALWAYS -> true;
        };
    boolean lostToDrop =
        job.effect().equals(new WriteEffect.Maintain(true)) && job.reply().noSuchTable();
    result.require(
        CheckedGuarantee.HONEST_ERRORS,
        !job.denied() || excused || lostToDrop,
        "%s had no cause to fail: %s",
        job.key(),
        job.reply());
  }

  /** A read may lose its worker in a fault, but not to a network that is only slow or lossy. */
  private void checkCause(FaultHistoryEvent.Read read) {
    List<FaultHistoryEvent.Fault> during = faultsDuring(read.span()).toList();
    if (!during.isEmpty() && during.stream().noneMatch(FaultHistoryEvent.Fault::mayFailJobs)) {
      result.require(
          CheckedGuarantee.HONEST_ERRORS,
          read.reply().outcome() != Outcome.FAILED || read.reply().noSuchTable(),
          "a read of %s had no cause to fail: %s",
          read.table(),
          read.reply());
    }
  }

  private void requireClear(RecordedReply reply, String what) {
    result.require(
        CheckedGuarantee.HONEST_ERRORS,
        !reply.sqlState().equals("XX000"),
        "%s got %s",
        what,
        reply);
  }

  /**
   * Checks the number of replicas. The system counts only live machines, so one replica may be
   * missing for each worker that was down at the sample, or had a fault between the job's start and
   * the sample.
   */
  private void checkCopies(FaultHistoryEvent.Copies sample) {
    TimeSpan sinceStart = new TimeSpan(history.job(sample.key()).span().from(), sample.span().to());
    Set<String> absent = new TreeSet<>(sample.workersDown());
    faultsDuring(sinceStart).forEach(fault -> absent.addAll(fault.workers()));
    if (absent.size() < PROMISED_MACHINES) {
      result.require(
          CheckedGuarantee.TWO_MACHINES,
          sample.machines() + absent.size() >= PROMISED_MACHINES,
          "%s was confirmed on %d machines, with %s absent",
          sample.key(),
          sample.machines(),
          absent);
    }
  }

  private Stream<FaultHistoryEvent.Fault> faultsDuring(TimeSpan span) {
    return faults.stream().filter(fault -> fault.span().overlaps(span));
  }
}
