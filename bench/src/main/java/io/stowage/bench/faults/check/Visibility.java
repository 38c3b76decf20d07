package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.Batch;
import io.stowage.bench.faults.history.Effect;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.faults.history.Submission;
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
record Visibility(History history, Verdict verdict) {
  private static final long NEVER = Long.MAX_VALUE;

  /** A write of tagged rows. */
  private record Tagged(Submission job, Batch batch, long establishedAt) {}

  void check() {
    history.all(Event.Export.class).forEach(this::checkExistence);
    history.all(Event.Tally.class).stream()
        .collect(Collectors.groupingBy(Event.Tally::table))
        .forEach(this::checkTallies);

    Map<String, Event.Read> lastReads = new TreeMap<>();
    history.all(Event.Read.class).forEach(read -> lastReads.put(read.table(), read));
    for (Event.Read read : lastReads.values()) {
      verdict.require(
          Rule.NOTHING_LOST,
          read.reply().ok() || read.reply().noSuchTable(),
          "%s could not be read in the end: %s",
          read.table(),
          read.reply());
    }
  }

  private void checkExistence(Event.Export read) {
    List<Submission> creates = jobs(read.table(), Effect.Create.class);
    if (read.reply().ok()) {
      verdict.require(
          Rule.NOTHING_UNCONFIRMED,
          creates.stream().anyMatch(job -> mayShow(job, read)),
          "%s exists, though its jobs were told %s",
          read.table(),
          creates.stream().map(Submission::reply).toList());
      verdict.require(
          Rule.NOTHING_LOST,
          jobs(read.table(), Effect.Drop.class).stream().noneMatch(job -> mustShow(job, read)),
          "%s is back after it was dropped",
          read.table());
    } else if (read.reply().noSuchTable()) {
      verdict.require(
          Rule.NOTHING_LOST,
          creates.stream().noneMatch(job -> mustShow(job, read))
              || jobs(read.table(), Effect.Drop.class).stream().anyMatch(job -> mayShow(job, read)),
          "%s was confirmed, and is gone",
          read.table());
    }
  }

  private void checkTallies(String table, List<Event.Tally> reads) {
    Map<Long, Long> firstSeen = new HashMap<>();
    for (Event.Tally read : reads) {
      read.batches().forEach(batch -> firstSeen.merge(batch.tag(), read.span().to(), Math::min));
    }
    Map<Long, Tagged> writes = new HashMap<>();
    for (Submission job : history.jobsOn(table)) {
      batchOf(job.effect())
          .ifPresent(
              batch -> {
                long confirmedAt = job.confirmed() ? job.span().to() : NEVER;
                long seenAt = firstSeen.getOrDefault(batch.tag(), NEVER);
                writes.put(batch.tag(), new Tagged(job, batch, Math.min(confirmedAt, seenAt)));
              });
    }
    for (Event.Tally read : reads) {
      if (read.reply().ok() || read.reply().noSuchTable()) {
        checkTally(read, writes);
      }
    }
  }

  private void checkTally(Event.Tally read, Map<Long, Tagged> writes) {
    Map<Long, Tagged> shown = new HashMap<>();
    for (Batch batch : read.batches()) {
      Tagged write = writes.get(batch.tag());
      verdict.require(
          Rule.WHOLE_AND_ONCE,
          write != null && write.batch().equals(batch) && shown.put(batch.tag(), write) == null,
          "%s showed %s at %d, where %s was written",
          read.table(),
          batch,
          read.span().to(),
          write == null ? "nothing" : write.batch());
      if (write != null) {
        shown.put(batch.tag(), write);
        verdict.require(
            Rule.NOTHING_UNCONFIRMED,
            mayShow(write.job(), read),
            "%s showed the rows of %s at %d, which was sent at %d and told %s",
            read.table(),
            write.job().key(),
            read.span().to(),
            write.job().span().from(),
            write.job().reply());
      }
    }
    List<Tagged> replacements =
        shown.values().stream()
            .filter(write -> write.job().effect() instanceof Effect.Replace)
            .toList();
    verdict.require(
        Rule.WHOLE_AND_ONCE,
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
        Rule.NOTHING_LOST,
        missing.isEmpty(),
        "%s lacked the rows of %s at %d",
        read.table(),
        missing,
        read.span().from());
  }

  private static Optional<Batch> batchOf(Effect effect) {
    return switch (effect) {
      case Effect.Append(Batch batch) -> Optional.of(batch);
      case Effect.Replace(Batch batch) -> Optional.of(batch);
      case Effect.Create _,
          Effect.NaiveTwin _,
          Effect.Unread _,
          Effect.Rearrange _,
          Effect.Drop _ ->
          Optional.empty();
    };
  }

  private static boolean mayShow(Submission job, Event.Read read) {
    return !job.denied() && job.span().from() <= read.span().to();
  }

  private static boolean mustShow(Submission job, Event.Read read) {
    return job.confirmed() && job.span().to() < read.span().from();
  }

  private List<Submission> jobs(String table, Class<? extends Effect> kind) {
    return history.jobsOn(table).stream().filter(job -> kind.isInstance(job.effect())).toList();
  }
}
