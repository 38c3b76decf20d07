package io.stowage.acceptance.fuzz.generate;

import java.util.List;
import java.util.Map;

/**
 * The keys that rows were last routed and sorted by. It is carried through every operator, also
 * those that destroy the layout, so that later ones ask for just what a faulty derivation would
 * offer.
 */
record Bait(List<Attribute> routed, List<Ordered> sorted) {
  static final Bait NONE = new Bait(List.of(), List.of());

  Bait routedBy(List<Attribute> keys) {
    return new Bait(keys, sorted);
  }

  Bait renamed(Map<Attribute, Attribute> names) {
    return new Bait(
        routed.stream().map(key -> names.getOrDefault(key, key)).toList(),
        sorted.stream()
            .map(
                step ->
                    new Ordered(names.getOrDefault(step.column(), step.column()), step.direction()))
            .toList());
  }
}
