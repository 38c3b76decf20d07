package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.SubmittedJobHistory;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.history.WriteEffect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks the limits on shuffled bytes, planning time and disk use. It also checks that the test
 * itself was valid: every fault took effect, and the run reached its end.
 */
record ResourceAndTestValidityChecker(FaultTestHistory history, HistoryCheckResult verdict) {
  private static final long PLANNING_LIMIT_MS = 3_000;

  void check() {
    Map<String, FaultHistoryEvent.JobRow> done = new HashMap<>();
    NavigableMap<Long, TimeSpan> sentAround = new TreeMap<>();
    for (FaultHistoryEvent.JobRow row : history.all(FaultHistoryEvent.JobRow.class)) {
      if (!row.key().isEmpty()) {
        sentAround.put(row.id(), history.job(row.key()).span());
      }
    }
    for (FaultHistoryEvent.JobRow row : history.all(FaultHistoryEvent.JobRow.class)) {
      checkJob(row, row.planningMs() < PLANNING_LIMIT_MS ? 0 : pausedMs(row, sentAround));
      if (row.state().equals("done")) {
        done.put(row.key(), row);
      }
    }
    for (SubmittedJobHistory job : history.jobs()) {
      if (job.effect() instanceof WriteEffect.NaiveTwin(String ofKey)) {
        FaultHistoryEvent.JobRow aware = done.get(ofKey);
        FaultHistoryEvent.JobRow naive = done.get(job.key());
        if (aware != null && naive != null) {
          checkTwins(aware, naive);
        }
      }
    }
    List<FaultHistoryEvent.Fallback> fallbacks = history.all(FaultHistoryEvent.Fallback.class);
    verdict.require(
        CheckedGuarantee.NO_FALLBACK, fallbacks.isEmpty(), "these jobs fell back: %s", fallbacks);
    for (FaultHistoryEvent.DiskUse use : history.all(FaultHistoryEvent.DiskUse.class)) {
      verdict.require(
          CheckedGuarantee.NO_GARBAGE,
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
  private long pausedMs(FaultHistoryEvent.JobRow row, NavigableMap<Long, TimeSpan> sentAround) {
    Map.Entry<Long, TimeSpan> before = sentAround.floorEntry(row.id());
    Map.Entry<Long, TimeSpan> after = sentAround.ceilingEntry(row.id());
    if (before == null || after == null) {
      return 0;
    }
    TimeSpan life =
        row.key().isEmpty()
            ? new TimeSpan(before.getValue().from() - row.planningMs(), after.getValue().to())
            : before.getValue();
    return history.all(FaultHistoryEvent.Pause.class).stream()
        .filter(pause -> pause.node().equals(row.coordinator()))
        .map(FaultHistoryEvent.Pause::span)
        .filter(life::overlaps)
        .mapToLong(TimeSpan::millis)
        .filter(millis -> millis <= row.planningMs())
        .max()
        .orElse(0);
  }

  private void checkJob(FaultHistoryEvent.JobRow row, long pausedMs) {
    verdict.require(
        CheckedGuarantee.QUICK_PLANNING,
        row.planningMs() - pausedMs < PLANNING_LIMIT_MS,
        "job %d %s was planned for %d ms",
        row.id(),
        row.key(),
        row.planningMs());
    verdict.require(
        CheckedGuarantee.BYTE_BOUND,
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
  private void checkTwins(FaultHistoryEvent.JobRow aware, FaultHistoryEvent.JobRow naive) {
    verdict.require(
        CheckedGuarantee.BYTE_BOUND,
        Math.max(aware.shuffledBytes(), aware.naiveBytes()) <= naive.shuffledBytes(),
        "%s shuffled %d bytes and claimed a bound of %d, but its naive run shuffled %d",
        aware.key(),
        aware.shuffledBytes(),
        aware.naiveBytes(),
        naive.shuffledBytes());
  }

  private void checkRun() {
    for (FaultHistoryEvent.Fault fault : history.all(FaultHistoryEvent.Fault.class)) {
      verdict.require(
          CheckedGuarantee.SOUND_RUN,
          !fault.observed().isEmpty(),
          "%s of %s at %d had no effect",
          fault.kind(),
          fault.victim(),
          fault.span().from());
    }
    checkRearrangements();
    for (FaultHistoryEvent.Mishap mishap : history.all(FaultHistoryEvent.Mishap.class)) {
      verdict.require(CheckedGuarantee.SOUND_RUN, false, "at %d, %s", mishap.at(), mishap.what());
    }
    verdict.require(
        CheckedGuarantee.SOUND_RUN,
        !history.all(FaultHistoryEvent.End.class).isEmpty(),
        "the record has no end");
  }

  /**
   * Only one client at a time changes a table's layout, so each change must show a new layout
   * version.
   */
  private void checkRearrangements() {
    Map<String, Long> versions = new HashMap<>();
    for (FaultHistoryEvent.Copies sample : history.all(FaultHistoryEvent.Copies.class)) {
      SubmittedJobHistory job = history.job(sample.key());
      if (job.effect() instanceof WriteEffect.Rearrange) {
        Long before = versions.put(job.table(), sample.layoutVersion());
        verdict.require(
            CheckedGuarantee.SOUND_RUN,
            before == null || before < sample.layoutVersion(),
            "%s left the layout version of %s at %d",
            job.key(),
            job.table(),
            sample.layoutVersion());
      }
    }
  }
}
