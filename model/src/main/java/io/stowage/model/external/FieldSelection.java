package io.stowage.model.external;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The fields of a nested value that a query names. A reader may leave out the others. That of a
 * list holds for each of its elements.
 *
 * @param named empty if the whole value is needed. If it has no entry, only whether the value is
 *     NULL matters, and how long a list is.
 */
public record FieldSelection(Optional<Map<String, FieldSelection>> named) {
  public static final FieldSelection WHOLE = new FieldSelection(Optional.empty());
  public static final FieldSelection NONE = new FieldSelection(Optional.of(Map.of()));

  public static FieldSelection of(String field, FieldSelection within) {
    return new FieldSelection(Optional.of(Map.of(field, within)));
  }

  /** What is needed of one field, if anything. */
  public Optional<FieldSelection> field(String name) {
    return named.isEmpty() ? Optional.of(WHOLE) : named.map(fields -> fields.get(name));
  }

  /** What is needed of any field. The keys of a map are not known before it is read. */
  public FieldSelection anyField() {
    return named
        .map(fields -> fields.values().stream().reduce(NONE, FieldSelection::plus))
        .orElse(WHOLE);
  }

  public FieldSelection plus(FieldSelection other) {
    if (named.isEmpty() || other.named.isEmpty()) {
      return WHOLE;
    }
    Map<String, FieldSelection> both = new HashMap<>(named.get());
    other.named.get().forEach((name, within) -> both.merge(name, within, FieldSelection::plus));
    return new FieldSelection(Optional.of(both));
  }
}
