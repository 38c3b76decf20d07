package io.stowage.cli.night;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.cli.night.NightRecords.TableVersionRow;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What others have done to a night's tables and files.
 *
 * @param versions all that the history has of each table
 * @param otherNights the jobs among their writers that other nights have sent
 * @param withChangedFiles the jobs whose external inputs are not as they were
 */
record OutsideChanges(
    NightHistory history,
    ListMultimap<String, TableVersionRow> versions,
    Set<Long> otherNights,
    Set<Integer> withChangedFiles) {
  static OutsideChanges find(
      JobDependencyGraph graph,
      NightHistory history,
      RetryingJobSubmitter cluster,
      boolean looksAtFiles)
      throws SQLException {
    Set<String> tables = new TreeSet<>();
    Set<Integer> withChangedFiles = new HashSet<>();
    for (int job = 0; job < graph.jobs().size(); job++) {
      Optional<EarlierJob> done = history.lastDone(graph.jobs().get(job));
      if (done.isEmpty()) {
        continue;
      }
      tables.addAll(graph.objects().queriedBy(job));
      tables.addAll(graph.objects().changedBy(job));
      String before = history.noteBefore(done.get()).map(NightHistory::fingerprintIn).orElse("");
      if (looksAtFiles && !before.isEmpty() && !graph.overwritesExternalInputOf(job)) {
        String now = cluster.fingerprintOf(graph.jobs().get(job));
        if (!now.isEmpty() && !now.equals(before)) {
          withChangedFiles.add(job);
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
        withChangedFiles);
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
            .filter(
                it ->
                    (", " + job.inputs() + ",").contains(", %s@%d,".formatted(table, it.version())))
            .map(TableVersionRow::published)
            .min(Comparator.naturalOrder())
            .orElseGet(() -> history.noteBefore(job).orElse(job).submitted());
    return versions.get(table).stream()
        .filter(it -> it.published().isAfter(seen))
        .map(TableVersionRow::job)
        .filter(other -> !history.has(other));
  }
}
