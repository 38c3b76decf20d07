package io.stowage.acceptance.fuzz.generate;

import java.util.List;
import java.util.Map;

/**
 * The keys by which a relation's rows were last partitioned and sorted. The generator carries them
 * through every operator, even those that destroy the layout, and prefers them as the keys of later
 * operators.
 *
 * <p>For example, after {@code a FULL JOIN b ON a.k = b.k} the hints still name {@code a.k}. A
 * GROUP BY on {@code a.k} is then likely, which gives a wrong answer if the optimizer forgets that
 * padded NULLs are in every partition.
 */
record LayoutKeyHints(List<GeneratedColumn> routed, List<GeneratedSortKey> sorted) {
  static final LayoutKeyHints NONE = new LayoutKeyHints(List.of(), List.of());

  LayoutKeyHints routedBy(List<GeneratedColumn> keys) {
    return new LayoutKeyHints(keys, sorted);
  }

  LayoutKeyHints renamed(Map<GeneratedColumn, GeneratedColumn> names) {
    return new LayoutKeyHints(
        routed.stream().map(key -> names.getOrDefault(key, key)).toList(),
        sorted.stream()
            .map(
                step ->
                    new GeneratedSortKey(
                        names.getOrDefault(step.column(), step.column()), step.direction()))
            .toList());
  }
}
