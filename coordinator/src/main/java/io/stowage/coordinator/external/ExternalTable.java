package io.stowage.coordinator.external;

import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.limit.ListingLimit;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Table;
import io.stowage.storage.external.LocalFiles;
import java.util.List;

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
   * Whether a plan may rely on something that only reading the files proves: their buckets, their
   * order, or where their rows start.
   */
  boolean makesClaims();

  /**
   * The files that may have rows which pass a scan's filter, always in the same order. It throws if
   * a field of the scan cannot be read.
   */
  List<ExternalFile> files(Scan scan);

  /**
   * Opens files of this machine for a client, which needs no location to read its own. Only folders
   * below one of the {@code starts} add columns.
   */
  static ExternalTable ofLocalFiles(ExternalTableName call, List<String> starts) {
    return ListedFilesTable.open(
        call,
        () -> ExternalFileLister.list(LocalFiles.LOCATION, call.urls(), ListingLimit.UNTIMED),
        LocalFiles.LOCATION,
        starts,
        false,
        ListingLimit.UNTIMED);
  }

  /** The least input that is worth a task of its own. */
  long BYTES_PER_TASK = 4 << 20;

  /** No file is cut nearer to its ends than this. */
  long SMALLEST_PIECE = BYTES_PER_TASK / 4;

  /** The layout of files that claim none. A small input is read by a single task. */
  static Layout unclaimedLayout(long bytes) {
    int tasks = Math.clamp(bytes / BYTES_PER_TASK, 1, Integer.MAX_VALUE);
    return new Layout(new TablePartitioning.Unpartitioned(Math.min(tasks, 1 << 10)), List.of());
  }
}
