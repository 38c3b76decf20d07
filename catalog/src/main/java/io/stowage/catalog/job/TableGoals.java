package io.stowage.catalog.job;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.Table;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What is wanted of a table's files, beside its rows. A statement only states a goal. The catalog
 * lists the work that is left, and maintenance does it.
 *
 * <pre>
 * version 5   DROP COLUMN c    files 1 and 2 have values of c
 * version 7   DELETE           file 6 has deleted rows
 *             COMPACT          erasedThrough is 7, so files 1, 2 and 6 are due
 * </pre>
 *
 * @param columnsDroppedAt the version of the last DROP COLUMN, or 0
 * @param erasedThrough nothing that was deleted or dropped up to this data version may stay on disk
 * @param erasing whether the table may still have such files. Without it, rows that are deleted
 *     later would make an old file due.
 * @param lostRows whether its range bounds may be keys of rows that it no longer has
 * @param grown whether it was given rows after its range bounds were set. This is recorded only by
 *     a change after which its versions no longer tell.
 */
public record TableGoals(
    long columnsDroppedAt, long erasedThrough, boolean erasing, boolean lostRows, boolean grown) {
  public static final TableGoals NONE = new TableGoals(0, 0, false);

  public TableGoals(long columnsDroppedAt, long erasedThrough, boolean erasing) {
    this(columnsDroppedAt, erasedThrough, erasing, false, false);
  }

  /** Older releases did not record a DROP COLUMN, so any altered table may have had one. */
  public static TableGoals assumedFor(Table table) {
    return Field.idsOf(table.fields()).isEmpty()
        ? NONE
        : new TableGoals(table.layoutVersion(), 0, false);
  }

  public TableGoals erasingThrough(long dataVersion) {
    return new TableGoals(
        columnsDroppedAt, Math.max(erasedThrough, dataVersion), true, lostRows, grown);
  }

  public TableGoals erased() {
    return new TableGoals(columnsDroppedAt, erasedThrough, false, lostRows, grown);
  }

  public TableGoals withLostRows(boolean lost) {
    return new TableGoals(columnsDroppedAt, erasedThrough, erasing, lost, grown);
  }

  public TableGoals withGrown(boolean hasGrown) {
    return new TableGoals(columnsDroppedAt, erasedThrough, erasing, lostRows, hasGrown);
  }

  public boolean hasLostRowsAfter(TableChange change) {
    return switch (change) {
      case TableChange.ChangeRows rows ->
          lostRows || !rows.dropped().isEmpty() || !rows.deletions().isEmpty();
      case TableChange.Truncate _, TableChange.ConvertFields _ -> true;
      default -> lostRows;
    };
  }

  /**
   * Whether a change erases rows, of the table or of a stored join, whose keys may be its bounds.
   */
  public boolean leavesErasedBounds(TableChange change, Table table) {
    if (change instanceof TableChange.BuildLayout build) {
      return build.join().isPresent()
          && build.replaces().isPresent()
          && build.files().isEmpty()
          && build.contents().layout().ranges().isPresent();
    }
    // Older releases did not record lost rows.
    return change.erases()
        && table.hasRangeBounds()
        && (lostRows || table.statistics().areEstimated() || table.statistics().rows() == 0);
  }

  /** Which files of a table, or of one of its second layouts, must be rewritten. */
  public Predicate<DataFile> dueFiles(Optional<SecondLayout> layout) {
    return file -> isDue(file.id().attempt(), file.deletedRows() > 0, layout);
  }

  /** Whether a stored join that was built from this state of the table must be emptied. */
  public boolean outdates(StoredJoin.SourceVersion source) {
    return source.dataVersion() < erasedThrough;
  }

  public TableGoals after(TableChange change, Optional<Table> old, Table next) {
    if (change.alteration().isPresent() && dropsColumn(old.orElseThrow(), next)) {
      return new TableGoals(next.dataVersion(), erasedThrough, erasing, lostRows, grown);
    }
    return change.erases() ? erasingThrough(next.dataVersion()) : this;
  }

  /** For a transaction's copy, which may bring back files that the published table had erased. */
  public TableGoals replacing(TableGoals published) {
    return published.erasedThrough > erasedThrough ? erasingThrough(published.erasedThrough) : this;
  }

  /** A second layout never has deleted rows, and records ids once it has lost a column. */
  public boolean isDue(long attempt, boolean hasDeletedRows, Optional<SecondLayout> layout) {
    boolean mayHaveDroppedColumn =
        attempt < columnsDroppedAt
            && layout.stream().allMatch(own -> !own.isJoin() && !own.storedIds().isEmpty());
    return erasing && attempt < erasedThrough && (hasDeletedRows || mayHaveDroppedColumn);
  }

  private static boolean dropsColumn(Table old, Table next) {
    Set<Long> kept = Set.copyOf(Field.idsOf(next.fields()));
    return IntStream.range(0, old.fields().size())
        .anyMatch(i -> !kept.contains(old.fields().get(i).identityAt(i).id()));
  }
}
