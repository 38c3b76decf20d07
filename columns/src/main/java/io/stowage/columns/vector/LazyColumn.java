package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A column of a batch, which is gathered from its source when it is first read. */
final class LazyColumn {
  private final Vector source;
  private final int @Nullable [] rows;
  private final boolean padded;

  // Racing readers may each gather. That is harmless, since a vector's fields are final.
  private @Nullable Vector gathered;

  LazyColumn(Vector vector) {
    this(vector, null, false);
    gathered = vector;
  }

  private LazyColumn(Vector source, int @Nullable [] rows, boolean padded) {
    this.source = source;
    this.rows = rows;
    this.padded = padded;
  }

  Vector vector() {
    Vector vector = gathered;
    if (vector == null) {
      int[] chosen = Objects.requireNonNull(rows);
      vector =
          padded
              ? source.gatherOrNull(chosen, chosen.length)
              : source.gather(chosen, chosen.length);
      gathered = vector;
    }
    return vector;
  }

  /**
   * Some of this column's rows. A selection of a selection still gathers once, from the source.
   *
   * @param composed the selections already composed with {@code chosen}, shared by a batch's
   *     columns
   */
  LazyColumn select(int[] chosen, boolean pads, IdentityHashMap<int[], int[]> composed) {
    if (gathered != null || rows == null) {
      return new LazyColumn(vector(), chosen, pads);
    }
    int[] fromSource = composed.computeIfAbsent(rows, earlier -> compose(earlier, chosen));
    return new LazyColumn(source, fromSource, padded || pads);
  }

  /** Values of a fixed width that cannot be NULL are weighed without being gathered. */
  long weight(DataType type) {
    boolean uniform = !padded && source.nulls() == null && !(source instanceof TextVector);
    return rows != null && uniform ? (long) rows.length * type.width() : vector().weight(type);
  }

  long retainedBytes() {
    Vector vector = gathered;
    return rows == null
        ? source.retainedBytes()
        : source.retainedBytes()
            + (long) Integer.BYTES * rows.length
            + (vector == null ? 0 : vector.retainedBytes());
  }

  private static int[] compose(int[] earlier, int[] later) {
    int[] composed = new int[later.length];
    for (int i = 0; i < later.length; i++) {
      composed[i] = later[i] < 0 ? -1 : earlier[later[i]];
    }
    return composed;
  }
}
