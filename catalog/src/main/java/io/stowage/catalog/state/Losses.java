package io.stowage.catalog.state;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The attempts whose files have lately died, or may have. Workers ask about those files first, and
 * so need not keep showing all that they have. It is only a hint: what drops out of it is found by
 * their slow sweep.
 */
final class Losses {
  private static final int MOST = 4096;

  /** Noticed when the counter stood at {@code at}. */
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
