package io.stowage.catalog.table;

import com.google.common.collect.Maps;
import io.stowage.catalog.reply.SoleCopySearch;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells and changes which workers hold each live file, in all the tables that have it. */
public final class ReplicaDirectory {
  private final TableMetadataStore tables;
  private final LiveFileIndex liveFiles;

  ReplicaDirectory(TableMetadataStore tables, LiveFileIndex liveFiles) {
    this.tables = tables;
    this.liveFiles = liveFiles;
  }

  public boolean hasFilesOf(long attempt) {
    return liveFiles.has(attempt);
  }

  /** The tables that a file is live in. */
  public Stream<String> tablesOf(FileId file) {
    return liveFiles.keysOf(file.attempt()).stream()
        .filter(name -> tables.versionsOf(name).holders(file).isPresent());
  }

  /** Empty unless the file is live. */
  public Optional<List<WorkerId>> holders(FileId file) {
    return liveFiles.holders(file);
  }

  /**
   * The present {@link #holders} of these files. Call it without the lock, as kept files are slow.
   */
  public Function<FileId, Optional<List<WorkerId>>> holdersOf(List<FileId> files) {
    Map<FileId, List<WorkerId>> inTables = new HashMap<>();
    files.forEach(
        file -> liveFiles.holdersInTables(file).ifPresent(holders -> inTables.put(file, holders)));
    KeptFileStore kept = liveFiles.kept().snapshot();
    return file ->
        Optional.ofNullable(inTables.get(file))
            .or(() -> kept.get(file.attempt()).flatMap(group -> group.holders(file)));
  }

  /** The sizes and checksums of these live files. */
  public List<DataFile> filesForCopying(List<FileId> files) {
    return liveFiles.filesForCopying(files);
  }

  /** The deletion vectors that a data file has in any version of any table. */
  public Stream<FileId> deletionVectorsOf(FileId file) {
    return liveFiles.keysOf(file.attempt()).stream()
        .flatMap(key -> tables.versionsOf(key).deletionVectorsOf(file));
  }

  /** How many live files each worker holds. */
  public Map<WorkerId, Long> replicaCounts() {
    return liveFiles.holdings().files();
  }

  /** The size of the live files that each worker holds. */
  public Map<WorkerId, Long> replicaBytes() {
    return liveFiles.holdings().bytes();
  }

  /** The {@link io.stowage.model.table.FileDigests} of the live files that a worker holds. */
  public List<Long> replicaDigests(WorkerId worker) {
    return liveFiles.holdings().digestsOf(worker);
  }

  /** The attempts of a range in which a worker is listed for any file, in order. */
  public List<Long> attemptsOf(WorkerId worker, FileIdRange range) {
    return liveFiles.holdings().holdsAny(worker)
        ? liveFiles.attemptsOf(worker, range).toList()
        : List.of();
  }

  /**
   * Gives new holders to those of these files that are live. Returns the files whose holders
   * changed.
   */
  public List<FileId> changeHolders(
      Collection<FileId> files, BiFunction<FileId, List<WorkerId>, List<WorkerId>> change) {
    List<FileId> changed = new ArrayList<>();
    files.stream()
        .collect(Collectors.groupingBy(FileId::attempt, TreeMap::new, Collectors.toList()))
        .forEach(
            (attempt, ids) ->
                liveFiles
                    .group(attempt)
                    .ifPresent(group -> changed.addAll(changeHolders(group, ids, change))));
    return changed;
  }

  private List<FileId> changeHolders(
      AttemptFileGroup group,
      List<FileId> files,
      BiFunction<FileId, List<WorkerId>, List<WorkerId>> change) {
    Map<Integer, List<WorkerId>> changes = new TreeMap<>();
    for (FileId file : files) {
      int index = group.indexOf(file);
      if (holders(file).isPresent()) {
        List<WorkerId> holders = change.apply(file, group.holders(index));
        if (!holders.equals(group.holders(index)) && changes.put(index, holders) == null) {
          liveFiles.holdings().recount(group, index, group.holders(index), holders);
        }
      }
    }
    for (String key : liveFiles.keysOf(group.attempt)) {
      TableVersionSet versionSet = tables.versionsOf(key);
      var own = Maps.filterKeys(changes, index -> versionSet.needs(group.attempt, index));
      if (!own.isEmpty()) {
        tables.storeHolders(
            key, versionSet.with(List.of(versionSet.group(group.attempt).withHolders(own))));
      }
    }
    if (!changes.isEmpty()) {
      liveFiles.kept().changeHolders(group.attempt, changes);
    }
    return changes.keySet().stream().map(group::id).toList();
  }

  /** See {@link LiveFileIndex#missingFrom}. */
  public List<FileId> missingFrom(WorkerId worker, Set<FileId> present, FileIdRange range) {
    return liveFiles.missingFrom(worker, present, range);
  }

  /** See {@link LiveFileIndex#filesAfter}. */
  public List<DataFile> filesAfter(Optional<FileId> after, int replicas) {
    return liveFiles.filesAfter(after, replicas);
  }

  /** See {@link LiveFileIndex#findSoleCopy}. Jobs can do without a second layout. */
  public SoleCopySearch findSoleCopy(List<WorkerId> stopping, List<WorkerId> running, long first) {
    return liveFiles.findSoleCopy(stopping, Set.copyOf(running), first, this::isInSecondLayout);
  }

  /** Whether a file is live, and belongs to a second layout. */
  public boolean isInSecondLayout(FileId file) {
    return tablesOf(file).anyMatch(name -> tables.versionsOf(name).isInSecondLayout(file));
  }

  /** The different lists of workers that hold the own files of a current or kept version. */
  public List<List<WorkerId>> holderListsOf(TableVersion version) {
    return TableVersionSet.EMPTY
        .with(liveFiles.groupsOf(version))
        .holderLists(version.ownFiles())
        .toList();
  }
}
