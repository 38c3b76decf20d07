package io.stowage.columns.codec;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes some rows of one column as a page: first which rows are NULL, and then the values of the
 * others. Stored files, spills and exchanges all consist of such pages, and docs/file-format.md
 * describes their bytes.
 *
 * <p>The bytes depend on the values, the level and the predictor alone, and never on the form of a
 * vector or on what lies under its NULLs. So two workers that compute the same rows write the same
 * file.
 */
public final class PageCodec {
  /** Decoders load whole words, so a page is copied unless its array goes on this far. */
  public static final int SLACK = Long.BYTES;

  private static final int NO_NULLS = 0;
  private static final int SOME_NULLS = 1;
  private static final int ONLY_NULLS = 2;

  private PageCodec() {}

  /** Encodes at most {@link BlockCodec#MAX_ROWS} rows. The page has no checksum of its own. */
  public static byte[] encode(Vector column, CodingLevel level, @Nullable Predictor predictor) {
    try (PageOutput out = PageOutput.acquire(level)) {
      write(column, predictor, out);
      return out.toArray();
    }
  }

  /**
   * As {@link #encode(Vector, CodingLevel, Predictor)}, for rows that were parted at this level.
   */
  public static byte[] encode(
      PageValues page, CodingLevel level, @Nullable Predictor predictor, EncodingHistory history) {
    try (PageOutput out = PageOutput.acquire(level)) {
      // Sampling is a small part of the time of text, and of the entropy coder.
      boolean follows =
          !level.includes(CodingLevel.ENTROPY) && !(page.stored() instanceof TextVector);
      if (follows) {
        out.follow(history);
      }
      do {
        out.rewind(0);
        out.scratch().recycle();
        write(page, predictor, out);
      } while (follows && !history.accepts(out.position()));
      return out.toArray();
    }
  }

  /**
   * Decodes the page that fills what remains of a buffer. The result does not refer to the buffer.
   *
   * @param arena lends the result's arrays
   */
  public static Vector decode(
      ByteBuffer page, DataType type, int rows, @Nullable Predictor predictor, VectorArena arena) {
    int from = page.arrayOffset() + page.position();
    PageInput in = new PageInput(page.array(), from, from + page.remaining(), Long.MAX_VALUE);
    Vector column = read(type, rows, predictor, in, arena);
    in.requireEnd();
    return column;
  }

  static void write(Vector column, @Nullable Predictor predictor, PageOutput out) {
    out.scratch().recycle();
    write(PageValues.of(column, out.level(), out.scratch()), predictor, out);
  }

  static void write(PageValues page, @Nullable Predictor predictor, PageOutput out) {
    NullRows nulls = page.nulls();
    if (page.stored().size() == 0) {
      out.writeByte(ONLY_NULLS);
    } else if (nulls == null) {
      out.writeByte(NO_NULLS);
      writeValues(page.stored(), predictor, out);
    } else {
      out.writeByte(SOME_NULLS);
      nulls.write(out);
      writeValues(
          page.stored(), predictor == null ? null : predictor.forStored(nulls, out.scratch()), out);
    }
  }

  private static void writeValues(Vector values, @Nullable Predictor predictor, PageOutput out) {
    switch (values) {
      case LongVector longs -> Predictor.write(longs, predictor, out);
      case NumericVector numbers -> NumericCodec.write(numbers, predictor, out);
      case DoubleVector doubles -> DoubleCodec.write(doubles.values(), doubles.size(), out);
      case TextVector text -> TextCodec.write(text, out);
      case Int128Vector _ -> throw new IllegalArgumentException("unscaled values are no column");
    }
  }

  static Vector read(
      DataType type, int rows, @Nullable Predictor predictor, PageInput in, VectorArena arena) {
    VectorArena scratch = in.scratch();
    scratch.recycle();
    in.expandBy((long) rows * Math.max(type.width(), Long.BYTES));
    int kind = in.readByte(ONLY_NULLS);
    if (kind == ONLY_NULLS) {
      return Vector.allNull(type, rows);
    }
    if (kind == NO_NULLS) {
      return readValues(type, rows, predictor, in, arena);
    }
    NullRows nulls = NullRows.read(rows, in);
    Predictor ofStored = predictor == null ? null : predictor.forStored(nulls, scratch);
    return nulls.spread(
        readValues(type, nulls.values(), ofStored, in, nulls.areFilled() ? arena : scratch), arena);
  }

  private static Vector readValues(
      DataType type, int count, @Nullable Predictor predictor, PageInput in, VectorArena arena) {
    PageInput.within(count, 1, BlockCodec.MAX_ROWS);
    return switch (type.form()) {
      case LONG -> Predictor.read(count, predictor, in, arena);
      case NUMERIC -> NumericCodec.read(type, count, predictor, in, arena);
      case DOUBLE -> DoubleCodec.read(count, in, arena);
      case BYTES -> TextCodec.read(count, in, arena);
    };
  }
}
