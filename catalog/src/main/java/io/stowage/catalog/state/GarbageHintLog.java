package io.stowage.catalog.state;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Lists the attempts whose files have recently become garbage, or may have. Workers ask about those
 * files first, so they need not keep sending their whole inventory. This is only a hint: the
 * workers' slow sweep finds whatever is dropped from the list.
 */
final class GarbageHintLog {
  private static final int MOST = 4096;

  /** A hint that was added when the catalog's sequence stood at {@code at}. */
  record GarbageHint(long at, long attempt) {}

  private final CatalogSequence sequence;
  private final NavigableSet<GarbageHint> latest =
      new TreeSet<>(
          Comparator.comparingLong(GarbageHint::at).thenComparingLong(GarbageHint::attempt));

  GarbageHintLog(List<GarbageHint> image, CatalogSequence sequence) {
    this.sequence = sequence;
    latest.addAll(image);
  }

  List<GarbageHint> image() {
    return List.copyOf(latest);
  }

  void add(long attempt) {
    latest.add(new GarbageHint(sequence.last(), attempt));
    if (latest.size() > MOST) {
      latest.removeFirst();
    }
  }

  List<Long> since(long asOf) {
    return latest.tailSet(new GarbageHint(asOf, Long.MIN_VALUE)).stream()
        .map(GarbageHint::attempt)
        .toList();
  }
}
