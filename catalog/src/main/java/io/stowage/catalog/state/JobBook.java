package io.stowage.catalog.state;

import io.stowage.catalog.job.Fingerprint;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Submission;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The unfinished jobs, a bounded history of the others, and the keys of the last 24 hours. */
final class JobBook {
  static final int MAX_HISTORY = 50_000;
  static final long KEY_LIFE_MS = Duration.ofHours(24).toMillis();

  private static final int MAX_UNFINISHED = 100_000;
  private static final int MAX_KEYS = 1_000_000;
  private static final int MAX_KEY_CHARS = 256;

  /**
   * Once unfinished jobs take this much, long statements are abridged, and cannot be taken over.
   */
  static final long ABRIDGE_BEYOND_CHARS = 32 << 20;

  private static final long MAX_UNFINISHED_CHARS = 2 * ABRIDGE_BEYOND_CHARS;

  /** The job that a key stands for. It outlives the history, without its text. */
  record KeyUse(Job job, long expiresAt) {}

  private record Key(String user, String key) {}

  private final NavigableMap<Long, Job> unfinished = new TreeMap<>();
  private final NavigableMap<Long, Job> history = new TreeMap<>();
  private final Map<String, Long> byToken = new HashMap<>();
  private final Map<String, NavigableSet<Long>> byKey = new HashMap<>();
  private final Map<Key, KeyUse> keys = new HashMap<>();
  private final NavigableSet<KeyUse> keysByExpiry =
      new TreeSet<>(
          Comparator.comparingLong(KeyUse::expiresAt).thenComparingLong(use -> use.job().id()));
  private long lastId;
  private long unfinishedChars;

  JobBook(long lastId, List<Job> jobs, List<KeyUse> keyUses) {
    this.lastId = lastId;
    jobs.forEach(this::file);
    keyUses.forEach(this::remember);
  }

  long lastId() {
    return lastId;
  }

  List<Job> jobs() {
    return Stream.concat(history.values().stream(), unfinished.values().stream()).toList();
  }

  List<KeyUse> keyUses() {
    return List.copyOf(keys.values());
  }

  Collection<Job> unfinished() {
    return Collections.unmodifiableCollection(unfinished.values());
  }

  Optional<Job> find(long id) {
    return Optional.ofNullable(unfinished.getOrDefault(id, history.get(id)));
  }

  /** A job that has left the history has ended, but how is no longer known. */
  Job get(long id) {
    return find(id)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.UNDEFINED_OBJECT,
                    "job %d is not in the catalog's history".formatted(id)));
  }

  Map<Long, Optional<Job>> endedAmong(List<Long> ids) {
    return ids.stream()
        .filter(id -> !unfinished.containsKey(id))
        .distinct()
        .collect(Collectors.toMap(id -> id, this::find));
  }

  List<Job> page(long after, int limit, boolean unfinishedOnly) {
    Stream<Job> ended =
        history.tailMap(after, false).values().stream().limit(unfinishedOnly ? 0 : limit);
    return Stream.concat(ended, unfinished.tailMap(after, false).values().stream().limit(limit))
        .sorted(Comparator.comparingLong(Job::id))
        .limit(limit)
        .map(JobBook::shown)
        .toList();
  }

  /** The latest of the jobs that any user sent under a key, oldest first. */
  List<Job> sentUnder(String key, int limit) {
    return byKey.getOrDefault(key, Collections.emptyNavigableSet()).reversed().stream()
        .limit(limit)
        .map(this::get)
        .map(JobBook::shown)
        .toList()
        .reversed();
  }

  /** The job that an earlier sending of this very submission made. */
  Optional<Job> madeBy(Submission submission) {
    return Optional.ofNullable(byToken.get(submission.token())).flatMap(this::find);
  }

  /** The job that has this submission's key. */
  Optional<Job> holderOfKey(Submission submission, CatalogTime now) {
    while (!keysByExpiry.isEmpty() && now.earliest() > keysByExpiry.first().expiresAt()) {
      keyOf(keysByExpiry.removeFirst().job().submission()).ifPresent(keys::remove);
    }
    return keyOf(submission)
        .map(keys::get)
        .map(
            use -> {
              Fingerprint first = use.job().submission().fingerprint();
              if (!first.isRepeatedBy(submission.fingerprint())) {
                throw new StowageException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "job key \"%s\" belongs to job %d, which has %s; choose another key"
                        .formatted(
                            submission.key().orElseThrow(),
                            use.job().id(),
                            first.statement().equals(submission.fingerprint().statement())
                                ? "different parameters or rows"
                                : "a different statement"));
              }
              return find(use.job().id()).map(JobBook::shown).orElse(use.job());
            });
  }

  Job add(Submission submission, CatalogTime now) {
    if (submission.key().orElse("").length() > MAX_KEY_CHARS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a job key may have %d characters; shorten it".formatted(MAX_KEY_CHARS));
    }
    if (unfinished.size() >= MAX_UNFINISHED
        || unfinishedChars >= MAX_UNFINISHED_CHARS
        || (submission.key().isPresent() && keys.size() >= MAX_KEYS)) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the catalog is full, with %d unfinished jobs and %d job keys; try again later"
              .formatted(unfinished.size(), keys.size()));
    }
    long room =
        unfinishedChars < ABRIDGE_BEYOND_CHARS ? Submission.MAX_CHARS : Submission.SHOWN_CHARS;
    Job job =
        new Job(
            ++lastId,
            submission.within(room),
            now.millis(),
            submission.coordinator(),
            Optional.empty(),
            Optional.empty());
    file(job);
    if (submission.key().isPresent()) {
      remember(new KeyUse(job.abridgedTo(0), Long.MAX_VALUE));
    }
    return job;
  }

  /** Replaces an unfinished job with its next state, in which it is still unfinished. */
  void update(Job job) {
    unfinished.put(job.id(), job);
  }

  /** Moves a job that has just ended to the history. */
  Job end(Job job, CatalogTime now) {
    Job ended = shown(job);
    unfinished.remove(job.id());
    unfinishedChars -= job.submission().chars();
    file(ended);
    Optional<KeyUse> use = keyOf(job.submission()).map(keys::remove);
    if (use.isPresent() && job.state() != JobState.REFUSED) {
      remember(new KeyUse(job.abridgedTo(0), now.latest() + KEY_LIFE_MS));
    }
    if (history.size() > MAX_HISTORY) {
      // Never the job that just ended, however old: its owner may still have to ask again.
      Job oldest =
          history.values().stream().filter(old -> old.id() != job.id()).findFirst().orElseThrow();
      history.remove(oldest.id());
      byToken.remove(oldest.submission().token());
      oldest
          .submission()
          .key()
          .ifPresent(
              key ->
                  byKey.computeIfPresent(
                      key, (_, ids) -> ids.remove(oldest.id()) && ids.isEmpty() ? null : ids));
    }
    return ended;
  }

  private void file(Job job) {
    (job.ended() ? history : unfinished).put(job.id(), job);
    unfinishedChars += job.ended() ? 0 : job.submission().chars();
    byToken.put(job.submission().token(), job.id());
    job.submission()
        .key()
        .ifPresent(key -> byKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(job.id()));
  }

  private void remember(KeyUse use) {
    keys.put(keyOf(use.job().submission()).orElseThrow(), use);
    if (use.job().ended()) {
      keysByExpiry.add(use);
    }
  }

  private static Optional<Key> keyOf(Submission submission) {
    return submission.key().map(key -> new Key(submission.user(), key));
  }

  private static Job shown(Job job) {
    return job.abridgedTo(Submission.SHOWN_CHARS);
  }
}
