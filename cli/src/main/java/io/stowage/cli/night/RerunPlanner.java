package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Decides which jobs of a night run again. That is sound only if each finds its inputs and its
 * target as it did the first time, so it may take earlier jobs along. If {@code rates} is corrected
 * after
 *
 * <pre>
 *   1  CREATE TABLE bills (...)
 *   2  INSERT INTO bills SELECT ... FROM parcels
 *   3  INSERT INTO bills SELECT ... FROM rates
 * </pre>
 *
 * then 3 must run again, which takes 1 to remove its earlier rows, and so 2 as well. Without 1, the
 * job 3 is <em>stale</em>: it stays as it is, and the user is told why.
 */
final class RerunPlanner {
  /** Says why a job cannot run again. */
  private static final class ObstacleException extends Exception {
    private static final long serialVersionUID = 1;

    ObstacleException(String reason) {
      super(reason);
    }
  }

  private final JobDependencyGraph graph;
  private final List<ScriptJob> jobs;
  private final ScriptObjectUse objects;
  private final NightHistory history;
  private final OutsideChanges outside;
  private final List<Optional<EarlierJob>> done;
  private final ListMultimap<Integer, Integer> dependents = ArrayListMultimap.create();
  private final Set<Integer> forced = new HashSet<>();
  private final Map<Integer, String> reasons = new HashMap<>();
  private final Map<Integer, String> stale = new HashMap<>();

  /** Throws if a job that is forced, or a new one, cannot run. */
  RerunPlanner(JobDependencyGraph graph, OutsideChanges outside, RerunRequest request) {
    this.graph = graph;
    this.jobs = graph.jobs();
    this.objects = graph.objects();
    this.history = outside.history();
    this.outside = outside;
    this.done = jobs.stream().map(history::lastDone).toList();
    for (int job : graph.inOrder()) {
      graph.needs(job).forEach(need -> dependents.put(need, job));
    }
    request.forced().forEach(name -> forced.addAll(jobsCalled(name)));
    for (int job : graph.inOrder()) {
      reasonFor(job, request)
          .filter(_ -> !reasons.containsKey(job))
          .ifPresent(reason -> repeat(job, reason));
    }
    requireResumable();
  }

  /** Why a job runs again, if it does. */
  Optional<String> reasonToRepeat(int job) {
    return Optional.ofNullable(reasons.get(job))
        .filter(_ -> done.get(job).isPresent() || forced.contains(job));
  }

  /** Why a job should run again and cannot. */
  Optional<String> staleness(int job) {
    return Optional.ofNullable(stale.get(job)).filter(_ -> !reasons.containsKey(job));
  }

