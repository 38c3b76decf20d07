package io.stowage.coordinator.external;

import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Map;

/**
 * External files that one attempt reads as a table. They are listed once, and pinned by size and
 * version, so a task that is run again reads the same rows or fails.
 */
public interface ExternalTable {
  /** The table that the optimizer plans with. It {@linkplain Table#isExternal is external}. */
  Table table();

  /** Tells it a query's scans of it, from which {@link #table} may learn its layout and size. */
  default void prepareFor(List<Scan> scans) {}

  ExternalSource source();

  /**
   * The files that may have rows which pass a scan's filter, always in the same order. It throws if
   * a field of the scan cannot be read.
   */
  List<ExternalFile> files(Scan scan);

  /** Opens files of this machine for a client, which needs no location to read its own. */
  static ExternalTable ofLocalFiles(ExternalTableName call) {
    return ListedFilesTable.open(
        call, call.urls(), new Location("local", ExternalUrls.canonical("/"), Map.of()), false);
  }

  /** The least input that is worth a task of its own. */
  long BYTES_PER_TASK = 4 << 20;

  /** The layout of files that claim none. A small input is read by a single task. */
  static Layout unclaimedLayout(long bytes) {
    int tasks = Math.clamp(bytes / BYTES_PER_TASK, 1, Integer.MAX_VALUE);
    return new Layout(new TablePartitioning.Unpartitioned(Math.min(tasks, 1 << 10)), List.of());
  }
}
