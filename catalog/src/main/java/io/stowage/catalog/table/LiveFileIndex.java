package io.stowage.catalog.table;

import com.google.common.collect.Maps;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds the tables that have a file, and keeps its holders the same in all of them.
 *
 * <p>A file usually belongs to one table. It belongs to two while a transaction works on a private
 * copy of the table. Each of the two has its own {@link AttemptFileGroup}, in which only the files
 * that it needs have holders.
 */
final class LiveFileIndex {
  /** How many live files a worker holds, and their size. */
  static final class Holdings {
    long files;
    long bytes;
  }

  private final NavigableMap<Long, List<String>> keysOfAttempt = new TreeMap<>();
  private final Map<WorkerId, Holdings> holdings = new HashMap<>();
  private final Function<String, TableVersionSet> versionsOf;

  LiveFileIndex(Function<String, TableVersionSet> versionsOf) {
    this.versionsOf = versionsOf;
  }

  /** The attempts that wrote any live file. */
  Set<Long> attempts() {
    return keysOfAttempt.keySet();
  }

  /** Those of them that may have files in this range, in order. */
  Set<Long> attemptsIn(FileIdRange range) {
    return keysOfAttempt
        .subMap(
            range.from().map(FileId::attempt).orElse(Long.MIN_VALUE), true,
            range.before().map(FileId::attempt).orElse(Long.MAX_VALUE), true)
        .keySet();
  }

  /** The tables that have any of an attempt's files, in order. */
  List<String> keysOf(long attempt) {
    return keysOfAttempt.getOrDefault(attempt, List.of());
  }

  /** A figure for each worker that holds any file. */
  Map<WorkerId, Long> byWorker(ToLongFunction<Holdings> figure) {
    return Maps.transformValues(
        Maps.filterValues(holdings, held -> held.files > 0), figure::applyAsLong);
  }

  /** The attempts of a range in which a worker holds any file. It never reads the disk. */
  Stream<Long> attemptsOf(WorkerId worker, FileIdRange range) {
    BitSet number = WorkerNumbers.of(List.of(worker));
    return attemptsIn(range).stream().filter(attempt -> isHeldByAny(attempt, number));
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
    return keysOf(attempt).stream()
        .map(key -> versionsOf.apply(key).group(attempt))
        .reduce(AttemptFileGroup::withMissingHoldersFrom);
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
  }

  /** Updates the counts of replicas after an attempt's {@link #group} has changed. */
  void recount(Optional<AttemptFileGroup> before, Optional<AttemptFileGroup> after) {
    if (before.isPresent() && after.isPresent()) {
      after.get().holderLists().changedSince(before.get().holderLists()).stream()
          .forEach(i -> recount(after.get(), i, before.get().holders(i), after.get().holders(i)));
    } else {
      before.ifPresent(group -> count(group, -1));
      after.ifPresent(group -> count(group, 1));
    }
  }

  /** Likewise, for one file. */
  void recount(AttemptFileGroup group, int index, List<WorkerId> before, List<WorkerId> after) {
    long size = group.get(index, AttemptFileGroup.Attribute.SIZE);
    count(before, -1, size);
    count(after, 1, size);
  }

  private void count(AttemptFileGroup group, int times) {
    for (int i = 0; i < group.size(); i++) {
      count(group.holders(i), times, group.get(i, AttemptFileGroup.Attribute.SIZE));
    }
  }

  private void count(List<WorkerId> holders, int files, long size) {
    for (WorkerId holder : holders) {
      Holdings held = holdings.computeIfAbsent(holder, _ -> new Holdings());
      held.files += files;
      held.bytes += files * size;
    }
  }
}
