package io.stowage.cli.night;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A job's external inputs at one moment. A receipt has no room for the names of their files, so it
 * keeps the count and the sum of their hashes in a few groups. All of them are still there if each
 * group still has so many with that sum.
 *
 * @param digest changes whenever the files do, and starts with a mark for each unreadable input
 * @param files the hashes of their URLs
 * @param replaced the spellings of each file that the night goes on to replace, and that the digest
 *     leaves out
 */
record InputFingerprint(String digest, Set<Integer> files, List<List<String>> replaced) {
  static final InputFingerprint NONE = new InputFingerprint("", Set.of(), List.of());

  private static final int GROUPS = 64;
  private static final int MOST_TRIES = 20_000;

  /** The form that a {@link SendingLabel} has. */
  String text() {
    StringBuilder text = new StringBuilder(digest);
    groups()
        .forEach(
            (group, hashes) ->
                text.append("~%x.%x.%x".formatted(group, hashes.size(), sumOf(hashes))));
    return text.toString();
  }

  boolean isSameAs(String earlier) {
    return digest.equals(Splitter.on('~').splitToList(earlier).getFirst());
  }

  /** It is also false if so many files are new that nothing can be shown. */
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

  private static boolean hasSubset(Set<Integer> hashes, int count, int sum) {
    int added = hashes.size() - count;
    int addedSum = sumOf(hashes) - sum;
    return added >= 0
        && IntMath.binomial(hashes.size(), added) <= MOST_TRIES
        && Sets.combinations(hashes, added).stream().anyMatch(some -> sumOf(some) == addedSum);
  }

  private Map<Integer, Set<Integer>> groups() {
    return files.stream()
        .collect(Collectors.groupingBy(hash -> Math.floorMod(hash, GROUPS), Collectors.toSet()));
  }

  private static int sumOf(Set<Integer> hashes) {
    return hashes.stream().mapToInt(Integer::intValue).sum();
  }
}
