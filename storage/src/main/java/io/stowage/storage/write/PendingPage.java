package io.stowage.storage.write;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.codec.TextDictionary;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.type.DataType;
import io.stowage.model.type.PhysicalForm;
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

  private static final int SHORT_ENTRY_BYTES = 5;

  private final DataType type;
  private final CodingLevel level;

  /** Absent unless the field is text. */
  private final @Nullable TextDictionary dictionary;

  private boolean coding;
  private int codedPages;

  /** The entries that the finished pages use. */
  private int keptEntries;

  private int rows;

  /** Has all the rows or none: positions in the dictionary, or the codes of numbers. */
  private final PendingCodes codes = new PendingCodes();

  private @Nullable VectorBuilder builder;

  /** A batch's vector that is all of the page, and so need not be copied. */
  private @Nullable Vector whole;

  PendingPage(DataType type, CodingLevel level) {
    this.type = type;
    this.level = level;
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
      if (next < end || (onTrial && rows == TRIAL_ROWS && !passesTrial())) {
        stopCoding();
      }
    }
    if (next == to) {
      return;
    }
    if (last && rows == 0 && next == 0) {
      whole = source.head(to);
    } else if (codes.rows() < rows || !codes.tryAppend(source, next, to)) {
      stopCoding();
      builder(to - next).appendRange(source, next, to);
    }
    rows += to - next;
  }

  private int appendCodes(TextVector text, int from, int to) {
    int end = dictionary().encode(text, from, to, codes.reserve(to - from), rows);
    codes.advance(text, from, end);
    rows += end - from;
    return end;
  }

  /** Short text takes little more than the codes of a large dictionary, and far less time. */
  private boolean passesTrial() {
    int entries = dictionary().size();
    boolean isShort =
        dictionary().entries(entries).totalLength() <= (long) SHORT_ENTRY_BYTES * entries;
    return repeatsOneIn(isShort && !level.includes(CodingLevel.ENTROPY) ? 4 : 64);
  }

  private boolean repeatsOneIn(int count) {
    int values = rows - codeVector().nullCount();
    return dictionary().size() <= values - values / count;
  }

  private void stopCoding() {
    if (codes.rows() > 0) {
      builder(rows).appendRange(values(), 0, rows);
      codes.clear();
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
    return codes.positions(dictionary().size());
  }

  /** The rows so far. */
  Vector values() {
    if (!coding) {
      return whole != null ? whole : codes.rows() > 0 ? codes.numbers() : builder(0).build();
    }
    int entries = dictionary().size();
    LongVector positions = codeVector();
    return entries == 0
        ? Vector.allNull(type, rows)
        : new TextVector(
            dictionary().entries(entries).entries(), positions.codes(), positions.nulls(), rows);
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
    codes.clear();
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
    return codes.retainedBytes()
        + (builder == null ? 0 : builder.retainedBytes())
        + (dictionary == null ? 0 : dictionary.retainedBytes());
  }
}
