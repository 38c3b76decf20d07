package io.stowage.catalog.table;

import com.google.common.collect.Iterators;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.SoleCopySearch;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the tables that have a file, and keeps its holders the same in all of them.
 *
 * <p>A file usually belongs to one table. It belongs to two while a transaction works on a private
 * copy of the table. Each of the two has its own {@link AttemptFileGroup}, in which only the files
 * that it needs have holders. Clones share files in the same way, and so does the {@link
 * KeptFileStore}.
 */
final class LiveFileIndex {
  /** Commands wait while one step of a search runs. */
  private static final int FILES_PER_SEARCH = 50_000;

  /** Unpacking an attempt takes as long as looking at so many files. */
  private static final int FILES_PER_ATTEMPT = 50;

  private final NavigableMap<Long, List<String>> keysOfAttempt = new TreeMap<>();
  private WorkerHoldingCounter holdings = new WorkerHoldingCounter();
  private final Set<Long> cloned = new HashSet<>();
  private final Function<String, TableVersionSet> versionsOf;
  private KeptFileStore kept = new KeptFileStore(new PagedSortedMap(), List.of());

  LiveFileIndex(Function<String, TableVersionSet> versionsOf) {
    this.versionsOf = versionsOf;
  }

  /** Adds the kept files of a snapshot, which says what workers hold so that none need be read. */
  void load(PagedSortedMap pages, HistoryImage image) {
    kept = new KeptFileStore(pages, image.unpacked());
    holdings.load(image.holdings());
    if (!image.holdings().digests().keySet().equals(image.holdings().files().keySet())) {
      // An earlier release stored no digests.
      holdings = new WorkerHoldingCounter();
      attemptsIn(FileIdRange.ALL)
          .forEach(attempt -> holdings.recount(Optional.empty(), group(attempt)));
    }
  }

  WorkerHoldingCounter holdings() {
    return holdings;
  }

  KeptFileStore kept() {
    return kept;
  }

  /** Whether an attempt wrote any live file. */
  boolean has(long attempt) {
    return keysOfAttempt.containsKey(attempt) || kept.has(attempt);
  }

  /** The attempts that may have live files in this range, in order. */
  Iterable<Long> attemptsIn(FileIdRange range) {
    Iterator<Long> onlyKept =
        Iterators.filter(
            kept.attempts(firstOf(range), lastOf(range)).iterator(),
            attempt -> !keysOfAttempt.containsKey(attempt));
    return () ->
        Iterators.mergeSorted(
            List.of(ofTablesIn(range).iterator(), onlyKept), Comparator.naturalOrder());
  }

  private Set<Long> ofTablesIn(FileIdRange range) {
    return keysOfAttempt.subMap(firstOf(range), true, lastOf(range), true).keySet();
  }

  private static long firstOf(FileIdRange range) {
    return range.from().map(FileId::attempt).orElse(Long.MIN_VALUE);
  }

  private static long lastOf(FileIdRange range) {
    return range.before().map(FileId::attempt).orElse(Long.MAX_VALUE);
  }

  /** The tables that have any of an attempt's files, in order. */
  List<String> keysOf(long attempt) {
    return keysOfAttempt.getOrDefault(attempt, List.of());
  }

  /** The attempts of a range in which a worker holds any file, and perhaps a few more. */
  Stream<Long> attemptsOf(WorkerId worker, FileIdRange range) {
    BitSet number = WorkerNumbers.of(List.of(worker));
    return Stream.concat(
            ofTablesIn(range).stream().filter(attempt -> isHeldByAny(attempt, number)),
            kept.attemptsOf(List.of(worker), firstOf(range), lastOf(range)))
        .sorted()
        .distinct();
  }

  private boolean isHeldByAny(long attempt, BitSet workers) {
    for (String key : keysOf(attempt)) {
      if (versionsOf.apply(key).group(attempt).holderLists().hasAnyOf(workers)) {
        return true;
      }
    }
    return false;
  }

  /** Empty unless the file is live. */
  Optional<List<WorkerId>> holders(FileId file) {
    return holdersInTables(file)
        .or(() -> kept.get(file.attempt()).flatMap(group -> group.holders(file)));
  }

  /** Empty unless a current or pinned version has the file. */
  Optional<List<WorkerId>> holdersInTables(FileId file) {
    for (String key : keysOf(file.attempt())) {
      Optional<List<WorkerId>> holders = versionsOf.apply(key).holders(file);
      if (holders.isPresent()) {
        return holders;
      }
    }
    return Optional.empty();
  }

  /** An attempt's files, with the holders of all that are live in any table. */
  Optional<AttemptFileGroup> group(long attempt) {
    return Stream.concat(
            keysOf(attempt).stream().map(key -> versionsOf.apply(key).group(attempt)),
            kept.get(attempt).map(KeptFileGroup::files).stream())
        .reduce(AttemptFileGroup::withMissingHoldersFrom);
  }

