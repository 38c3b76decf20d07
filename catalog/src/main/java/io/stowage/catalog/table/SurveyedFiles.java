package io.stowage.catalog.table;

import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** All the files that one call of the {@link ReplicaSurvey} looks after. */
public final class SurveyedFiles {
  /** A kept file may be anywhere, and repair's reports give this name for its table. */
  private static final Table HISTORY =
      new Table(
          "system.table_history",
          List.of(),
          new Layout(new TablePartitioning.Unpartitioned(1), List.of()),
          0,
          0,
          List.of(),
          TableStatistics.empty(0));

  final Map<String, TableVersionSet> versionSets;
  final Set<Long> contestedAttempts;
  final KeptFileStore kept;

  /** See {@link KeptFileStore#takeChanged}. */
  final Optional<Set<Long>> changedAttempts;

  private final TableMetadataStore tables;
  private final Object stateLock;

  /** To be made under the lock that guards the tables, and used without it. */
  public SurveyedFiles(TableMetadataStore tables, ClusterTopology topology, Object stateLock) {
    this.tables = tables;
    this.stateLock = stateLock;
    versionSets = tables.allVersionSets();
    contestedAttempts = tables.liveFiles().contestedAttempts(topology);
    kept = tables.liveFiles().kept().snapshot();
    changedAttempts = tables.liveFiles().kept().takeChanged();
  }

  /**
   * The files of an attempt that only the history has, as an old version of a table. A deletion
   * vector comes with its data file, which it must follow.
   */
  TableVersionSet keptOf(long attempt) {
    return kept.get(attempt).map(this::asTable).orElse(TableVersionSet.EMPTY);
  }

  private TableVersionSet asTable(KeptFileGroup group) {
    long attempt = group.files().attempt;
    Map<Long, AttemptFileGroup> groups = new HashMap<>(Map.of(attempt, group.files()));
    List<TableVersionSet> sharers;
    synchronized (stateLock) {
      sharers = tables.liveFiles().keysOf(attempt).stream().map(tables::versionsOf).toList();
      group.dataFiles().values().stream()
          .map(FileId::attempt)
          .distinct()
          .forEach(
              data -> tables.liveFiles().group(data).ifPresent(live -> groups.put(data, live)));
    }
    List<FileId> files = new ArrayList<>();
    Map<FileId, FileId> vectors = new LinkedHashMap<>();
    IntStream.range(0, group.files().size())
        .filter(i -> group.keeps(i) && sharers.stream().noneMatch(table -> table.needs(attempt, i)))
        .forEach(
            i -> {
              FileId dataFile = group.dataFiles().get(i);
              if (dataFile == null) {
                files.add(group.files().id(i));
              } else if (groups.containsKey(dataFile.attempt())) {
                files.add(dataFile);
                vectors.put(dataFile, group.files().id(i));
              }
            });
    LongFunction<AttemptFileGroup> known = each -> Objects.requireNonNull(groups.get(each));
    var version =
        new TableVersion(
            HISTORY,
            attempt,
            StoredFileSet.of(files.stream(), known),
            DeletionVectorIndex.of(vectors, known),
            Map.of(),
            Optional.empty());
    return new TableVersionSet(Optional.empty(), List.of(version), groups, TableGoals.NONE);
  }
}
