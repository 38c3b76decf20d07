package io.stowage.catalog.table;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds the tables that have a file, and keeps its holders the same in all of them.
 *
 * <p>A file usually belongs to one table. It belongs to two while a transaction works on a private
 * copy of the table. Each of the two has its own {@link AttemptFileGroup}, in which only the files
 * that it needs have holders.
 */
final class LiveFileIndex {
  private final NavigableMap<Long, List<String>> keysOfAttempt = new TreeMap<>();
  private final Multiset<WorkerId> replicaCounts = HashMultiset.create();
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

  Multiset<WorkerId> replicaCounts() {
    return replicaCounts;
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
    int files = before.or(() -> after).map(AttemptFileGroup::size).orElse(0);
    for (int i = 0; i < files; i++) {
      List<WorkerId> old = before.isPresent() ? before.get().holders(i) : List.of();
      List<WorkerId> now = after.isPresent() ? after.get().holders(i) : List.of();
      if (!old.equals(now)) {
        uncount(old);
        replicaCounts.addAll(now);
      }
    }
  }

  void uncount(List<WorkerId> holders) {
    holders.forEach(replicaCounts::remove);
  }
}
