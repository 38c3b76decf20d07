package io.stowage.worker.output;

import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the hashes of a block's keys from the query that samples their fingerprints to the one that
 * asks for some rows. No budget counts them, so they are kept only for rows that are in memory, and
 * the collector may take them. Safe for many threads.
 */
final class ListedKeyHashes {
  private record Entry(List<Integer> keys, SoftReference<int[]> hashes) {}

  private final Map<OutputBlock, Entry> entries = new ConcurrentHashMap<>();

  void keep(OutputBlock block, List<Integer> keys, int[] hashes) {
    if (block instanceof OutputBlock.InPages) {
      entries.put(block, new Entry(keys, new SoftReference<>(hashes)));
    }
  }

  Optional<int[]> take(OutputBlock block, List<Integer> keys) {
    return Optional.ofNullable(entries.remove(block))
        .filter(entry -> entry.keys().equals(keys))
        .flatMap(entry -> Optional.ofNullable(entry.hashes().get()));
  }
}
