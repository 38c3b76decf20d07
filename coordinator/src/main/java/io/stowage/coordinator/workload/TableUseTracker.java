package io.stowage.coordinator.workload;

import com.google.common.collect.EvictingQueue;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.TableUse;
import io.stowage.catalog.naming.StorageKeys;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Sums up which tables users' jobs read, and how much processor time they take. It is bounded by
 * forgetting the tables that have been unread for longest. Safe for many threads.
 */
public final class TableUseTracker {
  private static final int MOST_TABLES = 20_000;

  /** The time in which a job's weight in the average falls to about a third. */
  private static final double AVERAGED_SECONDS = 120;

  private static final class Use {
    final Queue<Long> reads = EvictingQueue.create(TableUse.REMEMBERED_READS);
    long unsampledMicros;
    double cores;
  }

  private final SequencedMap<String, Use> uses = new LinkedHashMap<>();
  private Optional<Duration> lastSample = Optional.empty();

  /** Adds the attempt that finished a job. Its inputs share its time equally. */
  public synchronized void add(JobAttempt attempt, long cpuMicros) {
    for (JobAttempt.PinnedInput input : attempt.inputs()) {
      String table = StorageKeys.nameOf(input.table());
      Use use = uses.computeIfAbsent(table, _ -> new Use());
      use.reads.add(attempt.number());
      use.unsampledMicros += cpuMicros / attempt.inputs().size();
      uses.putLast(table, use);
      if (uses.size() > MOST_TABLES) {
        uses.pollFirstEntry();
      }
    }
  }

  /**
   * The tables that have been read most, and of those the busiest. The time of jobs counts as spent
   * evenly since the last sample, and not at all before the first.
   */
  public synchronized List<TableUse> sample(Duration now, int tables) {
    double seconds = lastSample.map(last -> now.minus(last).toNanos() / 1e9).orElse(0.0);
    if (seconds > 0 || lastSample.isEmpty()) {
      double weight = -Math.expm1(-seconds / AVERAGED_SECONDS);
      for (Use use : uses.values()) {
        use.cores += seconds > 0 ? weight * (use.unsampledMicros / 1e6 / seconds - use.cores) : 0;
        use.unsampledMicros = 0;
      }
    }
    lastSample = Optional.of(now);
    return uses.reversed().entrySet().stream()
        .filter(table -> table.getValue().reads.size() > 1)
        .map(
            table ->
                new TableUse(
                    table.getKey(),
                    List.copyOf(table.getValue().reads),
                    Math.round(1000 * table.getValue().cores)))
        .sorted(
            Comparator.comparingInt((TableUse use) -> use.latestReads().size())
                .thenComparingLong(TableUse::millicores)
                .reversed())
        .limit(tables)
        .toList();
  }
}
