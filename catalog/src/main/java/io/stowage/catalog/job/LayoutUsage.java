package io.stowage.catalog.job;

import io.stowage.model.layout.SortField;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.TableJoin;
import java.util.List;
import java.util.Optional;

/**
 * What a finished job shows about the layouts that its tables should have. Coordinators read this
 * back from the job history to choose second layouts. Bytes are in the measure of {@code
 * shuffled_bytes}, and field numbers are positions in the table.
 */
public record LayoutUsage(
    List<ScanExchange> exchanges, List<LayoutRead> reads, List<GroupCrossing> crossings) {
  public static final LayoutUsage NONE = new LayoutUsage(List.of(), List.of());

  public LayoutUsage {
    exchanges = List.copyOf(exchanges);
    reads = List.copyOf(reads);
    crossings = List.copyOf(crossings);
  }

  /** Of a job within one co-location group. */
  public LayoutUsage(List<ScanExchange> exchanges, List<LayoutRead> reads) {
    this(exchanges, reads, List.of());
  }

  /**
   * Rows of a table that were repartitioned, and would have stayed in place if {@code fields} had
   * been stored by a hash of {@code keys}, or {@code byRange} of them.
   *
   * @param layoutVersion the table's, which tells it from an earlier table of the same name
   * @param fieldNamesHash a hash of all the table's field names, which each night's output of one
   *     job shares with the others
   * @param order the order that the rows were wanted in
   * @param join present if they were the rows of a join of the table with another. The version, the
   *     names and the positions are then those of {@link JoinedTables#asTable}.
   */
  public record ScanExchange(
      String table,
      long layoutVersion,
      int fieldNamesHash,
      List<Integer> fields,
      List<Integer> keys,
      List<SortField> order,
      boolean byRange,
      long bytes,
      Optional<TableJoin> join) {}

  /**
   * A scan of a second layout.
   *
   * @param savedBytes the bytes that stayed in place because of it
   * @param remainderBytes the bytes that were read from newer files, which it does not cover yet
   */
  public record LayoutRead(String table, String layout, long savedBytes, long remainderBytes) {}

  /** Rows of a table that moved only because their partner is in another co-location group. */
  public record GroupCrossing(String table, long layoutVersion, String partner, long bytes) {
    public GroupCrossing withBytes(long other) {
      return new GroupCrossing(table, layoutVersion, partner, other);
    }
  }
}
