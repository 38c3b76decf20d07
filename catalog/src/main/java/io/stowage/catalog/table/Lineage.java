package io.stowage.catalog.table;

import io.stowage.model.layout.Spread;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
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
public final class Lineage {
  static final Lineage EMPTY = new Lineage(Optional.empty(), List.of(), Map.of());

  private final Optional<Version> current;
  private final List<Version> retired;
  private final Map<Long, FileGroup> groups;

  Lineage(Optional<Version> current, List<Version> retired, Map<Long, FileGroup> groups) {
    this.current = current;
    this.retired = List.copyOf(retired);
    this.groups = Map.copyOf(groups);
  }

  /** Empty if the table was dropped. */
  public Optional<Version> current() {
    return current;
  }

  /** Newest first. */
  public List<Version> versions() {
    return Stream.concat(current.stream(), retired.stream()).toList();
  }

  /** A version's files, oldest first. */
  public Stream<DataFile> files(Version version) {
    return version.members().entrySet().stream()
        .flatMap(members -> members.getValue().stream().mapToObj(group(members.getKey())::file));
  }

  public Manifest manifest(Version version) {
    Comparator<DataFile> order =
        version.table().layout().spread() instanceof Spread.Partitioned partitioned
            ? Comparator.comparing(
                file -> file.interval().from().orElse(null),
                Comparator.nullsFirst(partitioned.scheme().routing()::compare))
            : Comparator.comparingInt(DataFile::partition);
    return new Manifest(version.table(), files(version).sorted(order).toList());
  }

  FileGroup group(long attempt) {
    return Objects.requireNonNull(groups.get(attempt));
  }

  Map<Long, FileGroup> groups() {
    return groups;
  }

  List<Version> retired() {
    return retired;
  }

  /**
   * Returns the file's holders, or empty if no version has the file. The file's attempt must be one
   * that wrote to this table.
   */
  Optional<List<WorkerId>> holders(FileId file) {
    FileGroup group = group(file.attempt());
    int index = group.indexOf(file);
    return needs(file.attempt(), index) ? Optional.of(group.holders(index)) : Optional.empty();
  }

  boolean needs(long attempt, int index) {
    return (current.isPresent() && current.get().has(attempt, index))
        || retired.stream().anyMatch(version -> version.has(attempt, index));
  }

  /** Retires the current version in favour of the next, if any. */
  Lineage succeededBy(Optional<Version> next) {
    return new Lineage(next, versions(), groups);
  }

  Lineage with(Collection<FileGroup> changed) {
    Map<Long, FileGroup> all = new HashMap<>(groups);
    changed.forEach(group -> all.put(group.attempt, group));
    return new Lineage(current, retired, all);
  }

  /** Forgets the retired versions that are not pinned, and the files that only they had. */
  Lineage pruned(Predicate<Version> pinned) {
    List<Version> kept = retired.stream().filter(pinned).toList();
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
    Map<Long, FileGroup> remaining = new HashMap<>();
    needed.forEach(
        (attempt, positions) -> {
          FileGroup group = group(attempt);
          Map<Integer, List<WorkerId>> unheld = new HashMap<>();
          for (int i = positions.nextClearBit(0);
              i < group.size();
              i = positions.nextClearBit(i + 1)) {
            unheld.put(i, List.of());
          }
          remaining.put(attempt, unheld.isEmpty() ? group : group.withHolders(unheld));
        });
    return new Lineage(current, kept, remaining);
  }
}
