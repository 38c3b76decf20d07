package io.stowage.cli.night;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.cli.night.NightRecords.TableVersionRow;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What others have done to a night's tables and files.
 *
 * @param versions all that the history has of each table
 * @param otherNights the jobs among their writers that other nights have sent
 * @param changedFingerprints for each job whose files, views or functions are not as they were, a
 *     sentence that says so
 */
record OutsideChanges(
    NightHistory history,
    ListMultimap<String, TableVersionRow> versions,
    Set<Long> otherNights,
    Map<Integer, String> changedFingerprints) {
  static OutsideChanges find(
      JobDependencyGraph graph,
      NightHistory history,
      RetryingJobSubmitter cluster,
      boolean looksAtFiles)
      throws SQLException {
    Set<String> tables = new TreeSet<>();
    Map<Integer, String> changed = new HashMap<>();
    for (int job = 0; job < graph.jobs().size(); job++) {
      Optional<EarlierJob> done = history.lastDone(graph.jobs().get(job));
      if (done.isEmpty()) {
        continue;
      }
      tables.addAll(graph.objects().queriedBy(job));
      tables.addAll(graph.objects().changedBy(job));
      var before = history.fingerprintsBefore(done.get());
      if (differ(before.definitions(), graph.objects().fingerprintOfDefinitions(job))) {
        changed.put(job, "a view or function that it uses has changed");
      }
      if (looksAtFiles && !before.files().isEmpty() && !graph.overwritesExternalInputOf(job)) {
        String now = cluster.fingerprintOf(graph.jobs().get(job));
        if (differ(before.files(), now)) {
          changed.put(job, "its files have changed");
        }
      }
    }
    List<TableVersionRow> versions = cluster.records().versionsOf(tables);
    Set<Long> rivals =
        versions.stream()
            .filter(it -> !history.has(it.job()) && !graph.writersOf(it.table()).isEmpty())
            .map(TableVersionRow::job)
            .collect(Collectors.toSet());
    return new OutsideChanges(
        history,
        Multimaps.index(versions, TableVersionRow::table),
        cluster.records().sentByNights(rivals),
        changed);
  }

  /** What is all gone, or was never noted, makes no job run again. */
  private static boolean differ(String before, String now) {
    return !before.isEmpty() && !now.isEmpty() && !now.equals(before);
  }

  /**
   * Whether one job wrote a table after another used it. Two runs at once may publish jobs in
   * another order than that of their ids, which therefore count only where the history is silent.
   */
  boolean isLater(EarlierJob writer, EarlierJob user, String table) {
    return latest(table, it -> it.job() == writer.id())
        .flatMap(
            written ->
                latest(table, it -> it.job() == user.id() || hasRead(user, it))
                    .filter(used -> !used.equals(written))
                    .map(written::isAfter))
        .orElse(writer.id() > user.id());
  }

  private Optional<Instant> latest(String table, Predicate<TableVersionRow> test) {
    return versions.get(table).stream()
        .filter(test)
        .map(TableVersionRow::published)
        .max(Comparator.naturalOrder());
  }

  private static boolean hasRead(EarlierJob job, TableVersionRow version) {
    return (", " + job.inputs() + ",")
        .contains(", %s@%d,".formatted(version.table(), version.version()));
  }

  /**
   * The last job that has corrected a table since a job saw it. Where two nights write one table,
   * as the days of a backfill do, neither corrects the other.
   */
  Optional<Long> correctionSince(EarlierJob job, String table) {
    return changesSince(job, table)
        .filter(other -> !otherNights.contains(other))
        .max(Long::compare);
  }

  boolean anotherNightWroteSince(EarlierJob job, String table) {
    return changesSince(job, table).anyMatch(otherNights::contains);
  }

  /** A transaction does not list what it read, so the time of its note stands for that. */
  Stream<Long> changesSince(EarlierJob job, String table) {
    Instant seen =
        versions.get(table).stream()
            .filter(it -> hasRead(job, it))
            .map(TableVersionRow::published)
            .min(Comparator.naturalOrder())
            .orElseGet(() -> history.noteBefore(job).orElse(job).submitted());
    return versions.get(table).stream()
        .filter(it -> it.published().isAfter(seen))
        .map(TableVersionRow::job)
        .filter(other -> !history.has(other));
  }
}
