package io.stowage.catalog.table;

import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Everything that is stored under one table name: the current version, the older versions that are
 * still pinned, and the files of all of them. It is immutable, so snapshots and long reads need no
 * lock.
 */
public final class TableVersionSet {
  static final TableVersionSet EMPTY = new TableVersionSet(Optional.empty(), List.of(), Map.of());

  private final Optional<TableVersion> current;
  private final List<TableVersion> retired;
  private final Map<Long, AttemptFileGroup> groups;

  TableVersionSet(
      Optional<TableVersion> current,
      List<TableVersion> retired,
      Map<Long, AttemptFileGroup> groups) {
    this.current = current;
    this.retired = List.copyOf(retired);
    this.groups = Map.copyOf(groups);
  }

  /** Empty if the table was dropped. */
  public Optional<TableVersion> current() {
    return current;
  }

  /** Newest first. */
  public List<TableVersion> versions() {
    return Stream.concat(current.stream(), retired.stream()).toList();
  }

  /** A version's files, oldest first. */
  public Stream<DataFile> files(TableVersion version) {
    return version.members().entrySet().stream()
        .flatMap(members -> members.getValue().stream().mapToObj(group(members.getKey())::file));
  }

  public TableManifest manifest(TableVersion version) {
    Comparator<DataFile> order =
        version.table().layout().partitioning() instanceof TablePartitioning.Partitioned partitioned
            ? Comparator.comparing(
                file -> file.interval().from().orElse(null),
                Comparator.nullsFirst(partitioned.scheme().routing()::compare))
            : Comparator.comparingInt(DataFile::partition);
    return new TableManifest(version.table(), files(version).sorted(order).toList());
  }

  AttemptFileGroup group(long attempt) {
    return Objects.requireNonNull(groups.get(attempt));
  }

  Map<Long, AttemptFileGroup> groups() {
    return groups;
  }

  List<TableVersion> retired() {
    return retired;
  }

  /**
   * Returns the file's holders, or empty if no version has the file. The file's attempt must be one
   * that wrote to this table.
   */
  Optional<List<WorkerId>> holders(FileId file) {
    AttemptFileGroup group = group(file.attempt());
    int index = group.indexOf(file);
    return needs(file.attempt(), index) ? Optional.of(group.holders(index)) : Optional.empty();
  }

  boolean needs(long attempt, int index) {
    return (current.isPresent() && current.get().has(attempt, index))
        || retired.stream().anyMatch(version -> version.has(attempt, index));
  }

  /** Retires the current version in favour of the next, if any. */
  TableVersionSet succeededBy(Optional<TableVersion> next) {
    return new TableVersionSet(next, versions(), groups);
  }

  TableVersionSet with(Collection<AttemptFileGroup> changed) {
    Map<Long, AttemptFileGroup> all = new HashMap<>(groups);
    changed.forEach(group -> all.put(group.attempt, group));
    return new TableVersionSet(current, retired, all);
  }

  /** Forgets the retired versions that are not pinned, and the files that only they had. */
  TableVersionSet pruned(Predicate<TableVersion> pinned) {
    List<TableVersion> kept = retired.stream().filter(pinned).toList();
    if (kept.size() == retired.size()) {
      return this;
    }
    Map<Long, BitSet> needed = new HashMap<>();
    Stream.concat(current.stream(), kept.stream())
        .forEach(
            version ->
                version
                    .members()
                    .forEach(
                        (attempt, positions) ->
                            needed.computeIfAbsent(attempt, _ -> new BitSet()).or(positions)));
    Map<Long, AttemptFileGroup> remaining = new HashMap<>();
    needed.forEach(
        (attempt, positions) -> {
          AttemptFileGroup group = group(attempt);
          Map<Integer, List<WorkerId>> unheld = new HashMap<>();
          for (int i = positions.nextClearBit(0);
              i < group.size();
              i = positions.nextClearBit(i + 1)) {
            unheld.put(i, List.of());
          }
          remaining.put(attempt, unheld.isEmpty() ? group : group.withHolders(unheld));
        });
    return new TableVersionSet(current, kept, remaining);
  }
}
