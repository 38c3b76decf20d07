package io.stowage.catalog.schema;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.replay.stored.Ancestor;
import io.stowage.catalog.table.AppendStatisticsMerger;
import io.stowage.catalog.table.MetadataSize;
import java.util.Optional;

/**
 * The record that a transaction has taken a name over. From then on the name means a private copy
 * of the object, or nothing if the transaction dropped the object or has yet to create it.
 *
 * @param replaced the object that had the name, which must be unchanged at COMMIT
 * @param origin present while the copy is a published table with, at most, rows appended. Such a
 *     copy can be made again from a later version of that table, so other writers do not conflict.
 * @param ancestor present only in logs of cluster version 5
 * @param patched whether a patch, a CLONE or a RESTORE has kept old files in the copy, as a part of
 *     its own output
 * @param mended whether a night's record, and not COMMIT, judges the changes that others make to
 *     the rows meanwhile
 */
public record Draft(
    String name,
    Optional<ObjectState> replaced,
    Optional<Origin> origin,
    Optional<Ancestor> ancestor,
    boolean patched,
    boolean mended) {
  /**
   * The table that a copy was made from. It has another name if the transaction renamed it.
   *
   * @param version the number of its version that was copied
   * @param appended all the rows that the transaction has added to it
   */
  public record Origin(String name, long version, Optional<TableChange.Append> appended) {
    Origin plus(TableChange.Append rows) {
      return new Origin(
          name,
          version,
          Optional.of(
              appended.map(first -> AppendStatisticsMerger.combine(first, rows)).orElse(rows)));
    }
  }

  long heapBytes() {
    return 4 * MetadataSize.ENTRY
        + MetadataSize.of(name)
        + ancestor.map(Ancestor::heapBytes).orElse(0L)
        + origin.flatMap(Origin::appended).stream()
            .flatMap(rows -> rows.files().stream())
            .mapToLong(MetadataSize::of)
            .sum();
  }

  Draft withOrigin(Optional<Origin> other) {
    return new Draft(name, replaced, other, ancestor, patched, mended);
  }

  public Draft withAncestor(Optional<Ancestor> other) {
    return new Draft(name, replaced, origin, other, patched, mended);
  }

  Draft withReplaced(Optional<ObjectState> other) {
    return new Draft(name, other, origin, ancestor, patched, mended);
  }

  Draft asMended() {
    return new Draft(name, replaced, origin, ancestor, patched, true);
  }

  Draft withPatched(boolean other) {
    return new Draft(name, replaced, origin, ancestor, other, mended);
  }
}
