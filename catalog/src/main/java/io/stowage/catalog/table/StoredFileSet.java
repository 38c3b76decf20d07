package io.stowage.catalog.table;

import com.google.common.collect.Sets;
import io.stowage.model.table.FileId;
import java.util.BitSet;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * A set of one table's files, at one bit for each file.
 *
 * @param positions for each attempt, the positions of the files in its {@link AttemptFileGroup}. It
 *     must not be modified afterwards.
 */
record StoredFileSet(SortedMap<Long, BitSet> positions) {
  static final StoredFileSet EMPTY = new StoredFileSet(Collections.emptySortedMap());

  static StoredFileSet of(Stream<FileId> files, LongFunction<AttemptFileGroup> groups) {
    SortedMap<Long, BitSet> positions = new TreeMap<>();
    files.forEach(
        file ->
            positions
                .computeIfAbsent(file.attempt(), _ -> new BitSet())
                .set(groups.apply(file.attempt()).indexOf(file)));
    return new StoredFileSet(positions);
  }

  boolean contains(long attempt, int index) {
    BitSet ofAttempt = positions.get(attempt);
    return ofAttempt != null && index >= 0 && ofAttempt.get(index);
  }

  /** Returns one value for each file, oldest first, made from its group and its position there. */
  <T> Stream<T> map(
      LongFunction<AttemptFileGroup> groups, BiFunction<AttemptFileGroup, Integer, T> mapping) {
    return positions.entrySet().stream()
        .flatMap(
            ofAttempt -> {
              AttemptFileGroup group = groups.apply(ofAttempt.getKey());
              return ofAttempt.getValue().stream().mapToObj(index -> mapping.apply(group, index));
            });
  }

  /** These files without those {@code before}, and with those {@code after}. */
  StoredFileSet replacing(StoredFileSet before, StoredFileSet after) {
    SortedMap<Long, BitSet> next = new TreeMap<>(positions);
    for (long attempt : Sets.union(before.positions.keySet(), after.positions.keySet())) {
      BitSet files = (BitSet) of(attempt).clone();
      files.andNot(before.of(attempt));
      files.or(after.of(attempt));
      next.compute(attempt, (_, _) -> files.isEmpty() ? null : files);
    }
    return new StoredFileSet(next);
  }

  /** These files without the others. */
  StoredFileSet minus(StoredFileSet others) {
    SortedMap<Long, BitSet> rest = new TreeMap<>();
    positions.forEach(
        (attempt, own) -> {
          if (!own.equals(others.positions.get(attempt))) {
            BitSet files = (BitSet) own.clone();
            files.andNot(others.of(attempt));
            rest.compute(attempt, (_, _) -> files.isEmpty() ? null : files);
          }
        });
    return new StoredFileSet(rest);
  }

  StoredFileSet plus(StoredFileSet others) {
    return replacing(EMPTY, others);
  }

  long bytes(LongFunction<AttemptFileGroup> groups) {
    return positions.entrySet().stream()
        .mapToLong(ofAttempt -> groups.apply(ofAttempt.getKey()).bytes(ofAttempt.getValue()))
        .sum();
  }

  long size() {
    return positions.values().stream().mapToLong(BitSet::cardinality).sum();
  }

  boolean isEmpty() {
    return positions.values().stream().allMatch(BitSet::isEmpty);
  }

  /** Those of a few other files that are in this set too. */
  StoredFileSet among(StoredFileSet others) {
    SortedMap<Long, BitSet> common = new TreeMap<>();
    others.positions.forEach(
        (attempt, theirs) -> {
          BitSet files = (BitSet) theirs.clone();
          files.and(of(attempt));
          common.put(attempt, files);
        });
    return new StoredFileSet(common);
  }

  /** The files of the attempts after this number. */
  StoredFileSet after(long number) {
    return new StoredFileSet(new TreeMap<>(positions).tailMap(number, false));
  }

  private BitSet of(long attempt) {
    return positions.getOrDefault(attempt, new BitSet());
  }
}
