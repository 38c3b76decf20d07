package io.stowage.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * What earlier runs under a night's name have done, and so under which key each job is sent.
 *
 * <p>A key keeps its failure. But a job may be corrected without a change to its own words, by an
 * earlier SET or CREATE. So a run notes with which edition of the files a job has failed, and a run
 * of another edition gives that job its next key:
 *
 * <pre>
 * monday/1f-0          failed   the job
 * monday/1f-0@77c2     done     the note, which is a query that does nothing
 * monday/1f-0/2        done     the job, once the files have changed
 * </pre>
 */
public final class NightHistory {
  /** A row of {@code system.jobs}. Its error code is empty if it has none. */
  public record EarlierJob(String state, String errorCode) {
    private static final EarlierJob NONE = new EarlierJob("", "");

    /** One whose output may exist does not count, since under its next key it could write twice. */
    private boolean hasFailed() {
      return FAILED.contains(state)
          && !errorCode.equals(SqlState.STATEMENT_COMPLETION_UNKNOWN.code());
    }
  }

  private static final Set<String> FAILED = Set.of("failed", "cancelled");
  private static final String NOTE = "@";

  private final String name;
  private final String edition;
  private final NavigableMap<String, EarlierJob> states;

  /** {@code states} has those of the night's jobs in {@code system.jobs}, by their keys. */
  public NightHistory(String name, List<ScriptJob> jobs, Map<String, EarlierJob> states) {
    this.name = name;
    this.states = new TreeMap<>(states);
    requireNoOlderKeys(jobs);
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (ScriptJob job : jobs) {
      hasher.putString(job.identity(), UTF_8);
      job.settings().forEach(setting -> hasher.putString(setting.text(), UTF_8));
    }
    edition = Long.toHexString(hasher.hash().asLong());
  }

  /** The release before version 5 made its keys otherwise, so its jobs would all run again. */
  private void requireNoOlderKeys(List<ScriptJob> jobs) {
    Set<String> keys = new HashSet<>(keysAfter(name + "/"));
    jobs.forEach(job -> job.key().ifPresent(keys::remove));
    if (keys.stream().anyMatch(key -> key.substring(name.length() + 1).matches("[0-9a-f]{32}"))) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the night %s was begun by an earlier release's command; run its remaining jobs under another --night"
              .formatted(name));
    }
  }

  String keyOf(ScriptJob job) {
    return job.key().orElseGet(() -> derivedKeyOf(job));
  }

  /** A key that a file gives may be that of another night, and so says nothing of this one. */
  boolean isDone(ScriptJob job) {
    return job.key().isEmpty()
        && states.getOrDefault(keyOf(job), EarlierJob.NONE).state().equals("done");
  }

  /** The key of the note for a job that has just failed, unless it had failed before. */
  Optional<String> noteOfFailure(ScriptJob job) {
    String key = keyOf(job);
    return Optional.of(key + NOTE + edition)
        .filter(_ -> job.key().isEmpty() && !hasFailed(key) && !isDone(job));
  }

  private String derivedKeyOf(ScriptJob job) {
    String first = name + "/" + job.identity();
    int latest =
        keysAfter(first + "/").stream()
            .map(key -> key.substring(first.length() + 1))
            .filter(rest -> rest.matches("\\d{1,9}"))
            .mapToInt(Integer::parseInt)
            .max()
            .orElse(1);
    String key = latest == 1 ? first : first + "/" + latest;
    boolean isCorrected =
        hasFailed(key)
            && !keysAfter(key + NOTE).isEmpty()
            && !states.containsKey(key + NOTE + edition);
    return isCorrected ? first + "/" + (latest + 1) : key;
  }

  private boolean hasFailed(String key) {
    return states.getOrDefault(key, EarlierJob.NONE).hasFailed();
  }

  private Set<String> keysAfter(String prefix) {
    return states.subMap(prefix, prefix + Character.MAX_VALUE).keySet();
  }
}
