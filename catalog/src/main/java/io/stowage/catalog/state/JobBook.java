package io.stowage.catalog.state;

import com.google.common.hash.Hashing;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Submission;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.charset.StandardCharsets;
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
  private static final int MAX_TEXT_CHARS = 1 << 20;
  private static final int HISTORY_TEXT_CHARS = 4096;

  /**
   * The job that a key stands for. It outlives the history, and so has a digest in place of the
   * text.
   */
  record KeyUse(String digest, Job job) {}

  private record Key(String user, String key) {}

  private final NavigableMap<Long, Job> unfinished = new TreeMap<>();
  private final NavigableMap<Long, Job> history = new TreeMap<>();
  private final Map<String, Long> byToken = new HashMap<>();
  private final Map<String, NavigableSet<Long>> byKey = new HashMap<>();
  private final Map<Key, KeyUse> keys = new HashMap<>();
  private final NavigableSet<Job> keysByEnd =
      new TreeSet<>(Comparator.comparingLong(JobBook::endedAt).thenComparingLong(Job::id));
  private long lastId;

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
        .toList();
  }

  /** The latest of the jobs that any user sent under a key, oldest first. */
  List<Job> sentUnder(String key, int limit) {
    return byKey.getOrDefault(key, Collections.emptyNavigableSet()).reversed().stream()
        .limit(limit)
        .map(this::get)
        .toList()
        .reversed();
  }

  /** The job that an earlier sending of this very submission made. */
  Optional<Job> madeBy(Submission submission) {
    return Optional.ofNullable(byToken.get(submission.token())).flatMap(this::find);
  }

  /** The job that has this submission's key. */
  Optional<Job> holderOfKey(Submission submission, long now) {
    while (!keysByEnd.isEmpty() && now - endedAt(keysByEnd.first()) > KEY_LIFE_MS) {
      keyOf(keysByEnd.removeFirst().submission()).ifPresent(keys::remove);
    }
    return keyOf(submission)
        .map(keys::get)
        .map(
            use -> {
              if (!use.digest().equals(digest(submission))) {
                throw new StowageException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "job key \"%s\" belongs to job %d, which has a different statement; choose another key"
                        .formatted(submission.key().orElseThrow(), use.job().id()));
              }
              return find(use.job().id()).orElse(use.job());
            });
  }

  Job add(Submission submission, long now) {
    if (submission.text().length() > MAX_TEXT_CHARS
        || submission.key().orElse("").length() > MAX_KEY_CHARS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a statement may have %d characters and a job key %d; shorten it"
              .formatted(MAX_TEXT_CHARS, MAX_KEY_CHARS));
    }
    if (unfinished.size() >= MAX_UNFINISHED
        || (submission.key().isPresent() && keys.size() >= MAX_KEYS)) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the catalog is full, with %d unfinished jobs and %d job keys; try again later"
              .formatted(unfinished.size(), keys.size()));
    }
    Job job =
        new Job(
            ++lastId,
            submission,
            now,
            submission.coordinator(),
            Optional.empty(),
            Optional.empty());
    file(job);
    if (submission.key().isPresent()) {
      remember(new KeyUse(digest(submission), job.abridged(0)));
    }
    return job;
  }

  /** Replaces a job that had not ended. */
  Job update(Job job) {
    if (!job.ended()) {
      file(job);
      return job;
    }
    Job ended = job.abridged(HISTORY_TEXT_CHARS);
    unfinished.remove(job.id());
    file(ended);
    Optional<KeyUse> use = keyOf(job.submission()).map(keys::remove);
    if (use.isPresent() && job.state() != JobState.REFUSED) {
      remember(new KeyUse(use.get().digest(), job.abridged(0)));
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
    byToken.put(job.submission().token(), job.id());
    job.submission()
        .key()
        .ifPresent(key -> byKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(job.id()));
  }

  private void remember(KeyUse use) {
    keys.put(keyOf(use.job().submission()).orElseThrow(), use);
    if (use.job().ended()) {
      keysByEnd.add(use.job());
    }
  }

  private static Optional<Key> keyOf(Submission submission) {
    return submission.key().map(key -> new Key(submission.user(), key));
  }

  private static String digest(Submission submission) {
    return Hashing.sha256().hashString(submission.text(), StandardCharsets.UTF_8).toString();
  }

  private static long endedAt(Job job) {
    return job.outcome().orElseThrow().at();
  }
}
