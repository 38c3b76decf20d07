package io.stowage.storage.write;

import io.stowage.columns.codec.TextDictionary;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.type.DataType;
import io.stowage.model.type.PhysicalForm;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects one field's rows until they are a page. Text becomes positions in a dictionary that the
 * pages of a row group share, until that proves useless or is full. Each such decision falls at a
 * row that the values determine, however they arrive in batches.
 */
final class PendingPage {
  private static final int MOST_ENTRIES = 1 << 15;
  private static final int MOST_ENTRY_BYTES = 1 << 19;

  /** The dictionary is given up if hardly any of this many leading rows repeats another. */
  private static final int TRIAL_ROWS = 1024;

  private final DataType type;

  /** Absent unless the field is text. */
  private final @Nullable TextDictionary dictionary;

  private boolean coding;
  private int codedPages;

  /** The entries that the finished pages use. */
  private int keptEntries;

  private int rows;
  private int[] codes = new int[0];
  private boolean @Nullable [] nulls;
  private @Nullable VectorBuilder builder;

  /** A batch's vector that is all of the page, and so need not be copied. */
  private @Nullable Vector whole;

  PendingPage(DataType type) {
    this.type = type;
    this.coding = type.form() == PhysicalForm.BYTES;
    this.dictionary = coding ? new TextDictionary(MOST_ENTRIES, MOST_ENTRY_BYTES) : null;
  }

  /**
   * Adds the rows from {@code from} up to {@code to}.
   *
   * @param last whether the page is {@linkplain #clear cleared} before the source changes
   */
  void append(Vector source, int from, int to, boolean last) {
    int next = from;
    while (coding && next < to) {
      boolean onTrial = codedPages == 0 && rows < TRIAL_ROWS;
      int end = onTrial ? Math.min(to, next + TRIAL_ROWS - rows) : to;
      next = appendCodes((TextVector) source, next, end);
      if (next < end || (onTrial && rows == TRIAL_ROWS && !repeatsOneIn(64))) {
        stopCoding();
      }
    }
    if (next == to) {
      return;
    }
    if (last && rows == 0 && next == 0) {
      whole = source.head(to);
    } else {
      builder(to - next).appendRange(source, next, to);
    }
    rows += to - next;
  }

  private int appendCodes(TextVector text, int from, int to) {
    int needed = rows + to - from;
    if (codes.length < needed) {
      codes = Arrays.copyOf(codes, Math.max(needed, Math.min(4 * rows, Batch.TARGET_ROWS)));
      nulls = nulls == null ? null : Arrays.copyOf(nulls, codes.length);
    }
    int end = dictionary().encode(text, from, to, codes, rows);
    boolean[] given = text.nulls();
    if (given != null) {
      nulls = nulls == null ? new boolean[codes.length] : nulls;
      System.arraycopy(given, from, nulls, rows, end - from);
    }
    rows += end - from;
    return end;
  }

  private boolean repeatsOneIn(int count) {
    int values = rows - codeVector().nullCount();
    return dictionary().size() <= values - values / count;
  }

  private void stopCoding() {
    if (rows > 0) {
      builder(rows).appendRange(values(), 0, rows);
    }
    coding = false;
  }

  private VectorBuilder builder(int capacity) {
    if (builder == null) {
      builder = VectorBuilder.of(type, capacity);
    }
    return builder;
  }

  private TextDictionary dictionary() {
    return Objects.requireNonNull(dictionary);
  }

  private LongVector codeVector() {
    return LongVector.coded(codes, 0, 1, dictionary().size(), nulls, rows, VectorArena.HEAP);
  }

  /** The rows so far. */
  Vector values() {
    if (!coding) {
      return whole == null ? builder(0).build() : whole;
    }
    int entries = dictionary().size();
    return entries == 0
        ? Vector.allNull(type, rows)
        : new TextVector(dictionary().entries(entries).entries(), codes, nulls, rows);
  }

  /** Completes the page, and returns what is to be stored: its values, or their codes. */
  Vector finish() {
    if (coding && codedPages == 0 && !repeatsOneIn(16)) {
      stopCoding();
    }
    if (!coding) {
      return values();
    }
    codedPages++;
    keptEntries = dictionary().size();
    return codeVector();
  }

  void clear() {
    if (nulls != null) {
      Arrays.fill(nulls, false);
    }
    if (builder != null) {
      builder.clear();
    }
    whole = null;
    rows = 0;
  }

  boolean isCoded() {
    return coding;
  }

  int codedPages() {
    return codedPages;
  }

  /** The dictionary of the coded pages. */
  TextVector entries() {
    return dictionary().entries(keptEntries);
  }

  long retainedBytes() {
    return (Integer.BYTES + 1L) * codes.length
        + (builder == null ? 0 : builder.retainedBytes())
        + (dictionary == null ? 0 : dictionary.retainedBytes());
  }
}
