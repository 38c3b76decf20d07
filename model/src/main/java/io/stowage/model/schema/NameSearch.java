package io.stowage.model.schema;

import java.util.List;
import java.util.Optional;

/**
 * How a statement's unqualified names were looked up. It travels with their meanings, so that the
 * catalog can tell when a table has moved to another schema of the path since.
 *
 * @param filled the one of the names that the statement puts rows into
 */
public record NameSearch(List<String> path, List<String> names, Optional<String> filled) {
  /** For a statement whose tables have nowhere to move. */
  public static final NameSearch NONE = new NameSearch(List.of(), List.of(), Optional.empty());

  public NameSearch withNames(List<String> others) {
    return others.isEmpty() ? NONE : new NameSearch(path, others, filled);
  }
}
