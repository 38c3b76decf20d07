package io.stowage.model.table;

import java.util.OptionalLong;

/**
 * The versions of one table that a plan relies on. The catalog verifies them when the job begins.
 *
 * @param dataVersion present only if the plan's correctness depends on the table's contents, such
 *     as a unique key
 */
public record TableVersionAssumption(String table, long layoutVersion, OptionalLong dataVersion) {
  public boolean holdsFor(Table current) {
    return current.layoutVersion() == layoutVersion
        && dataVersion.orElse(current.dataVersion()) == current.dataVersion();
  }
}
