package io.stowage.coordinator.workload;

import com.google.common.collect.EvictingQueue;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.TableUse;
import io.stowage.catalog.naming.StorageKeys;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Sums up which tables users' jobs read. It is bounded by forgetting the tables that have been
 * unread for longest. Safe for many threads.
 */
public final class TableUseTracker {
  private static final int MOST_TABLES = 20_000;

  /** After so many jobs, the reads so far count half. */
  private static final int JOBS_TO_HALVE = 50_000;

  private static final class Use {
    final Queue<Long> latest = EvictingQueue.create(TableUse.REMEMBERED_READS);
    final Set<Long> groups = new HashSet<>(2);
    long reads;
  }

  private final SequencedMap<String, Use> uses = new LinkedHashMap<>();
  private long jobs;

  /** Adds the attempt that finished a job in the group with this id. */
  public synchronized void add(JobAttempt attempt, long group) {
    for (JobAttempt.PinnedInput input : attempt.inputs()) {
      String table = StorageKeys.nameOf(input.table());
      Use use = uses.computeIfAbsent(table, _ -> new Use());
      use.latest.add(attempt.number());
      use.groups.add(group);
      use.reads++;
      uses.putLast(table, use);
      if (uses.size() > MOST_TABLES) {
        uses.pollFirstEntry();
      }
    }
    if (++jobs % JOBS_TO_HALVE == 0) {
      uses.values().forEach(use -> use.reads /= 2);
    }
  }

  /** The tables that have been read most, the first of them most. */
  public synchronized List<TableUse> mostRead(int tables) {
    return mostReadOf(use -> use.latest.size() > 1, tables);
  }

  /** Likewise, of those that are often read, and by jobs of this group too. */
  public synchronized List<TableUse> mostReadIn(long group, int tables) {
    return mostReadOf(
        use -> use.latest.size() >= TableUse.OFTEN && use.groups.contains(group), tables);
  }

  /** For a table that no longer exists. */
  public synchronized void forget(String table) {
    uses.remove(table);
  }

  private List<TableUse> mostReadOf(Predicate<Use> wanted, int tables) {
    return uses.reversed().entrySet().stream()
        .filter(table -> wanted.test(table.getValue()))
        .sorted(Comparator.comparingLong(table -> -table.getValue().reads))
        .limit(tables)
        .map(table -> new TableUse(table.getKey(), List.copyOf(table.getValue().latest)))
        .toList();
  }
}
