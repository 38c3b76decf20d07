package io.stowage.model.stage;

import io.stowage.model.layout.Interval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.List;

/**
 * A part of a table that a task fills. Rows of a partitioned table go to the destination whose
 * interval they are routed to; those of an unpartitioned one are dealt out among the destinations.
 *
 * @param interval as in {@link DataFile}, as is {@code partition}
 * @param copies the other workers that should hold the files, the most preferred first
 * @param spares workers to use in place of copies that cannot be reached
 */
public record Destination(
    Interval interval, int partition, List<WorkerId> copies, List<WorkerId> spares) {
  public Destination {
    copies = List.copyOf(copies);
    spares = List.copyOf(spares);
  }
}
