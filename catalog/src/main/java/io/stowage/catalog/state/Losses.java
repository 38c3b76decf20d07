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
final class Losses {
  private static final int MOST = 4096;

  /** A hint that was added when the catalog's sequence stood at {@code at}. */
  record Loss(long at, long attempt) {}

  private final Counter counter;
  private final NavigableSet<Loss> latest =
      new TreeSet<>(Comparator.comparingLong(Loss::at).thenComparingLong(Loss::attempt));

  Losses(List<Loss> image, Counter counter) {
    this.counter = counter;
    latest.addAll(image);
  }

  List<Loss> image() {
    return List.copyOf(latest);
  }

  void add(long attempt) {
    latest.add(new Loss(counter.last(), attempt));
    if (latest.size() > MOST) {
      latest.removeFirst();
    }
  }

  List<Long> since(long asOf) {
    return latest.tailSet(new Loss(asOf, Long.MIN_VALUE)).stream().map(Loss::attempt).toList();
  }
}
