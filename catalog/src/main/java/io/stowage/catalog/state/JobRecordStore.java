package io.stowage.catalog.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.stowage.catalog.history.IdempotencyKeyStore;
import io.stowage.catalog.history.JobHistory;
import io.stowage.catalog.history.JobHistoryImage;
import io.stowage.catalog.history.KeptResultStore;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.replay.VersionFiveKeys;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.schema.CatalogObjects;
import io.stowage.catalog.schema.SourceObjectFinder;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores the unfinished jobs, the history of ended jobs, and the idempotency keys of both. Methods
 * that return a supplier decode the history only when it is called, which needs no lock.
 */
final class JobRecordStore implements VersionFiveKeys.Jobs {
  /**
   * Once unfinished jobs take this much, long statements are abridged, and cannot be taken over.
   */
  static final long ABRIDGE_BEYOND_CHARS = 32 << 20;

  private static final long MAX_UNFINISHED_CHARS = 2 * ABRIDGE_BEYOND_CHARS;
  private static final int MAX_UNFINISHED = 100_000;

  /** The rows of keyed queries get this part of the catalog's capacity. */
  private static final int CAPACITY_PER_RESULT_BYTE = 8;

  private static final long MOST_RESULT_BYTES = 256 << 20;

  private final NavigableMap<Long, JobRecord> unfinished = new TreeMap<>();
  private final Map<String, Long> unfinishedByToken = new HashMap<>();
  private final Map<ByteString, Long> unfinishedByKey = new HashMap<>();
  private final Multiset<Long> unfinishedKeysByUser = HashMultiset.create();
  private JobHistory history;
  private IdempotencyKeyStore keys;
  private KeptResultStore results;
  private final PrivateWriteLog privateWrites;
  private long lastId;
  private long unfinishedChars;

  JobRecordStore(
      long lastId,
      List<JobRecord> unfinishedJobs,
      JobHistoryImage image,
      PrivateWriteLog privateWrites) {
    this.privateWrites = privateWrites;
    this.lastId = lastId;
    history = new JobHistory(image);
    keys = new IdempotencyKeyStore(image);
    results = new KeptResultStore(image);
    unfinishedJobs.forEach(this::open);
  }

  void reserveIdsUpTo(long id) {
    lastId = Math.max(lastId, id);
  }

  /** Takes a restored cluster's ended jobs and their keys, in place of its own with those ids. */
  void adopt(JobHistoryImage restored, long lastJob, Set<Long> unpublishedWrites) {
    JobHistoryImage all = restored.followedBy(historyImage(), lastJob);
    history = new JobHistory(all);
    keys = new IdempotencyKeyStore(all);
    results = new KeptResultStore(all);
    unpublishedWrites.stream().sorted().forEach(privateWrites::addRolledBack);
  }

  long lastId() {
    return lastId;
  }

  PrivateWriteLog privateWrites() {
    return privateWrites;
  }

  JobHistoryImage historyImage() {
    return JobHistoryImage.of(history, keys, results);
  }

  int keys() {
    return keys.size() + unfinishedByKey.size();
  }

  /**
   * Whether the names, types and row counts of a user's keys take more than remains free of this
   * room.
   */
  boolean keysExceedShareOf(long room, long userSince) {
    return keys.extraBytesOf(userSince) > room - keys.extraBytes();
  }

  int keysOf(long userSince) {
    return keys.countOf(userSince) + unfinishedKeysByUser.count(userSince);
  }

  Collection<JobRecord> unfinished() {
    return Collections.unmodifiableCollection(unfinished.values());
  }

