package io.stowage.catalog.job;

import io.stowage.model.table.TableVersionAssumption;
import java.util.List;
import java.util.Optional;

/**
 * The tables that a planned job reads and writes. Begin verifies and pins them.
 *
 * @param assumptions one for each table that it reads; those tables are pinned
 * @param target the table that it writes or drops
 */
public record JobReadWriteSet(List<TableVersionAssumption> assumptions, Optional<String> target) {
  public JobReadWriteSet {
    assumptions = List.copyOf(assumptions);
  }
}
