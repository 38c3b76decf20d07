package io.stowage.catalog.state;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobOutcome;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.model.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Remembers the writes of transactions that are done but have not been published. The history is
 * never rewritten, so this amends its rows when they are read. Any thread may read.
 */
final class PrivateWriteLog {
  private static final long ROLLED_BACK = 0;

  /** As many as the history has jobs. */
  private static final int MOST = 500_000;

  private static final JobFailure FAILURE =
      new JobFailure(SqlState.QUERY_CANCELED, "its transaction was rolled back");

  /** By job, the number of its transaction while that is open. */
  private final NavigableMap<Long, Long> transactions = new ConcurrentSkipListMap<>();

  private final SetMultimap<Long, Long> jobsOfOpen = LinkedHashMultimap.create();

  PrivateWriteLog(Map<Long, Long> image) {
    image.forEach(this::add);
  }

  Map<Long, Long> image() {
    return new TreeMap<>(transactions);
  }

  void add(long job, long transaction) {
    transactions.put(job, transaction);
    if (transaction != ROLLED_BACK) {
      jobsOfOpen.put(transaction, job);
    }
    if (transactions.size() > MOST) {
      Map.Entry<Long, Long> oldest = transactions.pollFirstEntry();
      jobsOfOpen.remove(oldest.getValue(), oldest.getKey());
    }
  }

  void addRolledBack(long job) {
    add(job, ROLLED_BACK);
  }

  /** The youngest write of an open transaction, or zero. */
  long lastJobOf(long transaction) {
    return jobsOfOpen.get(transaction).stream().mapToLong(job -> job).max().orElse(0);
  }

  void notePublished(long transaction) {
    jobsOfOpen.removeAll(transaction).forEach(transactions::remove);
  }

  /** What has not been published by now never will be. */
  void noteClosed(long transaction) {
    jobsOfOpen.removeAll(transaction).forEach(job -> transactions.put(job, ROLLED_BACK));
  }

  /** Rolls back some writes of a transaction that stays open. */
  void noteDiscarded(long transaction, LongPredicate isDiscarded) {
    for (long job : List.copyOf(jobsOfOpen.get(transaction))) {
      if (isDiscarded.test(job)) {
        jobsOfOpen.remove(transaction, job);
        transactions.put(job, ROLLED_BACK);
      }
    }
  }

  Stream<Long> rolledBack(JobFilter.Range ids, boolean newestFirst) {
    if (ids.min() > ids.max()) {
      return Stream.empty();
    }
    NavigableMap<Long, Long> some = transactions.subMap(ids.min(), true, ids.max(), true);
    return (newestFirst ? some.reversed() : some)
        .entrySet().stream()
            .filter(entry -> entry.getValue() == ROLLED_BACK)
            .map(Map.Entry::getKey);
  }

  /** The job as {@code system.jobs} shows it. */
  JobRecord amend(JobRecord job) {
    return job.outcome()
        .filter(_ -> transactions.getOrDefault(job.id(), -1L) == ROLLED_BACK)
        .map(
            done ->
                job.endedWith(
                    new JobOutcome(
                        JobState.CANCELLED, done.at(), Optional.of(FAILURE), done.metrics())))
        .orElse(job);
  }
}