  /**
   * Returns the job, or throws if it has left the history. Such a job has ended, but its outcome is
   * no longer known.
   */
  JobRecord get(long id) {
    return find(id)
        .get()
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.UNDEFINED_OBJECT,
                    "job %d is not in the catalog's history".formatted(id)));
  }

  Supplier<Optional<JobRecord>> find(long id) {
    JobRecord job = unfinished.get(id);
    if (job != null) {
      return () -> Optional.of(job);
    }
    JobHistory.View ended = history.view();
    return () -> ended.find(id);
  }

  /** Likewise, as {@code system.jobs} shows it. */
  Supplier<Optional<JobRecord>> show(long id) {
    Supplier<Optional<JobRecord>> found = find(id);
    return () -> found.get().map(privateWrites::amend);
  }

  List<String> viewOwnersOf(OptionalLong job) {
    return job.isEmpty()
        ? List.of()
        : find(job.getAsLong()).get().map(it -> it.submission().viewOwners()).orElse(List.of());
  }

  Supplier<Map<Long, Optional<JobRecord>>> endedAmong(List<Long> ids) {
    List<Long> over = ids.stream().filter(id -> !unfinished.containsKey(id)).distinct().toList();
    JobHistory.View ended = history.view();
    return () -> over.stream().collect(Collectors.toMap(id -> id, ended::find));
  }

  Supplier<List<JobRecord>> page(CatalogQuery.ListJobs query) {
    int limit = Math.clamp(query.limit(), 0, CatalogQuery.MAX_PAGE);
    List<JobRecord> running =
        (query.newestFirst() ? unfinished.reversed() : unfinished)
            .values().stream().filter(query.filter()::accepts).limit(limit).toList();
    JobHistory.View ended = history.view();
    Comparator<JobRecord> byId = Comparator.comparingLong(JobRecord::id);
    return () ->
        Streams.concat(
                running.stream(),
                ended.select(query.filter(), limit, query.newestFirst()),
                rolledBack(ended, query).limit(limit))
            .map(privateWrites::amend)
            .map(job -> job.abridgedTo(query.withText() ? JobSubmission.SHOWN_CHARS : 0))
            .sorted(query.newestFirst() ? byId.reversed() : byId)
            .limit(limit)
            .toList();
  }

  /** The history has these jobs as done, and so misses them when it is asked for cancelled ones. */
  private Stream<JobRecord> rolledBack(JobHistory.View ended, CatalogQuery.ListJobs query) {
    JobFilter filter = query.filter();
    if (!filter.states().contains(JobState.CANCELLED) || filter.states().contains(JobState.DONE)) {
      return Stream.empty();
    }
    return privateWrites
        .rolledBack(filter.ids(), query.newestFirst())
        .map(
            id ->
                new JobFilter(
                    new JobFilter.Range(id, id),
                    filter.submitted(),
                    filter.keys(),
                    filter.users(),
                    filter.targets(),
                    List.of()))
        .flatMap(one -> ended.select(one, 1, true));
  }

  /** Returns the job that was recorded when this same submission was sent before, if any. */
  Optional<JobRecord> madeBy(JobSubmission submission) {
    return Optional.ofNullable(unfinishedByToken.get(submission.token()))
        .map(this::get)
        .or(() -> history.findByToken(submission.token()));
  }

  /** Frees what expired keys take. */
  void sweepKeys(CatalogTime now) {
    keys.sweep(now);
    results.sweep(now);
  }

  /** The job that has a key, whatever was sent under it. */
  @Override
  public Optional<KeyHolder> holderOf(UserIdentity user, String key, CatalogTime now) {
    ByteString digest = IdempotencyKeyStore.digest(user.since(), key);
    Long running = unfinishedByKey.get(digest);
    if (running != null) {
      JobRecord job = get(running);
      return Optional.of(
          new KeyHolder(job.abridgedTo(JobSubmission.SHOWN_CHARS), job.submission().fingerprint()));
    }
    return keys.find(digest, now)
        .map(
            use ->
                new KeyHolder(
                    find(use.job())
                        .get()
                        .orElseGet(() -> use.asJob(JobSubmission.forgotten(user, key))),
                    use.fingerprint()));
  }

  @Override
  public void discardLastingWrites(long transaction) {
    privateWrites.noteDiscarded(
        transaction,
        id -> find(id).get().flatMap(JobRecord::target).filter(ObjectNames::isTemporary).isEmpty());
  }

  /** The same holder, with those rows of its queries that its user may still have. */
  KeyHolder withResults(KeyHolder holder, CatalogObjects objects) {
    List<KeptResult> kept = results.of(holder.job().id());
    // A later result of a query would be taken for the one that is withheld.
    Set<String> withheld =
        kept.stream()
            .filter(result -> !SourceObjectFinder.mayBeRepeated(objects, holder.job(), result))
            .map(KeptResult::request)
            .collect(Collectors.toSet());
    return new KeyHolder(
        holder.job(),
        holder
            .sent()
            .withResults(
                kept.stream().filter(result -> !withheld.contains(result.request())).toList()));
  }

  /** For a keyed job that has just succeeded. */
  void keepResults(JobRecord job, List<KeptResult> kept, long capacity, CatalogTime now) {
    long room =
        capacity == CatalogMemoryLimit.NONE ? Long.MAX_VALUE : capacity / CAPACITY_PER_RESULT_BYTE;
    results.add(job, kept, Math.min(room, MOST_RESULT_BYTES), now);
  }

  JobRecord add(JobSubmission submission, CatalogTime now) {
    if (submission.key().orElse("").length() > JobSubmission.MAX_KEY_CHARS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a job key may have %d characters; shorten it".formatted(JobSubmission.MAX_KEY_CHARS));
    }
    if (unfinished.size() >= MAX_UNFINISHED || unfinishedChars >= MAX_UNFINISHED_CHARS) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the catalog is full, with %d unfinished jobs; try again later"
              .formatted(unfinished.size()));
    }
    long room =
        unfinishedChars < ABRIDGE_BEYOND_CHARS
            ? JobSubmission.MAX_CHARS
            : JobSubmission.SHOWN_CHARS;
    JobRecord job = JobRecord.queued(++lastId, submission.within(room), now.millis());
    open(job);
    return job;
  }

  /** Replaces an unfinished job with its next state, in which it is still unfinished. */
  void update(JobRecord job) {
    unfinished.put(job.id(), job);
  }

  /** Moves a job that has just ended to the history. A refusal frees its key. */
  JobRecord end(JobRecord job, CatalogTime now) {
    unfinished.remove(job.id());
    unfinishedByToken.remove(job.submission().token());
    unfinishedChars -= sizeOf(job.submission());
    Optional<ByteString> key = IdempotencyKeyStore.digest(job.submission());
    key.ifPresent(unfinishedByKey::remove);
    unfinishedKeysByUser.remove(job.submission().userSince(), key.isPresent() ? 1 : 0);
    if (key.isPresent() && job.state() != JobState.REFUSED) {
      keys.add(key.get(), job, now);
    }
    JobRecord ended = job.forHistory();
    history.add(ended);
    return ended;
  }

  private static long sizeOf(JobSubmission submission) {
    return submission.chars()
        + submission.fingerprint().replies().results().stream().mapToLong(KeptResult::bytes).sum();
  }

  private void open(JobRecord job) {
    unfinished.put(job.id(), job);
    unfinishedByToken.put(job.submission().token(), job.id());
    unfinishedChars += sizeOf(job.submission());
    Optional<ByteString> key = IdempotencyKeyStore.digest(job.submission());
    key.ifPresent(digest -> unfinishedByKey.put(digest, job.id()));
    unfinishedKeysByUser.add(job.submission().userSince(), key.isPresent() ? 1 : 0);
  }
}