  private List<Integer> jobsCalled(String name) {
    List<Integer> called =
        IntStream.range(0, jobs.size())
            .boxed()
            .filter(
                job ->
                    jobs.get(job).isAt(name)
                        || objects.changedBy(job).stream()
                            .anyMatch(object -> isCalled(object, name)))
            .filter(
                job ->
                    objects.changedBy(job).isEmpty()
                        || !objects.changedBy(job).stream().allMatch(ObjectNames::isSchema))
            .toList();
    if (called.isEmpty()) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT,
          "no job is called %s; give --rerun a table that a job writes, a file, or FILE:LINE"
              .formatted(name));
    }
    return called;
  }

  private static boolean isCalled(String object, String name) {
    return name.equalsIgnoreCase(ObjectNames.localName(object))
        || name.equalsIgnoreCase(
            ObjectNames.schemaOf(object) + "." + ObjectNames.localName(object));
  }

  private Optional<String> reasonFor(int job, RerunRequest request) {
    if (forced.contains(job)) {
      return Optional.of("--rerun names it");
    }
    if (jobs.get(job).key().isPresent()) {
      return Optional.empty();
    }
    if (done.get(job).isEmpty()) {
      return objects.queriedBy(job).stream()
          .filter(object -> wasTakenByAnotherNight(job, object))
          .findFirst()
          .map(object -> "another night has written " + object);
    }
    EarlierJob last = done.get(job).get();
    boolean isLeftBehind =
        graph.needs(job).stream()
            .filter(
                need ->
                    done.get(need)
                        .map(EarlierJob::key)
                        .filter(NightHistory::isKeyOfRerun)
                        .isPresent())
            .anyMatch(
                need ->
                    doneId(need) > last.id()
                        || objects.changedBy(need).stream()
                            .anyMatch(object -> wroteAfter(need, job, object)));
    if (isLeftBehind || !history.latest(jobs.get(job)).equals(done.get(job))) {
      return Optional.of("an earlier rerun did not finish it");
    }
    return objects.queriedBy(job).stream()
        .filter(table -> isInput(job, table))
        .flatMap(
            table ->
                outside
                    .correctionSince(last, table)
                    .map(other -> "job %d has changed %s".formatted(other, table))
                    .stream())
        .findFirst()
        .or(() -> Optional.ofNullable(outside.changedFingerprints().get(job)))
        .filter(_ -> request.followsChanges());
  }

  private void repeat(int first, String reason) {
    RerunTrial trial = new RerunTrial();
    trial.add(first, reason);
    try {
      while (!trial.unchecked.isEmpty()) {
        trial.check(trial.unchecked.removeFirst());
      }
      reasons.putAll(trial.added);
    } catch (ObstacleException e) {
      if (forced.contains(first)) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s cannot run again: %s".formatted(jobs.get(first).title(), e.getMessage()),
            e);
      }
      stale.put(first, "%s, but %s".formatted(reason, e.getMessage()));
    }
  }

  /** One job and all that it takes along, which run again together or not at all. */
  private final class RerunTrial {
    private final Map<Integer, String> added = new HashMap<>();
    private final NavigableSet<Integer> unchecked = new TreeSet<>();

    void add(int job, String reason) {
      Deque<Map.Entry<Integer, String>> reached = new ArrayDeque<>(List.of(Map.entry(job, reason)));
      while (!reached.isEmpty()) {
        Map.Entry<Integer, String> next = reached.removeFirst();
        if (!runs(next.getKey())) {
          added.put(next.getKey(), next.getValue());
          unchecked.add(next.getKey());
          String why = "it depends on " + jobs.get(next.getKey()).title();
          dependents
              .get(next.getKey())
              .forEach(dependent -> reached.add(Map.entry(dependent, why)));
        }
      }
    }

    private boolean runs(int job) {
      return reasons.containsKey(job) || added.containsKey(job);
    }

    void check(int job) throws ObstacleException {
      String title = jobs.get(job).title();
      if (history.latest(jobs.get(job)).filter(EarlierJob::isUnfinished).isPresent()
          && graph.needs(job).stream().anyMatch(this::runs)) {
        throw new ObstacleException(title + " is still running; wait for it, or cancel it");
      }
      if (done.get(job).isPresent() && jobs.get(job).key().isPresent()) {
        throw new ObstacleException(title + " has a job_key of its own, and so runs only once");
      }
      if (done.get(job).isPresent()) {
        for (String object : objects.changedBy(job)) {
          checkTarget(job, object);
        }
      }
      for (String object : objects.queriedBy(job)) {
        int source = graph.source(job, object).orElse(-1);
        boolean isOverwritten =
            graph
                    .laterWriters(job, object)
                    .anyMatch(
                        writer ->
                            doneId(writer) > doneId(source)
                                && !allChanges(writer, object, StatementEffect::keepsRows))
                || wasTakenByAnotherNight(job, object);
        if (isOverwritten && objects.computesFrom(job, object)) {
          rebuild(
              object,
              source,
              job,
              "%s read %s, which this night or another has changed since".formatted(title, object));
        }
      }
      if (done.get(job).isPresent() && graph.overwritesExternalInputOf(job)) {
        throw new ObstacleException(title + " reads files that the night goes on to replace");
      }
    }

    private void checkTarget(int job, String object) throws ObstacleException {
      String title = jobs.get(job).title();
      SqlStatement first = objects.changesOf(job, object).getFirst();
      List<Integer> writers = graph.writersOf(object);
      if (StatementEffect.of(first) == StatementEffect.CREATES
          && !forced.contains(job)
          && writers.getFirst() == job
          && outside
              .changesSince(done.get(job).orElseThrow(), object)
              .anyMatch(
                  other -> !isDroppedAtLast(object) || !outside.otherNights().contains(other))) {
        throw new ObstacleException(
            "%s would replace what others have written to %s since; if it may, add --rerun %s"
                .formatted(title, object, jobs.get(job).origin()));
      }

      boolean isUndone =
          writers.stream()
              .anyMatch(
                  writer ->
                      writer < job && wroteAfter(writer, job, object) && resets(writer, object));
      boolean isRepeatable =
          StatementEffect.renaming(first)
              .map(
                  rename ->
                      resets(job, object)
                          ? writers.getFirst() == job && isOnlyDropped(rename.newName())
                          : isDroppedAtLast(object))
              .orElseGet(
                  () ->
                      resets(job, object)
                          || allChanges(job, object, StatementEffect::isIdempotent));
      if (!isUndone && !isRepeatable) {
        rebuild(
            object,
            job - 1,
            job,
            "%s would append or change rows twice, since no earlier job of the night makes its table anew"
                .formatted(title));
      }
    }

    /** Takes along the {@linkplain #makerOf maker} of an object. */
    private void rebuild(String object, int upTo, int needer, String otherwise)
        throws ObstacleException {
      int maker = makerOf(object, upTo).orElseThrow(() -> new ObstacleException(otherwise));
      Optional<Long> correction =
          done.get(maker).flatMap(made -> outside.correctionSince(made, object));
      if (correction.isPresent() && !runs(maker) && !forced.contains(maker)) {
        throw new ObstacleException(
            "%s needs %s made anew, which would undo job %d; if it may, add --rerun %s"
                .formatted(
                    jobs.get(needer).title(), object, correction.get(), jobs.get(maker).origin()));
      }
      add(maker, "%s needs its table made anew".formatted(jobs.get(needer).title()));
    }
  }

  /** A table that this night only adds to is meant to be shared with other nights. */
  private boolean wasTakenByAnotherNight(int job, String object) {
    Optional<Integer> source = graph.source(job, object);
    return done.get(source.orElse(job))
            .filter(last -> outside.anotherNightWroteSince(last, object))
            .isPresent()
        && source.stream().allMatch(writer -> makerOf(object, writer).isPresent());
  }

  /** The last job up to a position that starts an object afresh. */
  private Optional<Integer> makerOf(String object, int upTo) {
    return graph.writersOf(object).reversed().stream()
        .filter(writer -> writer <= upTo && resets(writer, object))
        .findFirst();
  }

  private boolean wroteAfter(int writer, int job, String object) {
    return done.get(writer)
        .filter(write -> outside.isLater(write, done.get(job).orElseThrow(), object))
        .isPresent();
  }

  /** Whoever changes a job's own target afterwards builds on its output, and corrects no input. */
  private boolean isInput(int job, String table) {
    return objects.computesFrom(job, table) && allChanges(job, table, StatementEffect::keepsRows);
  }

  private long doneId(int job) {
    return job < 0 ? 0 : done.get(job).map(EarlierJob::id).orElse(0L);
  }

  /** Whether nothing of what an object held before is left after a job. */
  private boolean resets(int job, String object) {
    return StatementEffect.resets(objects.changesOf(job, object).getFirst(), object);
  }

  private boolean allChanges(int job, String object, Predicate<SqlStatement> test) {
    return objects.changesOf(job, object).stream().allMatch(test);
  }

  /** A second RENAME carries off the first run's output, which must then reach no other table. */
  private boolean isOnlyDropped(String object) {
    return isDroppedAtLast(object)
        && IntStream.range(0, jobs.size()).noneMatch(job -> objects.queriedBy(job).contains(object))
        && graph.writersOf(object).stream()
            .flatMap(writer -> objects.changesOf(writer, object).stream())
            .flatMap(change -> StatementEffect.renaming(change).stream())
            .noneMatch(rename -> rename.name().equals(object));
  }

  private boolean isDroppedAtLast(String object) {
    return objects.changesOf(graph.writersOf(object).getLast(), object).getLast()
        instanceof SqlStatement.DropTable;
  }

  /**
   * A job that is new, or corrected so that it names other tables, cannot take its place before one
   * that stays done. Only jobs that add rows to one table may change places, and queries, whose
   * rows nobody reads. A key that a file gives may be that of another night, and so says nothing of
   * this one.
   */
  private void requireResumable() {
    Predicate<Integer> counts = job -> jobs.get(job).isWrite() && jobs.get(job).key().isEmpty();
    for (int job = 0; job < jobs.size() && !history.isEmpty(); job++) {
      if (done.get(job).isPresent() || !counts.test(job)) {
        continue;
      }
      Optional<Integer> later =
          graph
              .mustComeAfter(job)
              .filter(counts)
              .filter(other -> done.get(other).isPresent() && !reasons.containsKey(other))
              .findFirst();
      if (later.isPresent()) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            ("%1$s must run before %2$s, which an earlier run of this night has done. To run it on the"
                    + " tables as they are now, move it behind that job; to run both, add --rerun %1$s")
                .formatted(jobs.get(job).origin(), jobs.get(later.get()).origin()));
      }
    }
  }
}
