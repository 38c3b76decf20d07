package io.stowage.catalog.table;

import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;

/**
 * The history of all tables in a snapshot, and what each worker holds if its files are counted in.
 */
public record HistoryImage(
    PagedSortedMap pages, List<KeptFileGroup> unpacked, WorkerHoldings holdings) {
  public static final HistoryImage EMPTY =
      new HistoryImage(
          new PagedSortedMap(), List.of(), new WorkerHoldings(Map.of(), Map.of(), Map.of()));

  /** The number, the size and the {@link FileDigests} of the live files on each worker. */
  public record WorkerHoldings(
      Map<WorkerId, Long> files, Map<WorkerId, Long> bytes, Map<WorkerId, List<Long>> digests) {}
}
