package io.stowage.optimizer;

import io.stowage.model.plan.HeldScan;
import io.stowage.optimizer.memo.Held;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Candidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses one distribution and order for each shared subplan. Trying every combination of its
 * readers' preferences would take exponential time, so the readers vote.
 */
final class Wishes {
  private final Map<Integer, List<Required>> byHeld = new HashMap<>();

  /**
   * Counts one vote for the properties that each scan of a shared subplan in this plan was asked
   * for.
   */
  void hear(Candidate plan, Memo memo) {
    plan.nodes()
        .forEach(
            node -> {
              if (node.step().operator() instanceof HeldScan scan
                  && memo.held(scan) instanceof Held.Undecided held) {
                byHeld
                    .computeIfAbsent(scan.held(), _ -> new ArrayList<>())
                    .add(held.askedBy(scan, node.step().claim()));
              }
            });
  }

  /** The distribution that most readers want, and the longest order that any does. */
  Required verdict(int held) {
    List<Required> wishes = byHeld.getOrDefault(held, List.of());
    List<Wanted> distributions =
        wishes.stream()
            .map(Required::distribution)
            .filter(wanted -> !(wanted instanceof Wanted.Any))
            .toList();
    return new Required(
        distributions.stream()
            .max(Comparator.comparingInt(wanted -> Collections.frequency(distributions, wanted)))
            .orElse(Wanted.ANY),
        wishes.stream()
            .map(Required::order)
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of()));
  }
}
