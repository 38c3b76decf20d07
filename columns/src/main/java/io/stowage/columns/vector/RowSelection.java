package io.stowage.columns.vector;

import org.jspecify.annotations.Nullable;

/** Row numbers that the columns of a batch share. If it may pad, a negative one stands for NULL. */
final class RowSelection {
  private static final int SAMPLED_ROWS = 48;

  final int[] rows;
  final int size;
  final boolean mayPad;

  /** Where the gathered columns go. */
  final VectorArena arena;

  // Racing readers may each compute these, which is harmless.
  private @Nullable Padding padding;
  private @Nullable RowSelection present;
  private @Nullable Slice lastSlice;
  private volatile int @Nullable [] afterOthers;

  /** The rows with 0 for each negative one, and flags at those. No flags if there are none. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Padding(int[] rows, boolean @Nullable [] flags) {}

  private record Slice(int from, RowSelection rows) {}

  RowSelection(int[] rows, int size, boolean mayPad, VectorArena arena) {
    this.rows = rows;
    this.size = size;
    this.mayPad = mayPad;
    this.arena = arena;
  }

  Vector gather(Vector source) {
    Padding known = mayPad ? padding() : null;
    if (known == null || known.flags() == null) {
      return source.gather(rows, size, arena);
    }
    Vector gathered =
        source.size() == 0 ? source.blank(size) : source.gather(known.rows(), size, arena);
    return gathered.withNulls(NullMasks.either(gathered.nulls(), known.flags(), size, arena));
  }

  private Padding padding() {
    Padding known = padding;
    if (known == null) {
      boolean[] flags = NullMasks.atNegatives(rows, size, arena);
      known = new Padding(flags == null ? rows : IntArrays.atLeastZero(rows, size, arena), flags);
      padding = known;
    }
    return known;
  }

  /** The same rows without the negative ones. */
  RowSelection withoutPadding() {
    RowSelection known = mayPad ? present : this;
    if (known == null) {
      int[] kept = arena.ints(size);
      int count = 0;
      for (int i = 0; i < size; i++) {
        int row = rows[i];
        kept[count] = row;
        count += ~row >>> 31;
      }
      known = new RowSelection(kept, count, false, arena);
      present = known;
    }
    return known;
  }

  /** A range of these rows. The columns of a batch ask for it in turn, and get the same one. */
  RowSelection slice(int from, int to) {
    Slice known = lastSlice;
    if (known == null || known.from() != from || known.rows().size != to - from) {
      int[] range = from == 0 ? rows : arena.copyOf(rows, from, to);
      known = new Slice(from, new RowSelection(range, to - from, mayPad, arena));
      lastSlice = known;
    }
    return known.rows();
  }

  /** Whether many of its last rows repeat the one before. */
  boolean seemsToRepeat() {
    int repeats = 0;
    int sampled = Math.min(size, SAMPLED_ROWS);
    for (int i = 1; i < sampled; i++) {
      repeats += rows[size - i] == rows[size - i - 1] ? 1 : 0;
    }
    return 3 * repeats > sampled;
  }

  /** So many numbers that differ from all others, and then the rows. */
  int[] after(int others) {
    int[] known = others == 0 ? rows : afterOthers;
    if (known == null || (others > 0 && known.length != others + size)) {
      known = new int[others + size];
      for (int i = 0; i < others; i++) {
        known[i] = Integer.MIN_VALUE + i;
      }
      System.arraycopy(rows, 0, known, others, size);
      afterOthers = known;
    }
    return known;
  }
}
