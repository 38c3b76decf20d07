package io.stowage.columns.vector;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Applies one selection to the columns of a batch, and does only once what they have in common. */
final class RowSelector {
  final RowSelection chosen;
  private final IdentityHashMap<RowSelection, RowSelection> composed = new IdentityHashMap<>(2);
  private int splitAt = -1;
  private @Nullable RowSelector beyondSplit;

  RowSelector(RowSelection chosen) {
    this.chosen = chosen;
  }

  /** The chosen rows of an earlier selection. */
  RowSelection of(RowSelection earlier) {
    RowSelection both = composed.get(earlier);
    if (both == null) {
      int[] rows =
          chosen.mayPad
              ? composePadded(earlier.rows, chosen.rows, chosen.size, chosen.arena)
              : ArrayGathers.gather(earlier.rows, chosen.rows, chosen.size, chosen.arena);
      both = new RowSelection(rows, chosen.size, earlier.mayPad || chosen.mayPad, chosen.arena);
      composed.put(earlier, both);
    }
    return both;
  }

  private static int[] composePadded(int[] earlier, int[] later, int count, VectorArena arena) {
    if (earlier.length == 0) {
      return later;
    }
    int[] composed = arena.ints(count);
    for (int i = 0; i < count; i++) {
      int padded = later[i] >> 31;
      composed[i] = earlier[later[i] & ~padded] | padded;
    }
    return composed;
  }

  /**
   * The end of this selection, from its first row at or beyond {@code first} on, and counted from
   * there. Null if an earlier row follows that one.
   */
  @Nullable RowSelector beyond(int first) {
    if (splitAt != first) {
      int from = 0;
      while (from < chosen.size && chosen.rows[from] < first) {
        from++;
      }
      int count = chosen.size - from;
      int[] rows = chosen.arena.copyOf(chosen.rows, from, chosen.size);
      splitAt = first;
      beyondSplit =
          tryCountFrom(first, rows, count)
              ? new RowSelector(new RowSelection(rows, count, chosen.mayPad, chosen.arena))
              : null;
    }
    return beyondSplit;
  }

  private static boolean tryCountFrom(int first, int[] rows, int count) {
    int earlier = 0;
    for (int i = 0; i < count; i++) {
      int moved = rows[i] - first;
      earlier |= moved & ~rows[i];
      rows[i] = moved | (moved >> 31);
    }
    return earlier >= 0;
  }
}
