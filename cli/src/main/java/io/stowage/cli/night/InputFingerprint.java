package io.stowage.cli.night;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A job's external inputs at one moment. A receipt has no room for the names of their files, so it
 * keeps the count and the sum of their hashes in a few groups. All of them are still there if each
 * group still has so many with that sum.
 *
 * @param digest changes whenever the files do, but for those in {@code written}. It starts with a
 *     sign for each unreadable input.
 * @param contents changes also if a file keeps its version; empty if none can
 * @param files the hashes of all their URLs, with those last that are likely to be the newest
 * @param written by its {@linkplain ExternalInput#marks mark}, the version of each part that the
 *     night goes on to write
 */
record InputFingerprint(
    String digest, String contents, Set<Integer> files, Map<String, String> written) {
  static final InputFingerprint NONE = new InputFingerprint("", "", Set.of(), Map.of());

  /** A receipt has no room for more. The others count as changed until they are written. */
  private static final int MOST_WRITTEN = 30;

  private static final String CONTENTS = "+=";
  private static final int GROUPS = 64;
  private static final int MOST_TRIES = 20_000;

  /** The form that a {@link SendingLabel} has. */
  String text() {
    StringBuilder text = new StringBuilder(digest);
    if (!contents.isEmpty()) {
      text.append(CONTENTS).append(contents);
    }
    written.keySet().stream()
        .limit(MOST_WRITTEN)
        .forEach(mark -> text.append('+').append(entryOf(mark).orElseThrow()));
    groups()
        .forEach(
            (group, hashes) ->
                text.append("~%x.%x.%x".formatted(group, hashes.size(), sumOf(hashes))));
    return text.toString();
  }

  /** Of the parts that the night goes on to write, only those count that are {@code unwritten}. */
  boolean isSameAs(String earlier, Set<String> unwritten) {
    List<String> then =
        Splitter.on('+').splitToList(Splitter.on('~').splitToList(earlier).getFirst());
    return ExternalInputs.withoutUnreadable(digest)
            .equals(ExternalInputs.withoutUnreadable(then.getFirst()))
        && unwritten.stream()
            .allMatch(
                mark ->
                    entryOf(mark)
                        .equals(
                            then.stream()
                                .filter(it -> it.startsWith(startOfEntry(mark)))
                                .findAny()));
  }

  /** A receipt of an earlier build says nothing of them. */
  boolean hasContentsOf(String earlier) {
    return !earlier.contains(CONTENTS)
        || (!contents.isEmpty() && earlier.contains(CONTENTS + contents));
  }

  private Optional<String> entryOf(String mark) {
    return Optional.ofNullable(written.get(mark))
        .map(it -> startOfEntry(mark) + ExternalInputs.digestOf(it));
  }

  private static String startOfEntry(String mark) {
    return "%x.".formatted(mark.hashCode());
  }

  /** It is also false if so many files are new, and not the last, that nothing can be shown. */
  boolean hasAllFilesOf(String earlier) {
    Map<Integer, Set<Integer>> groups = groups();
    return Splitter.on('~')
        .splitToStream(earlier)
        .skip(1)
        .map(
            group ->
                Splitter.on('.')
                    .splitToStream(group)
                    .map(it -> Integer.parseUnsignedInt(it, 16))
                    .toList())
        .allMatch(
            then ->
                hasSubset(groups.getOrDefault(then.get(0), Set.of()), then.get(1), then.get(2)));
  }

  /** The new files are looked for among the last, as far back as the tries allow. */
  private static boolean hasSubset(Set<Integer> hashes, int count, int sum) {
    int added = hashes.size() - count;
    if (added < 0) {
      return false;
    }
    int last = added;
    while (last < hashes.size() && IntMath.binomial(last + 1, added) <= MOST_TRIES) {
      last++;
    }
    int addedSum = sumOf(hashes) - sum;
    Set<Integer> latest = ImmutableSet.copyOf(Iterables.skip(hashes, hashes.size() - last));
    return Sets.combinations(latest, added).stream().anyMatch(some -> sumOf(some) == addedSum);
  }

  private Map<Integer, Set<Integer>> groups() {
    return files.stream()
        .collect(
            Collectors.groupingBy(
                hash -> Math.floorMod(hash, GROUPS), Collectors.toCollection(LinkedHashSet::new)));
  }

  private static int sumOf(Set<Integer> hashes) {
    return hashes.stream().mapToInt(Integer::intValue).sum();
  }
}
