package io.stowage.catalog.job;

import io.stowage.model.table.Assumption;
import java.util.List;
import java.util.Optional;

/**
 * The tables that a planned job reads and writes. Begin verifies and pins them.
 *
 * @param assumptions one for each table that it reads; those tables are pinned
 * @param target the table that it writes or drops
 */
public record Intent(List<Assumption> assumptions, Optional<String> target) {
  public Intent {
    assumptions = List.copyOf(assumptions);
  }
}
