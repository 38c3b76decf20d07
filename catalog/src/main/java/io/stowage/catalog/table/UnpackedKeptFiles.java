package io.stowage.catalog.table;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Multiset;
import io.stowage.model.layout.Scheme;
import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The kept files that are still the very {@link AttemptFileGroup}s that their tables had. Keeping
 * and restoring those moves a reference, whatever their size.
 */
final class UnpackedKeptFiles {
  private static final Comparator<AttemptFileGroup> SMALLEST_FIRST =
      Comparator.comparingInt(AttemptFileGroup::size).thenComparingLong(group -> group.attempt);

  private final NavigableMap<Long, KeptFileGroup> groups = new TreeMap<>();
  private final NavigableSet<AttemptFileGroup> bySize = new TreeSet<>(SMALLEST_FIRST);
  private final Multiset<Scheme> edges = HashMultiset.create();
  private @Nullable ImmutableSortedMap<Long, KeptFileGroup> snapshot;
  private long heapBytes;

  /** A view, by attempt. */
  NavigableMap<Long, KeptFileGroup> groups() {
    return Collections.unmodifiableNavigableMap(groups);
  }

  /** The same as they are now, for use without the catalog's lock. */
  NavigableMap<Long, KeptFileGroup> snapshot() {
    if (snapshot == null) {
      snapshot = ImmutableSortedMap.copyOfSorted(groups);
    }
    return snapshot;
  }

  long heapBytes() {
    return heapBytes;
  }

  Optional<KeptFileGroup> smallest() {
    return bySize.stream().findFirst().map(group -> groups.get(group.attempt));
  }

  void put(KeptFileGroup kept) {
    AttemptFileGroup files = kept.files();
    remove(files.attempt);
    groups.put(files.attempt, kept);
    bySize.add(files);
    heapBytes += heapBytesOf(kept);
    if (files.edges.isPresent() && edges.add(files.edges.get(), 1) == 0) {
      heapBytes += MetadataSize.of(files.edges.get());
    }
    snapshot = null;
  }

  void remove(long attempt) {
    KeptFileGroup kept = groups.remove(attempt);
    if (kept != null) {
      AttemptFileGroup files = kept.files();
      bySize.remove(files);
      heapBytes -= heapBytesOf(kept);
      if (files.edges.isPresent() && edges.remove(files.edges.get(), 1) == 1) {
        heapBytes -= MetadataSize.of(files.edges.get());
      }
      snapshot = null;
    }
  }

  private static long heapBytesOf(KeptFileGroup kept) {
    return kept.files().heapBytes()
        - kept.files().pageableBytes()
        + (long) MetadataSize.ENTRY * kept.dataFiles().size();
  }
}
