package io.stowage.coordinator.external;

import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.Location;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Optional;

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

  /** The location of its {@link #source}. */
  default Location location() {
    return source().location();
  }

  /** Frees what {@link #source} has had to hold. No task can read it after that. */
  default void release() {}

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

  /** What was decided about the files without being told, in sentences for the user. */
  default List<String> notes() {
    return List.of();
  }

  /** Those of the {@link #notes} that a clean file lacks. Whoever reads the files is told them. */
  default List<String> notices() {
    return List.of();
  }

  /** What stands before each of the {@link #notes} in EXPLAIN. */
  String NOTE = "Files: ";

  /** The start of the line of EXPLAIN that changes whenever the files that a query reads do. */
  String FINGERPRINT = "Fingerprint of the files: ";

  /** The start of the note that tells an Iceberg table's UUID. */
  String UUID_NOTE = "The Iceberg table has the UUID ";

  static Optional<String> noteIn(String line) {
    return line.startsWith(NOTE) ? Optional.of(line.substring(NOTE.length())) : Optional.empty();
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
