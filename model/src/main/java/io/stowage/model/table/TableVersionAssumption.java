package io.stowage.model.table;

import java.util.Collections;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The versions of one table that a plan relies on. The catalog verifies them when the job begins.
 *
 * @param dataVersion present only if the plan's correctness depends on the table's contents, such
 *     as a unique key, or a second layout having no remainder
 * @param secondLayouts the version of each second layout that the plan reads a part of, by name
 */
public record TableVersionAssumption(
    String table, long layoutVersion, OptionalLong dataVersion, Map<String, Long> secondLayouts) {
  public TableVersionAssumption {
    secondLayouts = Collections.unmodifiableMap(new TreeMap<>(secondLayouts));
  }

  public TableVersionAssumption(String table, long layoutVersion, OptionalLong dataVersion) {
    this(table, layoutVersion, dataVersion, Map.of());
  }

  /** All that two plans rely on, which were made for the same state of the table. */
  public TableVersionAssumption and(TableVersionAssumption other) {
    Map<String, Long> layouts = new TreeMap<>(secondLayouts);
    layouts.putAll(other.secondLayouts);
    return new TableVersionAssumption(
        table, layoutVersion, dataVersion.isPresent() ? dataVersion : other.dataVersion, layouts);
  }

  public boolean holdsFor(Table current) {
    return current.layoutVersion() == layoutVersion
        && dataVersion.orElse(current.dataVersion()) == current.dataVersion()
        && secondLayouts.entrySet().stream()
            .allMatch(
                assumed ->
                    current
                        .findSecondLayout(assumed.getKey())
                        .filter(layout -> layout.version() == assumed.getValue())
                        .isPresent());
  }
}
