package io.stowage.catalog.night;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.PastTableReader;
import io.stowage.catalog.schema.PrivateCopyEditor;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.VersionSplicer;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.LiveRowsId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the files that the units of a table had at a point of its timeline. They come from any
 * version that is still kept and has the unit as it was then, and best from the current one.
 */
final class PastUnitFinder {
  /** The files of some units, and the versions that they come from. */
  record FoundFiles(List<DataFile> files, List<PastTableReader.ReadableVersion> sources) {
    static final FoundFiles NONE = new FoundFiles(List.of(), List.of());

    static Optional<FoundFiles> allOf(List<Optional<FoundFiles>> parts) {
      return parts.stream().anyMatch(Optional::isEmpty)
          ? Optional.empty()
          : Optional.of(
              new FoundFiles(
                  parts.stream().flatMap(part -> part.orElseThrow().files.stream()).toList(),
                  parts.stream()
                      .flatMap(part -> part.orElseThrow().sources.stream())
                      .distinct()
                      .toList()));
    }

    /** Empty unless it has all of the others. */
    Optional<FoundFiles> without(FoundFiles others) {
      Set<LiveRowsId> taken = LiveRowsId.allOf(others.files);
      List<DataFile> rest =
          files.stream().filter(file -> !taken.contains(file.liveRowsId())).toList();
      return Optional.of(new FoundFiles(rest, sources))
          .filter(_ -> rest.size() + taken.size() == files.size());
    }
  }

  private final List<NameWrite> writes;
  private final String name;
  private final String present;
  private final PrivateCopyEditor published;
  private final VersionSplicer splicer;
  private final TableUnits units;
  private final Map<String, Optional<PastTableReader.ReadableVersion>> versions = new HashMap<>();
  private final Map<String, ListMultimap<Long, DataFile>> filesByUnit = new HashMap<>();

  /** It knows the timeline from a position on, and counts its points from there. */
  PastUnitFinder(NameTimelines timelines, UserIdentity user, String name, long from) {
    this.name = name;
    writes = timelines.read(name, from);
    present = timelines.stateOf(name);
    units = timelines.units();
    published = new PrivateCopyEditor(timelines.published(), user);
    splicer = new VersionSplicer(timelines.published().objects().tables());
    if (from != NameWrite.END && (writes.isEmpty() || writes.getFirst().at() != from)) {
      throw ReceiptRequest.overtakenAt(name);
    }
  }

  List<NameWrite> writes() {
    return writes;
  }

  /** The point just before the write at a position. */
  int pointOf(long position) {
    int point = Iterables.indexOf(writes, write -> write.at() == position);
    if (point < 0 && position != NameWrite.END) {
      throw ReceiptRequest.overtakenAt(name);
    }
    return point < 0 ? writes.size() : point;
  }

  String stateAt(int point) {
    return point == writes.size() ? present : writes.get(point).before();
  }

  Optional<PastTableReader.ReadableVersion> versionIn(String state) {
    return versions.computeIfAbsent(
        state,
        _ ->
            state.equals(present)
                ? published.current(name)
                : state.isEmpty()
                    ? Optional.empty()
                    : published.find(NameWrite.idIn(state), state));
  }

  boolean fit(FoundFiles found, TableVersion version) {
    return found.sources.stream().allMatch(source -> splicer.fit(source.version(), version));
  }

  /** Whether the timeline's units are those of this version too. */
  boolean hasUnitsOf(TableVersion version) {
    return published.current(name).stream()
        .allMatch(now -> units.agree(now.version().table(), version.table()));
  }

  /** Whether the first write to a unit from a point on has found it empty. */
  boolean wasEmpty(int point, long unit) {
    int next = nextWriteTo(point, unit);
    return next < writes.size() && TouchedUnits.covers(writes.get(next).units().fresh(), unit);
  }

  int nextWriteTo(int point, long unit) {
    return IntStream.range(point, writes.size())
        .filter(at -> writes.get(at).units().touches(unit))
        .findFirst()
        .orElse(writes.size());
  }

  Optional<FoundFiles> filesAt(int point, long unit) {
    if (wasEmpty(point, unit)) {
      return Optional.of(FoundFiles.NONE);
    }
    return IntStream.iterate(nextWriteTo(point, unit), at -> at >= point, at -> at - 1)
        .boxed()
        .flatMap(at -> filesIn(stateAt(at), unit).stream())
        .findFirst()
        .or(() -> withoutAppends(point, unit));
  }

  /**
   * A state within a mend was never kept, but the appends that follow it may still be told apart.
   */
  private Optional<FoundFiles> withoutAppends(int point, long unit) {
    Optional<FoundFiles> left = filesIn(present, unit);
    for (NameWrite write : writes.subList(point, writes.size()).reversed()) {
      if (left.isPresent() && write.units().touches(unit)) {
        NameWrite.StateChange states = write.original().orElse(write.states());
        FoundFiles later = left.get();
        left =
            TouchedUnits.overlap(write.units().edited(), Set.of(unit))
                ? Optional.empty()
                : filesIn(states.after(), unit)
                    .flatMap(after -> filesIn(states.before(), unit).flatMap(after::without))
                    .flatMap(later::without);
      }
    }
    return left;
  }

  Optional<FoundFiles> filesIn(String state, long unit) {
    long scheme =
        published.current(name).map(now -> units.schemeOf(now.version().table())).orElse(0L);
    return versionIn(state)
        .filter(
            source ->
                unit == TouchedUnits.ALL || units.schemeOf(source.version().table()) == scheme)
        .map(
            source -> {
              ListMultimap<Long, DataFile> all =
                  filesByUnit.computeIfAbsent(
                      state,
                      _ ->
                          Multimaps.index(
                              splicer.filesOf(source.version()),
                              file ->
                                  TableUnits.unitOf(
                                      source.version().table(), file.subpartition())));
              List<DataFile> files =
                  List.copyOf(unit == TouchedUnits.ALL ? all.values() : all.get(unit));
              return files.isEmpty() ? FoundFiles.NONE : new FoundFiles(files, List.of(source));
            });
  }

  /**
   * The files that an append has added to a unit. Empty if a compaction has mixed them with others.
   */
  Optional<FoundFiles> filesAddedBy(int point, long unit) {
    Optional<NameWrite.StateChange> original = writes.get(point).original();
    Optional<FoundFiles> before =
        original.isPresent() ? filesIn(original.get().before(), unit) : filesAt(point, unit);
    Optional<FoundFiles> after =
        original.isPresent() ? filesIn(original.get().after(), unit) : filesAt(point + 1, unit);
    return after.flatMap(all -> before.flatMap(all::without));
  }
}
