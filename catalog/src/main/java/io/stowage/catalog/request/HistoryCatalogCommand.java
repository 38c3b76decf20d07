package io.stowage.catalog.request;

import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;

/** Commands that end kept versions. Each ends only a few, and replies with their number. */
public sealed interface HistoryCatalogCommand extends CatalogCommand<Integer> {
  /** A command stops after so many, so that others can pass. */
  int MOST_VERSIONS = 100;

  /** Ends those whose retention is over. */
  record ExpireHistory() implements HistoryCatalogCommand {}

  /** Ends the entries with these serial numbers, unless their retention has been set by hand. */
  record EvictVersions(List<Long> serials) implements HistoryCatalogCommand {}

  /**
   * In logs of cluster version 6: ends the oldest whose retention was not set by hand, while a
   * limit is exceeded.
   *
   * @param mostBytes what all live files may take on each of some workers
   */
  record EvictHistory(Map<WorkerId, Long> mostBytes, long mostVersions)
      implements HistoryCatalogCommand {}
}
