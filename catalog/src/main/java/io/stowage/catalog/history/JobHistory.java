package io.stowage.catalog.history;

import io.stowage.catalog.history.CompressedRecordLogImage.Condition;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stores the jobs that have ended, within limits on their number and their size. Refused jobs have
 * separate limits, so a flood of refusals evicts nothing else. If statements are long, the text of
 * older jobs is shortened before any job is evicted.
 */
public final class JobHistory {
  /** What a history may hold, in jobs and in compressed bytes. */
  record Bounds(int jobs, long recentBytes, long olderBytes, int refusals, long refusalBytes) {
    /** These limits keep 55 hours of history at the target rate of 9,000 jobs an hour. */
    static final Bounds DEFAULT = new Bounds(500_000, 48 << 20, 80 << 20, 100_000, 16 << 20);
  }

  static final int OLDER_TEXT_CHARS = 120;

  private final Bounds bounds;
  private final CompressedRecordLog<JobRecord> older;
  private final CompressedRecordLog<JobRecord> recent;
  private final CompressedRecordLog<JobRecord> refused;

  public JobHistory(JobHistoryImage image) {
    this(image, Bounds.DEFAULT);
  }

  JobHistory(JobHistoryImage image, Bounds bounds) {
    this.bounds = bounds;
    older = new CompressedRecordLog<>(image.jobs.older);
    recent = new CompressedRecordLog<>(image.jobs.recent);
    refused = new CompressedRecordLog<>(image.jobs.refused);
  }

  /** The history at one moment, which any thread may search. */
  public static final class View {
    final CompressedRecordLogImage<JobRecord> older;
    final CompressedRecordLogImage<JobRecord> recent;
    final CompressedRecordLogImage<JobRecord> refused;

    View(
        CompressedRecordLogImage<JobRecord> older,
        CompressedRecordLogImage<JobRecord> recent,
        CompressedRecordLogImage<JobRecord> refused) {
      this.older = older;
      this.recent = recent;
      this.refused = refused;
    }

    public Optional<JobRecord> find(long id) {
      return select(JobFilter.ALL.withIdsIn(new JobFilter.Range(id, id)), 1, true).findAny();
    }

    /**
     * Returns, unordered, at least the {@code limit} oldest or newest jobs that pass the filter.
     * The result may also include a few jobs that do not pass it.
     */
    public Stream<JobRecord> select(JobFilter filter, int limit, boolean newest) {
      List<Condition> conditions = JobSearchTags.conditions(filter);
      return Stream.of(recent, refused, older)
          .flatMap(
              log -> log.select(filter.ids().min(), filter.ids().max(), conditions, limit, newest));
    }
  }

  public View view() {
    return new View(older.image(), recent.image(), refused.image());
  }

  /** Finds only recent jobs, since a submission is sent again within minutes or never. */
  public Optional<JobRecord> findByToken(String token) {
    return Stream.of(recent, refused)
        .flatMap(
            log ->
                log
                    .findLatest(
                        JobSearchTags.of(token), job -> job.submission().token().equals(token))
                    .stream())
        .findAny();
  }

  public void add(JobRecord job) {
    if (job.state() == JobState.REFUSED) {
      refused.append(job);
      while (refused.size() > bounds.refusals() || refused.bytes() > bounds.refusalBytes()) {
        refused.removeOldestBlock();
      }
      return;
    }
    recent.append(job);
    while (recent.bytes() > bounds.recentBytes()) {
      recent
          .removeOldestBlock()
          .read(JobSearchTags.SCHEMA, _ -> true)
          .forEach(old -> older.append(old.summary(OLDER_TEXT_CHARS)));
    }
    while (older.size() + recent.size() > bounds.jobs() || older.bytes() > bounds.olderBytes()) {
      (older.bytes() > 0 ? older : recent).removeOldestBlock();
    }
  }
}
