package io.stowage.catalog.history;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.catalog.time.Expiry;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Keeps the rows of keyed queries for as long as their keys, within a limit on the bytes of all.
 * Beyond it, the user who has the most loses the oldest, so that nobody can push out the few rows
 * of another.
 */
public final class KeptResultStore {
  /** The results of one key's job. */
  public record KeptJobResults(long job, long userSince, long expiresAt, List<KeptResult> results) {
    long bytes() {
      return results.stream().mapToLong(KeptResult::bytes).sum();
    }
  }

  /** In the order in which they were added. */
  private final SequencedMap<Long, KeptJobResults> byJob = new LinkedHashMap<>();

  private final SetMultimap<Long, Long> jobsByUser = LinkedHashMultimap.create();
  private final SortedMap<Long, Long> bytesByUser = new TreeMap<>();
  private long bytes;

  public KeptResultStore(JobHistoryImage image) {
    image.results.forEach(this::put);
  }

  /** For a job that has just ended. */
  public void add(JobRecord job, List<KeptResult> results, long room, CatalogTime now) {
    var kept =
        new KeptJobResults(
            job.id(),
            job.submission().userSince(),
            Expiry.after(now, Duration.ofMillis(IdempotencyKeyStore.LIFE_MS)).millis(),
            results);
    if (!results.isEmpty()
        && !byJob.containsKey(job.id())
        && kept.bytes() <= KeptResult.MOST_BYTES_PER_KEY) {
      put(kept);
    }
    while (bytes > room) {
      long user = Collections.max(bytesByUser.entrySet(), Map.Entry.comparingByValue()).getKey();
      remove(jobsByUser.get(user).iterator().next());
    }
  }

  public List<KeptResult> of(long job) {
    return Optional.ofNullable(byJob.get(job)).map(KeptJobResults::results).orElse(List.of());
  }

  /** Removes the results whose keys have expired. */
  public void sweep(CatalogTime now) {
    while (!byJob.isEmpty()
        && new Expiry(byJob.firstEntry().getValue().expiresAt()).hasPassedAt(now)) {
      remove(byJob.firstEntry().getKey());
    }
  }

  List<KeptJobResults> image() {
    return List.copyOf(byJob.values());
  }

  private void put(KeptJobResults kept) {
    byJob.put(kept.job(), kept);
    jobsByUser.put(kept.userSince(), kept.job());
    count(kept.userSince(), kept.bytes());
  }

  private void remove(long job) {
    KeptJobResults kept = Objects.requireNonNull(byJob.remove(job));
    jobsByUser.remove(kept.userSince(), job);
    count(kept.userSince(), -kept.bytes());
  }

  private void count(long user, long change) {
    bytes += change;
    bytesByUser.merge(user, change, (own, more) -> own + more == 0 ? null : own + more);
  }
}
