package io.stowage.bench.faults.inject;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * An endless, seeded schedule of episodes, each of one or more overlapping faults. Kinds of fault
 * are drawn without replacement, and so are the roles that each kind hits. So even a short run
 * meets every kind.
 */
public final class RandomFaultSchedule {

  private static final int LONGEST_DELAY_MS = 3_000;

  /** From well below to well above the time after which a silent node is declared dead. */
  private static final int SHORTEST_MS = 1_000;

  private static final int LONGEST_MS = 14_000;

  private final List<InjectedFaultKind> kinds;
  private final Map<FaultTargetRole, Integer> nodes;
  private final int mostAtOnce;
  private final Random random;
  private final Deque<InjectedFaultKind> remainingKinds = new ArrayDeque<>();
  private final Map<InjectedFaultKind, Deque<FaultTargetRole>> roles =
      new EnumMap<>(InjectedFaultKind.class);
  private final List<PlannedFault> postponed = new ArrayList<>();

  /** Plans faults only for the roles that are keys of {@code nodes}. */
  public RandomFaultSchedule(
      Set<InjectedFaultKind> kinds,
      Map<FaultTargetRole, Integer> nodes,
      int mostAtOnce,
      long seed) {
    this.mostAtOnce = mostAtOnce;
    this.nodes = Map.copyOf(nodes);
    this.kinds = kinds.stream().filter(kind -> !victims(kind).isEmpty()).sorted().toList();
    if (this.kinds.isEmpty()) {
      throw new IllegalArgumentException("none of " + kinds + " can strike " + nodes.keySet());
    }
    random = new Random(seed);
  }

  /**
   * The next episode. A fault that may not overlap with the others is postponed, and starts the
   * following episode.
   */
  public List<PlannedFault> next() {
    List<PlannedFault> episode = new ArrayList<>(postponed);
    postponed.clear();
    int size = 1 + random.nextInt(mostAtOnce);
    while (episode.size() < size && postponed.isEmpty()) {
      PlannedFault fault = draw();
      (episode.stream().allMatch(fault::mayOverlap) ? episode : postponed).add(fault);
    }
    return episode;
  }

  private PlannedFault draw() {
    InjectedFaultKind kind = drawWithoutReplacement(remainingKinds, kinds);
    FaultTargetRole role =
        drawWithoutReplacement(roles.computeIfAbsent(kind, _ -> new ArrayDeque<>()), victims(kind));
    return new PlannedFault(
        kind,
        role,
        random.nextInt(nodes.getOrDefault(role, 0)),
        Duration.ofMillis(random.nextInt(LONGEST_DELAY_MS)),
        Duration.ofMillis(random.nextInt(SHORTEST_MS, LONGEST_MS)),
        random.nextLong());
  }

  private List<FaultTargetRole> victims(InjectedFaultKind kind) {
    return kind.targetRoles().stream().filter(nodes::containsKey).toList();
  }

  private <T> T drawWithoutReplacement(Deque<T> cards, List<T> pack) {
    if (cards.isEmpty()) {
      List<T> shuffled = new ArrayList<>(pack);
      Collections.shuffle(shuffled, random);
      cards.addAll(shuffled);
    }
    return cards.removeFirst();
  }
}
