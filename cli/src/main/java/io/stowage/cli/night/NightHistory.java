package io.stowage.cli.night;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What earlier runs under a night's name have done, and so under which key each job is sent. A key
 * keeps its outcome, so a job that is to run again gets its next key:
 *
 * <pre>
 * monday/1f-0           failed   its file was late
 * monday/1f-0/2         done
 * monday/1f-0/rerun-3   done     after the file was corrected
 * </pre>
 */
public final class NightHistory {
  /**
   * A row of {@code system.jobs}.
   *
   * @param errorCode empty if it has none
   * @param target likewise
   * @param keyMayHaveExpired if so, sending it again could run it again
   */
  public record EarlierJob(
      long id,
      String key,
      String state,
      String errorCode,
      String target,
      boolean keyMayHaveExpired) {
    boolean isDone() {
      return state.equals("done");
    }

    /** One whose output may exist does not count, since under its next key it could write twice. */
    private boolean hasFailed() {
      return (state.equals("failed") || state.equals("cancelled")) && !isInDoubt();
    }

    boolean isInDoubt() {
      return errorCode.equals(SqlState.STATEMENT_COMPLETION_UNKNOWN.code());
    }

    boolean isUnfinished() {
      return state.equals("queued") || state.equals("running");
    }
  }

  private static final String RERUN = "/rerun-";
  private static final Pattern LATER_KEY = Pattern.compile("(/|" + RERUN + ")(\\d{1,9})");

  private final String name;
  private final NavigableMap<String, EarlierJob> states = new TreeMap<>();

  /** {@code earlier} has the jobs under the night's keys, in the order of their ids. */
  public NightHistory(String name, List<ScriptJob> jobs, List<EarlierJob> earlier) {
    this.name = name;
    for (EarlierJob job : earlier) {
      states.put(job.key(), job);
    }
    requireNoOlderKeys(jobs);
  }

  /** All sendings that are done under keys of the night's own making, but for its notes. */
  List<EarlierJob> doneJobs() {
    return sentJobs().filter(EarlierJob::isDone).toList();
  }

  /**
   * Throws if a job that has left the files may yet be published, perhaps beside its correction.
   */
  void requireEndOfAllBut(Set<String> keys) {
    Optional<EarlierJob> left =
        sentJobs().filter(job -> job.isUnfinished() && !keys.contains(job.key())).findFirst();
    if (left.isPresent()) {
      throw new StowageException(
          SqlState.OBJECT_IN_USE,
          "job %d of this night is no longer in its files, but is still running; wait for it, or cancel it"
              .formatted(left.get().id()));
    }
  }

  private Stream<EarlierJob> sentJobs() {
    Pattern ofJob =
        Pattern.compile(Pattern.quote(name) + "/\\p{XDigit}{32}-\\d+(" + LATER_KEY + ")?");
    return states.values().stream().filter(job -> ofJob.matcher(job.key()).matches());
  }

  /** The earliest run whose graph the history still has, or empty. */
  String firstRun() {
    String prefix = NightGraphNotes.prefixOf(name);
    return states.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
        .min(Comparator.comparingLong(EarlierJob::id))
        .map(note -> note.key().substring(prefix.length()).replaceFirst("/.*", ""))
        .orElse("");
  }

  /** Throws if the history has lost a run's beginning. Its first jobs would then seem to be new. */
  void requireRun(String run) {
    if (!run.isEmpty() && keysAfter(NightGraphNotes.prefixOf(name) + run).isEmpty()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the first jobs of the night %s have left the job history, so it cannot be mended; run what is missing under another --night"
              .formatted(name));
    }
  }

  private static boolean isKeyOfRerun(String key) {
    return key.matches("(?s).*" + RERUN + "\\d+");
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

  /** The id of the night's first job or note, or else the highest there can be. */
  long firstJob() {
    return states.subMap(name + "/", name + "/" + Character.MAX_VALUE).values().stream()
        .mapToLong(EarlierJob::id)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean isEmpty() {
    return keysAfter(name + "/").isEmpty();
  }

  /**
   * The key for this run. Unless the job is to run {@code again}, one that is done keeps its key.
   */
  String keyOf(ScriptJob job, boolean again) {
    if (job.key().isPresent()) {
      return job.key().get();
    }
    Map.Entry<Integer, EarlierJob> last = sendingsOf(job).lastEntry();
    if (last == null) {
      return firstKeyOf(job) + (again ? RERUN + 2 : "");
    }
    EarlierJob latest = last.getValue();
    if (!latest.hasFailed() && !(again && latest.isDone())) {
      return latest.key();
    }
    return firstKeyOf(job)
        + (again || isKeyOfRerun(latest.key()) ? RERUN : "/")
        + (last.getKey() + 1);
  }

  Optional<EarlierJob> latest(ScriptJob job) {
    return sendingsOf(job).descendingMap().values().stream().findFirst();
  }

  Optional<EarlierJob> lastDone(ScriptJob job) {
    return sendingsOf(job).descendingMap().values().stream().filter(EarlierJob::isDone).findFirst();
  }

  private String firstKeyOf(ScriptJob job) {
    return job.key().orElse(name + "/" + job.identity());
  }

  /** By their numbers. */
  NavigableMap<Integer, EarlierJob> sendingsOf(ScriptJob job) {
    String first = firstKeyOf(job);
    NavigableMap<Integer, EarlierJob> sendings = new TreeMap<>();
    states
        .subMap(first, first + Character.MAX_VALUE)
        .forEach(
            (key, sending) -> {
              Matcher later = LATER_KEY.matcher(key.substring(first.length()));
              if (key.equals(first) || (job.key().isEmpty() && later.matches())) {
                sendings.put(key.equals(first) ? 1 : Integer.parseInt(later.group(2)), sending);
              }
            });
    return sendings;
  }

  private Set<String> keysAfter(String prefix) {
    return states.subMap(prefix, prefix + Character.MAX_VALUE).keySet();
  }
}
