package io.stowage.catalog.table;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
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
public final class TableStore {
  private final NavigableMap<String, Lineage> lineages = new TreeMap<>();
  private final Map<Long, String> tableOfAttempt = new HashMap<>();
  private final Multiset<Long> pins = HashMultiset.create();
  private final Multiset<WorkerId> holdings = HashMultiset.create();

  /**
   * A cache of the tables' sizes. It is filled on demand, since only some tables count against a
   * limit.
   */
  private final Map<String, Long> sizes = new HashMap<>();

  private final LongConsumer onLoss;

  /** {@code onLoss} is told the attempt that wrote any files that stop being live. */
  public TableStore(Map<String, Lineage> stored, LongConsumer onLoss) {
    this.onLoss = onLoss;
    stored.forEach(this::store);
  }

  /** A view, by name. */
  public NavigableMap<String, Lineage> lineages() {
    return Collections.unmodifiableNavigableMap(lineages);
  }

  public Lineage lineage(String name) {
    return lineages.getOrDefault(name, Lineage.EMPTY);
  }

  public Optional<Table> table(String name) {
    return lineage(name).current().map(Version::table);
  }

  public Optional<Manifest> manifest(String name) {
    return lineage(name).current().map(lineage(name)::manifest);
  }

  /** The size of one copy of a table's files; 0 if there is no such table. */
  public long bytes(String name) {
    Lineage lineage = lineage(name);
    return lineage
        .current()
        .map(
            version ->
                sizes.computeIfAbsent(
                    name, _ -> lineage.files(version).mapToLong(DataFile::size).sum()))
        .orElse(0L);
  }

  /** Returns the manifest of a version that is current or pinned. */
  public Manifest manifest(String name, long version) {
    Lineage lineage = lineage(name);
    return lineage.manifest(
        lineage.versions().stream()
            .filter(each -> each.number() == version)
            .findAny()
            .orElseThrow());
  }

  public void pin(long version) {
    pins.add(version);
  }

  public void unpin(String name, long version) {
    pins.remove(version);
    store(name, lineage(name).pruned(this::isPinned));
  }

  /**
   * Makes a new version current.
   *
   * @param files some of the present version's, and those that {@code attempt} wrote
   */
  public void publish(Table table, long attempt, List<DataFile> files) {
    sizes.remove(table.name());
    Lineage lineage = lineage(table.name());
    List<DataFile> written = files.stream().filter(file -> file.id().attempt() == attempt).toList();
    if (!written.isEmpty()) {
      lineage = lineage.with(List.of(FileGroup.of(attempt, table.layout().spread(), written)));
    }
    SortedMap<Long, BitSet> members = new TreeMap<>();
    for (DataFile file : files) {
      members
          .computeIfAbsent(file.id().attempt(), _ -> new BitSet())
          .set(lineage.group(file.id().attempt()).indexOf(file.id()));
    }
    store(
        table.name(),
        lineage.succeededBy(Optional.of(new Version(table, members))).pruned(this::isPinned));
  }

  public void drop(String name) {
    sizes.remove(name);
    store(name, lineage(name).succeededBy(Optional.empty()).pruned(this::isPinned));
  }

  public boolean hasFilesOf(long attempt) {
    return tableOfAttempt.containsKey(attempt);
  }

  /** The table that a live file belongs to. */
  public Optional<String> tableOf(FileId file) {
    return Optional.ofNullable(tableOfAttempt.get(file.attempt()))
        .filter(name -> lineage(name).holders(file).isPresent());
  }

  /** Empty unless the file is live. */
  public Optional<List<WorkerId>> holders(FileId file) {
    return Optional.ofNullable(tableOfAttempt.get(file.attempt()))
        .flatMap(name -> lineage(name).holders(file));
  }

  /** How many live files each worker holds. */
  public Map<WorkerId, Long> holdings() {
    Map<WorkerId, Long> counts = new TreeMap<>();
    holdings.forEachEntry((worker, count) -> counts.put(worker, (long) count));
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
                changed.addAll(changeHolders(name, lineage(name).group(attempt), ids, change));
              }
            });
    return changed;
  }

  private List<FileId> changeHolders(
      String name,
      FileGroup group,
      List<FileId> files,
      BiFunction<FileId, List<WorkerId>, List<WorkerId>> change) {
    Lineage lineage = lineage(name);
    Map<Integer, List<WorkerId>> changes = new TreeMap<>();
    for (FileId file : files) {
      int index = group.indexOf(file);
      if (lineage.needs(group.attempt, index)) {
        List<WorkerId> holders = change.apply(file, group.holders(index));
        if (!holders.equals(group.holders(index)) && changes.put(index, holders) == null) {
          group.holders(index).forEach(holdings::remove);
          holdings.addAll(holders);
        }
      }
    }
    if (!changes.isEmpty()) {
      lineages.put(name, lineage.with(List.of(group.withHolders(changes))));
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
        == holdings.count(worker)) {
      return List.of();
    }
    List<FileId> missing = new ArrayList<>();
    tableOfAttempt.forEach(
        (attempt, name) -> {
          FileGroup group = lineage(name).group(attempt);
          for (int i = 0; i < group.size(); i++) {
            if (group.holders(i).contains(worker) && !present.contains(group.id(i))) {
              missing.add(group.id(i));
            }
          }
        });
    return missing;
  }

  private boolean isPinned(Version version) {
    return pins.contains(version.number());
  }

  private void store(String name, Lineage next) {
    Map<Long, FileGroup> before = lineage(name).groups();
    before.forEach(
        (attempt, group) -> {
          if (!group.equals(next.groups().get(attempt))) {
            onLoss.accept(attempt);
            tableOfAttempt.remove(attempt);
            IntStream.range(0, group.size())
                .forEach(i -> group.holders(i).forEach(holdings::remove));
          }
        });
    next.groups()
        .forEach(
            (attempt, group) -> {
              if (!group.equals(before.get(attempt))) {
                tableOfAttempt.put(attempt, name);
                IntStream.range(0, group.size()).forEach(i -> holdings.addAll(group.holders(i)));
              }
            });
    if (next.versions().isEmpty()) {
      lineages.remove(name);
    } else {
      lineages.put(name, next);
    }
  }
}
