package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.SubmittedJobHistory;
import io.stowage.bench.faults.history.TaggedWriteSummary;
import io.stowage.bench.faults.history.WriteEffect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks that each read saw the writes that it had to, and none that it must not. A write is
 * <i>established</i> once it has been confirmed or any read has shown it.
 */
record ReadVisibilityChecker(FaultTestHistory history, HistoryCheckResult verdict) {
  private static final long NEVER = Long.MAX_VALUE;

  /** A write of tagged rows. */
  private record TaggedWrite(
      SubmittedJobHistory job, TaggedWriteSummary batch, long establishedAt) {}

  void check() {
    history.all(FaultHistoryEvent.Export.class).forEach(this::checkExistence);
    history.all(FaultHistoryEvent.Tally.class).stream()
        .collect(Collectors.groupingBy(FaultHistoryEvent.Tally::table))
        .forEach(this::checkTallies);

    Map<String, FaultHistoryEvent.Read> lastReads = new TreeMap<>();
    history.all(FaultHistoryEvent.Read.class).forEach(read -> lastReads.put(read.table(), read));
    for (FaultHistoryEvent.Read read : lastReads.values()) {
      verdict.require(
          CheckedGuarantee.NOTHING_LOST,
          read.reply().ok() || read.reply().noSuchTable(),
          "%s could not be read in the end: %s",
          read.table(),
          read.reply());
    }
  }

  private void checkExistence(FaultHistoryEvent.Export read) {
    List<SubmittedJobHistory> creates = jobs(read.table(), WriteEffect.Create.class);
    if (read.reply().ok()) {
      verdict.require(
          CheckedGuarantee.NOTHING_UNCONFIRMED,
          creates.stream().anyMatch(job -> mayShow(job, read)),
          "%s exists, though its jobs were told %s",
          read.table(),
          creates.stream().map(SubmittedJobHistory::reply).toList());
      verdict.require(
          CheckedGuarantee.NOTHING_LOST,
          jobs(read.table(), WriteEffect.Drop.class).stream().noneMatch(job -> mustShow(job, read)),
          "%s is back after it was dropped",
          read.table());
    } else if (read.reply().noSuchTable()) {
      verdict.require(
          CheckedGuarantee.NOTHING_LOST,
          creates.stream().noneMatch(job -> mustShow(job, read))
              || jobs(read.table(), WriteEffect.Drop.class).stream()
                  .anyMatch(job -> mayShow(job, read)),
          "%s was confirmed, and is gone",
          read.table());
    }
  }

  private void checkTallies(String table, List<FaultHistoryEvent.Tally> reads) {
    Map<Long, Long> firstSeen = new HashMap<>();
    for (FaultHistoryEvent.Tally read : reads) {
      read.batches().forEach(batch -> firstSeen.merge(batch.tag(), read.span().to(), Math::min));
    }
    Map<Long, TaggedWrite> writes = new HashMap<>();
    for (SubmittedJobHistory job : history.jobsOn(table)) {
      batchOf(job.effect())
          .ifPresent(
              batch -> {
                long confirmedAt = job.confirmed() ? job.span().to() : NEVER;
                long seenAt = firstSeen.getOrDefault(batch.tag(), NEVER);
                writes.put(batch.tag(), new TaggedWrite(job, batch, Math.min(confirmedAt, seenAt)));
              });
    }
    for (FaultHistoryEvent.Tally read : reads) {
      if (read.reply().ok() || read.reply().noSuchTable()) {
        checkTally(read, writes);
      }
    }
  }

  private void checkTally(FaultHistoryEvent.Tally read, Map<Long, TaggedWrite> writes) {
    Map<Long, TaggedWrite> shown = new HashMap<>();
    for (TaggedWriteSummary batch : read.batches()) {
      TaggedWrite write = writes.get(batch.tag());
      verdict.require(
          CheckedGuarantee.WHOLE_AND_ONCE,
          write != null && write.batch().equals(batch) && shown.put(batch.tag(), write) == null,
          "%s showed %s at %d, where %s was written",
          read.table(),
          batch,
          read.span().to(),
          write == null ? "nothing" : write.batch());
      if (write != null) {
        shown.put(batch.tag(), write);
        verdict.require(
            CheckedGuarantee.NOTHING_UNCONFIRMED,
            mayShow(write.job(), read),
            "%s showed the rows of %s at %d, which was sent at %d and told %s",
            read.table(),
            write.job().key(),
            read.span().to(),
            write.job().span().from(),
            write.job().reply());
      }
    }
    List<TaggedWrite> replacements =
        shown.values().stream()
            .filter(write -> write.job().effect() instanceof WriteEffect.Replace)
            .toList();
    verdict.require(
        CheckedGuarantee.WHOLE_AND_ONCE,
        replacements.size() <= 1,
        "%s showed several versions at once: %s",
        read.table(),
        read.batches());

    // A write that is not shown must have been replaced, by one that did not come before it.
    List<String> missing =
        writes.values().stream()
            .filter(write -> write.establishedAt() < read.span().from())
            .filter(write -> !shown.containsKey(write.batch().tag()))
            .filter(
                write ->
                    replacements.stream()
                        .allMatch(other -> other.establishedAt() < write.job().span().from()))
            .map(write -> write.job().key())
            .toList();
    verdict.require(
        CheckedGuarantee.NOTHING_LOST,
        missing.isEmpty(),
        "%s lacked the rows of %s at %d",
        read.table(),
        missing,
        read.span().from());
  }

  private static Optional<TaggedWriteSummary> batchOf(WriteEffect effect) {
    return switch (effect) {
      case WriteEffect.Append(TaggedWriteSummary batch) -> Optional.of(batch);
      case WriteEffect.Replace(TaggedWriteSummary batch) -> Optional.of(batch);
      case WriteEffect.Create _,
          WriteEffect.NaiveTwin _,
          WriteEffect.Unread _,
          WriteEffect.Rearrange _,
          WriteEffect.Maintain _,
          WriteEffect.Drop _ ->
          Optional.empty();
    };
  }

  private static boolean mayShow(SubmittedJobHistory job, FaultHistoryEvent.Read read) {
    return !job.denied() && job.span().from() <= read.span().to();
  }

  private static boolean mustShow(SubmittedJobHistory job, FaultHistoryEvent.Read read) {
    return job.confirmed() && job.span().to() < read.span().from();
  }

  private List<SubmittedJobHistory> jobs(String table, Class<? extends WriteEffect> kind) {
    return history.jobsOn(table).stream().filter(job -> kind.isInstance(job.effect())).toList();
  }
}
