package io.stowage.columns.codec;

import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.RowBitmap;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import org.jspecify.annotations.Nullable;

/** A page's rows, parted into NULLs and values once for the encoder and for the statistics. */
public final class PageValues {
  private final Vector stored;
  private final int nullCount;
  private final @Nullable NullRows nulls;

  private PageValues(Vector stored, int nullCount, @Nullable NullRows nulls) {
    this.stored = stored;
    this.nullCount = nullCount;
    this.nulls = nulls;
  }

  /** The result lasts until the arena is recycled. */
  public static PageValues of(Vector column, CodingLevel level, VectorArena arena) {
    return of(
        column, !level.includes(CodingLevel.ENTROPY) && !(column instanceof TextVector), arena);
  }

  /** As {@link #of(Vector, CodingLevel, VectorArena)}, but no value fills in for a NULL. */
  public static PageValues unfilled(Vector column, VectorArena arena) {
    return of(column, false, arena);
  }

  private static PageValues of(Vector column, boolean mayFill, VectorArena arena) {
    int rows = column.size();
    boolean[] flags = NullMasks.ifAny(column.nulls(), rows);
    Vector unflagged = column.withNulls(null);
    if (flags == null) {
      return new PageValues(unflagged, 0, null);
    }
    if (NullMasks.areAll(flags, rows)) {
      return new PageValues(unflagged.head(0), rows, null);
    }

    NullRows nulls = NullRows.of(RowBitmap.of(flags, rows), mayFill, arena);
    return new PageValues(nulls.stored(unflagged, arena), nulls.count(), nulls);
  }

  /** The values without any NULL. Up to a tenth of them may be repeats that fill in for NULLs. */
  public Vector stored() {
    return stored;
  }

  public int nullCount() {
    return nullCount;
  }

  /** Absent if no row is NULL, or if all are. */
  @Nullable NullRows nulls() {
    return nulls;
  }
}
