package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.CodeFrame;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects numbers that come as codes without widening them, for as long as one frame has them all.
 */
final class PendingCodes {
  private int[] codes = new int[0];
  private boolean @Nullable [] nulls;
  private CodeFrame frame = new CodeFrame(0, 1, 0);

  /** That of NUMERICs, or -1 for whole numbers. */
  private int scale;

  private int rows;

  /** Adds the rows from {@code from} up to {@code to}, unless they need another form. */
  boolean tryAppend(Vector source, int from, int to) {
    int theirScale =
        source instanceof NumericVector numbers && numbers.isNarrow() ? numbers.scale() : -1;
    Vector wholes = theirScale < 0 ? source : ((NumericVector) source).unscaled();
    if (!(wholes instanceof LongVector part)
        || part.codes() == null
        || (rows > 0 && theirScale != scale)) {
      return false;
    }
    CodeFrame theirs = new CodeFrame(part.base(), part.step(), part.maxCode());
    CodeFrame both =
        rows == 0 || theirs.equals(frame) ? theirs : CodeFrame.covering(List.of(wholes(), part));
    if (both == null) {
      return false;
    }
    int start = rows;
    System.arraycopy(part.codes(), from, reserve(to - from), start, to - from);
    advance(source, from, to);
    recode(0, start, frame, both);
    if (part.isAllNull()) {
      Arrays.fill(codes, start, rows, 0);
    } else {
      recode(start, rows, theirs, both);
    }
    frame = both;
    scale = theirScale;
    return true;
  }

  private void recode(int from, int to, CodeFrame old, CodeFrame covering) {
    int first = (int) ((old.base() - covering.base()) / covering.step());
    int factor = (int) (old.step() / covering.step());
    int[] all = codes;
    if (first != 0 || factor != 1) {
      for (int i = from; i < to; i++) {
        all[i] = first + factor * all[i];
      }
    }
  }

  /** Returns the array, with room for this many more codes. */
  int[] reserve(int count) {
    if (codes.length < rows + count) {
      codes =
          Arrays.copyOf(
              codes, Math.max(rows + count, Math.min(2 * (rows + count), Batch.TARGET_ROWS)));
      nulls = nulls == null ? null : Arrays.copyOf(nulls, codes.length);
    }
    return codes;
  }

  /** Takes the NULLs of rows whose codes have been put into the array. */
  void advance(Vector source, int from, int to) {
    boolean[] given = source.nulls();
    if (given != null) {
      nulls = nulls == null ? new boolean[codes.length] : nulls;
      System.arraycopy(given, from, nulls, rows, to - from);
    }
    rows += to - from;
  }

  int rows() {
    return rows;
  }

  /** The rows that {@link #tryAppend} took. */
  Vector numbers() {
    return scale < 0 ? wholes() : NumericVector.of(wholes(), scale);
  }

  /** The codes themselves. */
  LongVector positions(int greatest) {
    return LongVector.coded(codes, 0, 1, greatest, nulls, rows, VectorArena.HEAP);
  }

  private LongVector wholes() {
    return frame.vector(codes, nulls, rows, VectorArena.HEAP);
  }

  void clear() {
    if (nulls != null) {
      Arrays.fill(nulls, 0, rows, false);
    }
    rows = 0;
  }

  long retainedBytes() {
    return (Integer.BYTES + 1L) * codes.length;
  }
}
