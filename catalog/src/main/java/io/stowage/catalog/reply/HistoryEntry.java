package io.stowage.catalog.reply;

import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import java.util.Optional;

/**
 * The time during which one name meant one version of one table. A compaction does not end it.
 *
 * @param serial rises with each entry of any table
 * @param version the table's data version
 * @param jobId the job that began it, or 0 if that was before the history
 * @param bytes of one replica of its data files and deletion vectors
 * @param rowsFrom present if it differs from the version before only in its layout, or comes from a
 *     backup of the catalog
 * @param ending empty while it is current
 * @param doubt the bounds of {@code publishedAt}, if the members' clocks disagreed
 */
public record HistoryEntry(
    long serial,
    long tableId,
    String name,
    long version,
    long publishedAt,
    long jobId,
    long rows,
    long bytes,
    Optional<RowChange> rowsFrom,
    Optional<Ending> ending,
    Optional<CatalogTime> doubt) {
  /** A change that was more than a new layout. It is known even when its own entry has ended. */
  public record RowChange(long at, long jobId) {}

  /**
   * What a kept version takes in the catalog, and on whose account.
   *
   * @param owner the {@link UserIdentity#since} of its table's owner
   * @param recordBytes an estimate before compression, which is the same on all members
   */
  public record Charge(long owner, long recordBytes) {}

  /**
   * How a version was replaced, renamed or dropped, and what is kept of it.
   *
   * @param latest the latest that {@code at} may have been, from which the retention counts
   * @param payer for a retention that was set by hand, the owner against whose limit it counts
   * @param heldBytes of the files that are kept on its account
   * @param hasRemovedData whether its files have rows or columns that the next version does not
   *     show
   * @param columnsDroppedAt as in {@link TableGoals}
   * @param keeperOfBounds who may know its range bounds, if they were taken from other tables
   * @param charge empty only in what cluster version 6 has stored
   * @param erasingThrough the mark of an erasure that has not reached all its files, or else 0
   * @param doubt the bounds of {@code at}, if the members' clocks disagreed
   * @param populatedView whether it is known to have been a populated materialized view
   */
  public record Ending(
      long at,
      long latest,
      long retentionMillis,
      Optional<UserIdentity> payer,
      long heldBytes,
      boolean hasRemovedData,
      long columnsDroppedAt,
      Optional<UserIdentity> keeperOfBounds,
      Optional<Charge> charge,
      long erasingThrough,
      Optional<CatalogTime> doubt,
      boolean populatedView) {
    public long keptUntil() {
      return latest + retentionMillis;
    }

    public Ending retained(long millis, Optional<UserIdentity> newPayer, Charge newCharge) {
      return new Ending(
          at,
          latest,
          millis,
          newPayer,
          heldBytes,
          hasRemovedData,
          columnsDroppedAt,
          keeperOfBounds,
          Optional.of(newCharge),
          erasingThrough,
          doubt,
          populatedView);
    }

    public Ending holdingMore(long moreBytes) {
      return new Ending(
          at,
          latest,
          retentionMillis,
          payer,
          heldBytes + moreBytes,
          hasRemovedData,
          columnsDroppedAt,
          keeperOfBounds,
          charge,
          erasingThrough,
          doubt,
          populatedView);
    }
  }

  public HistoryEntry with(Ending other) {
    return new HistoryEntry(
        serial,
        tableId,
        name,
        version,
        publishedAt,
        jobId,
        rows,
        bytes,
        rowsFrom,
        Optional.of(other),
        doubt);
  }

  public RowChange lastRowChange() {
    return rowsFrom.orElse(new RowChange(publishedAt, jobId));
  }

  public HistoryEntry withBytes(long other) {
    return new HistoryEntry(
        serial, tableId, name, version, publishedAt, jobId, rows, other, rowsFrom, ending, doubt);
  }

  public boolean mayHaveBegunBy(long millis) {
    return doubt.map(CatalogTime::earliest).orElse(publishedAt) <= millis;
  }

  public boolean hadEndedBy(long millis) {
    return ending
        .filter(end -> end.doubt.map(CatalogTime::latest).orElse(end.at) <= millis)
        .isPresent();
  }

  /** Whether it was current then, whichever of the members' clocks was right. */
  public boolean wasSurelyCurrentAt(long millis) {
    return doubt.map(CatalogTime::latest).orElse(publishedAt) <= millis
        && ending.stream()
            .allMatch(end -> millis < end.doubt.map(CatalogTime::earliest).orElse(end.at));
  }
}
