package io.stowage.catalog.table;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Stores the tables, the pins on their versions, and the holders of their files. A file is
 * <em>live</em> while a current or pinned version includes it.
 */
public final class TableMetadataStore {
  private final NavigableMap<String, TableVersionSet> versionSets = new TreeMap<>();
  private final Map<Long, String> tableOfAttempt = new HashMap<>();
  private final Multiset<Long> pins = HashMultiset.create();
  private final Multiset<WorkerId> replicaCounts = HashMultiset.create();

  /**
   * A cache of the tables' sizes. It is filled on demand, since only some tables count against a
   * limit.
   */
  private final Map<String, Long> sizes = new HashMap<>();

  private final LongConsumer onLoss;

  /** {@code onLoss} is told the attempt that wrote any files that stop being live. */
  public TableMetadataStore(Map<String, TableVersionSet> stored, LongConsumer onLoss) {
    this.onLoss = onLoss;
    stored.forEach(this::store);
  }

  /** A view, by name. */
  public NavigableMap<String, TableVersionSet> versionSets() {
    return Collections.unmodifiableNavigableMap(versionSets);
  }

  public TableVersionSet versionsOf(String name) {
    return versionSets.getOrDefault(name, TableVersionSet.EMPTY);
  }

  public Optional<Table> table(String name) {
    return versionsOf(name).current().map(TableVersion::table);
  }

  public Optional<TableManifest> manifest(String name) {
    return versionsOf(name).current().map(versionsOf(name)::manifest);
  }

  /** The size of one copy of a table's files; 0 if there is no such table. */
  public long bytes(String name) {
    TableVersionSet versionSet = versionsOf(name);
    return versionSet
        .current()
        .map(
            version ->
                sizes.computeIfAbsent(
                    name, _ -> versionSet.files(version).mapToLong(DataFile::size).sum()))
        .orElse(0L);
  }

  /** Returns the manifest of a version that is current or pinned. */
  public TableManifest manifest(String name, long version) {
    TableVersionSet versionSet = versionsOf(name);
    return versionSet.manifest(
        versionSet.versions().stream()
            .filter(each -> each.number() == version)
            .findAny()
            .orElseThrow());
  }

  public void pin(long version) {
    pins.add(version);
  }

  public void unpin(String name, long version) {
    pins.remove(version);
    store(name, versionsOf(name).pruned(this::isPinned));
  }

  /**
   * Makes a new version current.
   *
   * @param files some of the present version's, and those that {@code attempt} wrote
   */
  public void publish(Table table, long attempt, List<DataFile> files) {
    sizes.remove(table.name());
    TableVersionSet versionSet = versionsOf(table.name());
    List<DataFile> written = files.stream().filter(file -> file.id().attempt() == attempt).toList();
    if (!written.isEmpty()) {
      versionSet =
          versionSet.with(
              List.of(AttemptFileGroup.of(attempt, table.layout().partitioning(), written)));
    }
    SortedMap<Long, BitSet> members = new TreeMap<>();
    for (DataFile file : files) {
      members
          .computeIfAbsent(file.id().attempt(), _ -> new BitSet())
          .set(versionSet.group(file.id().attempt()).indexOf(file.id()));
    }
    store(
        table.name(),
        versionSet
            .succeededBy(Optional.of(new TableVersion(table, members)))
            .pruned(this::isPinned));
  }

  public void drop(String name) {
    sizes.remove(name);
    store(name, versionsOf(name).succeededBy(Optional.empty()).pruned(this::isPinned));
  }

  public boolean hasFilesOf(long attempt) {
    return tableOfAttempt.containsKey(attempt);
  }

  /** The table that a live file belongs to. */
  public Optional<String> tableOf(FileId file) {
    return Optional.ofNullable(tableOfAttempt.get(file.attempt()))
        .filter(name -> versionsOf(name).holders(file).isPresent());
  }

  /** Empty unless the file is live. */
  public Optional<List<WorkerId>> holders(FileId file) {
    return Optional.ofNullable(tableOfAttempt.get(file.attempt()))
        .flatMap(name -> versionsOf(name).holders(file));
  }

  /** How many live files each worker holds. */
  public Map<WorkerId, Long> replicaCounts() {
    Map<WorkerId, Long> counts = new TreeMap<>();
    replicaCounts.forEachEntry((worker, count) -> counts.put(worker, (long) count));
    return counts;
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
            (attempt, ids) -> {
              String name = tableOfAttempt.get(attempt);
              if (name != null) {
                changed.addAll(changeHolders(name, versionsOf(name).group(attempt), ids, change));
              }
            });
    return changed;
  }

  private List<FileId> changeHolders(
      String name,
      AttemptFileGroup group,
      List<FileId> files,
      BiFunction<FileId, List<WorkerId>, List<WorkerId>> change) {
    TableVersionSet versionSet = versionsOf(name);
    Map<Integer, List<WorkerId>> changes = new TreeMap<>();
    for (FileId file : files) {
      int index = group.indexOf(file);
      if (versionSet.needs(group.attempt, index)) {
        List<WorkerId> holders = change.apply(file, group.holders(index));
        if (!holders.equals(group.holders(index)) && changes.put(index, holders) == null) {
          group.holders(index).forEach(replicaCounts::remove);
          replicaCounts.addAll(holders);
        }
      }
    }
    if (!changes.isEmpty()) {
      versionSets.put(name, versionSet.with(List.of(group.withHolders(changes))));
    }
    return changes.keySet().stream().map(group::id).toList();
  }

  /**
   * The files that a worker is listed for but does not have.
   *
   * @param present the files that it has, and is listed for if they are live
   */
  public List<FileId> missingFrom(WorkerId worker, Set<FileId> present) {
    // Compare the counts first, so that restarting a cluster does not scan all files for each
    // worker.
    if (present.stream().filter(file -> tableOf(file).isPresent()).count()
        == replicaCounts.count(worker)) {
      return List.of();
    }
    List<FileId> missing = new ArrayList<>();
    tableOfAttempt.forEach(
        (attempt, name) -> {
          AttemptFileGroup group = versionsOf(name).group(attempt);
          for (int i = 0; i < group.size(); i++) {
            if (group.holders(i).contains(worker) && !present.contains(group.id(i))) {
              missing.add(group.id(i));
            }
          }
        });
    return missing;
  }

  private boolean isPinned(TableVersion version) {
    return pins.contains(version.number());
  }

  private void store(String name, TableVersionSet next) {
    Map<Long, AttemptFileGroup> before = versionsOf(name).groups();
    before.forEach(
        (attempt, group) -> {
          if (!group.equals(next.groups().get(attempt))) {
            onLoss.accept(attempt);
            tableOfAttempt.remove(attempt);
            IntStream.range(0, group.size())
                .forEach(i -> group.holders(i).forEach(replicaCounts::remove));
          }
        });
    next.groups()
        .forEach(
            (attempt, group) -> {
              if (!group.equals(before.get(attempt))) {
                tableOfAttempt.put(attempt, name);
                IntStream.range(0, group.size())
                    .forEach(i -> replicaCounts.addAll(group.holders(i)));
              }
            });
    if (next.versions().isEmpty()) {
      versionSets.remove(name);
    } else {
      versionSets.put(name, next);
    }
  }
}