  List<DataFile> filesForCopying(List<FileId> files) {
    Map<Long, AttemptFileGroup> groups = new HashMap<>();
    return files.stream()
        .map(
            file -> {
              AttemptFileGroup group =
                  groups.computeIfAbsent(file.attempt(), attempt -> group(attempt).orElseThrow());
              return group.file(group.indexOf(file)).forCopying();
            })
        .toList();
  }

  /** Notes whether a table now has any of an attempt's files. */
  void setHas(String key, long attempt, boolean has) {
    List<String> keys =
        Stream.concat(
                keysOf(attempt).stream().filter(other -> !other.equals(key)),
                has ? Stream.of(key) : Stream.empty())
            .sorted()
            .toList();
    keysOfAttempt.compute(attempt, (_, _) -> keys.isEmpty() ? null : List.copyOf(keys));
    if (keys.stream().filter(other -> !StorageKeys.isPrivate(other)).count() > 1) {
      cloned.add(attempt);
    } else {
      cloned.remove(attempt);
    }
    kept.noteChanged(attempt);
  }

  /** The attempts whose files belong to published tables that want them on different workers. */
  Set<Long> contestedAttempts(ClusterTopology topology) {
    return cloned.stream()
        .filter(
            attempt ->
                keysOf(attempt).stream()
                        .filter(key -> !StorageKeys.isPrivate(key))
                        .flatMap(key -> versionsOf.apply(key).current().stream())
                        .map(version -> placeOf(version, attempt, topology))
                        .distinct()
                        .count()
                    > 1)
        .collect(Collectors.toSet());
  }

  /**
   * Files without a declared place follow the first of their run that the table has. Each table of
   * a group with mirrors has its own choice among those.
   */
  private static Object placeOf(TableVersion version, long attempt, ClusterTopology topology) {
    TablePartitioning partitioning = version.table().layout().partitioning();
    if (partitioning instanceof TablePartitioning.Partitioned(var _, var _, Scheme slices)) {
      return topology.mirrorsOf(slices.group()).isEmpty() ? slices : version.table().name();
    }
    return List.of(partitioning, version.files().positions().getOrDefault(attempt, new BitSet()));
  }

  /**
   * The files of a range that a worker is listed for but does not have.
   *
   * @param present the files that it has, and is listed for if they are live
   */
  List<FileId> missingFrom(WorkerId worker, Set<FileId> present, FileIdRange range) {
    BitSet number = WorkerNumbers.of(List.of(worker));
    List<FileId> missing = new ArrayList<>();
    for (long attempt : attemptsOf(worker, range).toList()) {
      AttemptFileGroup group = group(attempt).orElseThrow();
      group.holderLists().positionsOf(number).stream()
          .mapToObj(group::id)
          .filter(file -> range.contains(file) && !present.contains(file))
          .forEach(missing::add);
    }
    return missing;
  }

  /**
   * The live files after an id, in order, with their holders. It ends after the file with which
   * they come to so many replicas.
   */
  List<DataFile> filesAfter(Optional<FileId> after, int replicas) {
    List<DataFile> files = new ArrayList<>();
    int room = replicas;
    for (long attempt : attemptsIn(new FileIdRange(after, Optional.empty()))) {
      AttemptFileGroup group = group(attempt).orElseThrow();
      int start =
          after
              .filter(id -> id.attempt() == attempt)
              .map(id -> Math.abs(group.indexOf(id) + 1))
              .orElse(0);
      for (int i = start; i < group.size(); i++) {
        if (!group.holders(i).isEmpty()) {
          files.add(group.file(i).forCopying());
          room -= group.holders(i).size();
          if (room <= 0) {
            return files;
          }
        }
      }
    }
    return files;
  }

  /**
   * Looks, from an attempt on, for a file that one of the {@code stopping} workers holds and none
   * of the {@code running} ones.
   */
  SoleCopySearch findSoleCopy(
      List<WorkerId> stopping, Set<WorkerId> running, long first, Predicate<FileId> isExpendable) {
    BitSet numbers = WorkerNumbers.of(stopping);
    var range = new FileIdRange(Optional.of(new FileId(first, 0, 0)), Optional.empty());
    int room = FILES_PER_SEARCH;
    for (long attempt : attemptsIn(range)) {
      if (room <= 0) {
        return new SoleCopySearch(Optional.empty(), OptionalLong.of(attempt));
      }
      AttemptFileGroup group = group(attempt).orElseThrow();
      Optional<FileId> found =
          group.holderLists().positionsOf(numbers).stream()
              .filter(i -> group.holders(i).stream().noneMatch(running::contains))
              .mapToObj(group::id)
              .filter(isExpendable.negate())
              .findFirst();
      if (found.isPresent()) {
        return new SoleCopySearch(found, OptionalLong.empty());
      }
      room -= FILES_PER_ATTEMPT + group.size();
    }
    return new SoleCopySearch(Optional.empty(), OptionalLong.empty());
  }

  /** The groups of a version whose files are all live. */
  List<AttemptFileGroup> groupsOf(TableVersion version) {
    return version.attempts().distinct().map(attempt -> group(attempt).orElseThrow()).toList();
  }
}
