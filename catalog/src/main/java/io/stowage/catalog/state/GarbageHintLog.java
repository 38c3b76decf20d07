package io.stowage.catalog.state;

import io.stowage.model.table.WorkerId;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Lists the attempts whose files have recently become garbage, or may have. Workers ask about those
 * files first, so they need not keep sending their whole inventory. This is only a hint: the
 * workers' slow sweep finds whatever is dropped from the list.
 */
final class GarbageHintLog {
  private static final int MOST = 4096;

  /**
   * A hint that was added when the catalog's sequence stood at {@code at}.
   *
   * @param workers those that held the files; empty if any worker may
   */
  record GarbageHint(long at, long attempt, Set<WorkerId> workers) {}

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
    add(attempt, Set.of());
  }

  void add(long attempt, Set<WorkerId> workers) {
    var forAll = new GarbageHint(sequence.last(), attempt, Set.of());
    latest.add(latest.remove(forAll) ? forAll : new GarbageHint(sequence.last(), attempt, workers));
    if (latest.size() > MOST) {
      latest.removeFirst();
    }
  }

  List<Long> since(long asOf, WorkerId worker) {
    return latest.tailSet(new GarbageHint(asOf, Long.MIN_VALUE, Set.of())).stream()
        .filter(hint -> hint.workers().isEmpty() || hint.workers().contains(worker))
        .map(GarbageHint::attempt)
        .toList();
  }
}
