package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.Event.Leeway;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.faults.history.Reply;
import io.stowage.bench.faults.history.Reply.Outcome;
import io.stowage.bench.faults.history.Span;
import io.stowage.bench.faults.history.Submission;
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
final class Outcomes {
  private static final int PROMISED_MACHINES = 2;

  private final History history;
  private final Verdict verdict;
  private final List<Event.Fault> faults;
  private final Leeway leeway;

  Outcomes(History history, Verdict verdict) {
    this.history = history;
    this.verdict = verdict;
    faults = history.all(Event.Fault.class);
    leeway =
        history.all(Event.Start.class).stream()
            .map(Event.Start::leeway)
            .findFirst()
            .orElse(Leeway.NONE);
  }

  void check() {
    Map<String, List<String>> states =
        history.all(Event.JobRow.class).stream()
            .filter(row -> !row.state().equals("refused"))
            .collect(
                Collectors.groupingBy(
                    Event.JobRow::key,
                    Collectors.mapping(Event.JobRow::state, Collectors.toList())));
    boolean jobsWereListed = !history.all(Event.End.class).isEmpty();
    for (Submission job : history.jobs()) {
      checkReplies(job);
      checkCause(job);
      if (jobsWereListed) {
        checkAgainstSystemJobs(job, states.getOrDefault(job.key(), List.of()));
      }
    }
    for (Event.Read read : history.all(Event.Read.class)) {
      requireClear(read.reply(), "a read of " + read.table());
      checkCause(read);
    }
    history.all(Event.Copies.class).forEach(this::checkCopies);
  }

  private void checkReplies(Submission job) {
    List<Reply> replies = job.sendings().stream().map(Event.Write::reply).toList();
    long finalAnswers =
        replies.stream()
            .map(Reply::outcome)
            .filter(outcome -> outcome == Outcome.CONFIRMED || outcome == Outcome.FAILED)
            .distinct()
            .count();
    verdict.require(
        Rule.ONE_OUTCOME,
        finalAnswers <= 1 && job.reply().outcome() != Outcome.UNKNOWN,
        "%s was told %s",
        job.key(),
        replies.stream().distinct().toList());
    replies.forEach(reply -> requireClear(reply, job.key()));
  }

  private void checkAgainstSystemJobs(Submission job, List<String> states) {
    verdict.require(
        Rule.ONE_OUTCOME,
        job.confirmed()
            ? states.equals(List.of("done"))
            : states.size() <= 1 && Set.of("failed", "cancelled").containsAll(states),
        "%s was told %s, and system.jobs has it as %s",
        job.key(),
        job.reply(),
        states);
  }

  private void checkCause(Submission job) {
    boolean excused =
        switch (leeway) {
          case NONE -> false;
          case REFUSALS -> job.reply().outcome() == Outcome.REFUSED;
          case DURING_FAULTS -> faultsDuring(job.span()).anyMatch(Event.Fault::mayFailJobs);
          case ALWAYS -> true;
        };
    verdict.require(
        Rule.HONEST_ERRORS,
        !job.denied() || excused,
        "%s had no cause to fail: %s",
        job.key(),
        job.reply());
  }

  /** A read may lose its worker in a fault, but not to a network that is only slow or lossy. */
  private void checkCause(Event.Read read) {
    List<Event.Fault> during = faultsDuring(read.span()).toList();
    if (!during.isEmpty() && during.stream().noneMatch(Event.Fault::mayFailJobs)) {
      verdict.require(
          Rule.HONEST_ERRORS,
          read.reply().outcome() != Outcome.FAILED || read.reply().noSuchTable(),
          "a read of %s had no cause to fail: %s",
          read.table(),
          read.reply());
    }
  }

  private void requireClear(Reply reply, String what) {
    verdict.require(
        Rule.HONEST_ERRORS, !reply.sqlState().equals("XX000"), "%s got %s", what, reply);
  }

  /**
   * Checks the number of replicas. The system counts only live machines, so one replica may be
   * missing for each worker that was down at the sample, or had a fault between the job's start and
   * the sample.
   */
  private void checkCopies(Event.Copies sample) {
    Span sinceStart = new Span(history.job(sample.key()).span().from(), sample.span().to());
    Set<String> absent = new TreeSet<>(sample.workersDown());
    faultsDuring(sinceStart).forEach(fault -> absent.addAll(fault.workers()));
    if (absent.size() < PROMISED_MACHINES) {
      verdict.require(
          Rule.TWO_MACHINES,
          sample.machines() + absent.size() >= PROMISED_MACHINES,
          "%s was confirmed on %d machines, with %s absent",
          sample.key(),
          sample.machines(),
          absent);
    }
  }

  private Stream<Event.Fault> faultsDuring(Span span) {
    return faults.stream().filter(fault -> fault.span().overlaps(span));
  }
}
