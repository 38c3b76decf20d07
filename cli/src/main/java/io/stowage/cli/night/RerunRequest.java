package io.stowage.cli.night;

import java.util.List;
import java.util.Set;

/**
 * How a run is to order its files, and which jobs that are done it is to repeat.
 *
 * @param forced tables, files or {@code FILE:LINE}s whose jobs run again in any case
 * @param followsChanges whether jobs whose inputs have changed do
 * @param backfilled the nights that the same command brings up to their present inputs
 */
public record RerunRequest(
    FileOrder order, List<String> forced, boolean followsChanges, Set<String> backfilled) {
  public RerunRequest(FileOrder order, List<String> forced, boolean followsChanges) {
    this(order, forced, followsChanges, Set.of());
  }

  /** For one date of a backfill that has these nights. */
  public RerunRequest among(Set<String> nights) {
    return new RerunRequest(order, forced, followsChanges, followsChanges ? nights : Set.of());
  }

  RerunRequest forcing(List<String> others) {
    return new RerunRequest(order, others, followsChanges, backfilled);
  }

  RerunRequest ignoringChanges() {
    return new RerunRequest(order, forced, false, backfilled);
  }
}
