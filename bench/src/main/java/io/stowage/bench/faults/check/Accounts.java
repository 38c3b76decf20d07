package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.Effect;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.faults.history.Span;
import io.stowage.bench.faults.history.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks the limits on shuffled bytes, planning time and disk use. It also checks that the test
 * itself was valid: every fault took effect, and the run reached its end.
 */
record Accounts(History history, Verdict verdict) {
  private static final long PLANNING_LIMIT_MS = 3_000;

  void check() {
    Map<String, Event.JobRow> done = new HashMap<>();
    NavigableMap<Long, Span> sentAround = new TreeMap<>();
    for (Event.JobRow row : history.all(Event.JobRow.class)) {
      if (!row.key().isEmpty()) {
        sentAround.put(row.id(), history.job(row.key()).span());
      }
    }
    for (Event.JobRow row : history.all(Event.JobRow.class)) {
      checkJob(row, row.planningMs() < PLANNING_LIMIT_MS ? 0 : pausedMs(row, sentAround));
      if (row.state().equals("done")) {
        done.put(row.key(), row);
      }
    }
    for (Submission job : history.jobs()) {
      if (job.effect() instanceof Effect.NaiveTwin(String ofKey)) {
        Event.JobRow aware = done.get(ofKey);
        Event.JobRow naive = done.get(job.key());
        if (aware != null && naive != null) {
          checkTwins(aware, naive);
        }
      }
    }
    List<Event.Fallback> fallbacks = history.all(Event.Fallback.class);
    verdict.require(Rule.NO_FALLBACK, fallbacks.isEmpty(), "these jobs fell back: %s", fallbacks);
    for (Event.DiskUse use : history.all(Event.DiskUse.class)) {
      verdict.require(
          Rule.NO_GARBAGE,
          use.usedBytes() <= use.liveBytes(),
          "the workers hold %d bytes, where the live tables take %d",
          use.usedBytes(),
          use.liveBytes());
    }
    checkRun();
  }

  /**
   * How much of a job's planning time a pause of its coordinator can explain: the longest pause
   * that may have fallen into its planning. The wall clock counts all of a pause or none of it. Job
   * ids rise, so a job without a key is placed in time by the jobs next to it.
   */
  private long pausedMs(Event.JobRow row, NavigableMap<Long, Span> sentAround) {
    Map.Entry<Long, Span> before = sentAround.floorEntry(row.id());
    Map.Entry<Long, Span> after = sentAround.ceilingEntry(row.id());
    if (before == null || after == null) {
      return 0;
    }
    Span life =
        row.key().isEmpty()
            ? new Span(before.getValue().from() - row.planningMs(), after.getValue().to())
            : before.getValue();
    return history.all(Event.Pause.class).stream()
        .filter(pause -> pause.node().equals(row.coordinator()))
        .map(Event.Pause::span)
        .filter(life::overlaps)
        .mapToLong(Span::millis)
        .filter(millis -> millis <= row.planningMs())
        .max()
        .orElse(0);
  }

  private void checkJob(Event.JobRow row, long pausedMs) {
    verdict.require(
        Rule.QUICK_PLANNING,
        row.planningMs() - pausedMs < PLANNING_LIMIT_MS,
        "job %d %s was planned for %d ms",
        row.id(),
        row.key(),
        row.planningMs());
    verdict.require(
        Rule.BYTE_BOUND,
        !row.state().equals("done") || row.shuffledBytes() <= row.naiveBytes(),
        "job %d %s shuffled %d bytes, over its own bound of %d",
        row.id(),
        row.key(),
        row.shuffledBytes(),
        row.naiveBytes());
  }

  /**
   * Compares a job with its run under the naive planner, which also verifies the bound that the job
   * reported for itself.
   */
  private void checkTwins(Event.JobRow aware, Event.JobRow naive) {
    verdict.require(
        Rule.BYTE_BOUND,
        Math.max(aware.shuffledBytes(), aware.naiveBytes()) <= naive.shuffledBytes(),
        "%s shuffled %d bytes and claimed a bound of %d, but its naive run shuffled %d",
        aware.key(),
        aware.shuffledBytes(),
        aware.naiveBytes(),
        naive.shuffledBytes());
  }

  private void checkRun() {
    for (Event.Fault fault : history.all(Event.Fault.class)) {
      verdict.require(
          Rule.SOUND_RUN,
          !fault.observed().isEmpty(),
          "%s of %s at %d had no effect",
          fault.kind(),
          fault.victim(),
          fault.span().from());
    }
    checkRearrangements();
    for (Event.Mishap mishap : history.all(Event.Mishap.class)) {
      verdict.require(Rule.SOUND_RUN, false, "at %d, %s", mishap.at(), mishap.what());
    }
    verdict.require(
        Rule.SOUND_RUN, !history.all(Event.End.class).isEmpty(), "the record has no end");
  }

  /**
   * Only one client at a time changes a table's layout, so each change must show a new layout
   * version.
   */
  private void checkRearrangements() {
    Map<String, Long> versions = new HashMap<>();
    for (Event.Copies sample : history.all(Event.Copies.class)) {
      Submission job = history.job(sample.key());
      if (job.effect() instanceof Effect.Rearrange) {
        Long before = versions.put(job.table(), sample.layoutVersion());
        verdict.require(
            Rule.SOUND_RUN,
            before == null || before < sample.layoutVersion(),
            "%s left the layout version of %s at %d",
            job.key(),
            job.table(),
            sample.layoutVersion());
      }
    }
  }
}
