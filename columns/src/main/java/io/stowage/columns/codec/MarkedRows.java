package io.stowage.columns.codec;

import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.RowBitmap;
import io.stowage.columns.vector.VectorArena;

/**
 * Some rows of a page in ascending order, such as its exceptions or its NULLs. They are stored as
 * the gaps between them, or as a bitmap if that is shorter.
 */
@SuppressWarnings("ArrayRecordComponent")
record MarkedRows(int[] rows, int count) {
  /** These follow the widths of bit-packed gaps. */
  private static final int BITMAP = Integer.SIZE;

  private static final int CODED_GAPS = BITMAP + 1;

  static MarkedRows of(RowBitmap bitmap, VectorArena scratch) {
    int[] rows = scratch.ints(bitmap.count() + Byte.SIZE);
    return new MarkedRows(rows, bitmap.list(rows));
  }

  /** Writes and returns the rows whose steps are not zero. */
  static MarkedRows writeNonzero(int[] steps, int count, PageOutput out) {
    RowBitmap changes = RowBitmap.within(steps, count, 0, 0).invert();
    MarkedRows marked = of(changes, out.scratch());
    marked.write(changes, out);
    return marked;
  }

  /** Reads the first rows of runs that cover {@code size} rows. */
  static MarkedRows readStarts(int size, PageInput in) {
    MarkedRows starts = read(size, false, in);
    PageInput.within(starts.count, 1, size);
    PageInput.within(starts.rows[0], 0, 0);
    return starts;
  }

  /** Writes at least one row. The bitmap has the same ones. */
  void write(RowBitmap bitmap, PageOutput out) {
    if (count == 0) {
      throw new IllegalStateException("no row is marked");
    }
    if (count <= bitmap.size() / 4) {
      int[] gaps = gaps(out.scratch());
      int width = BitPacker.widthOf(CodeRange.of(gaps, count).most());
      if (count * width < bitmap.size()) {
        out.writeByte(width);
        out.writeNumber(count);
        LanePacker.pack(gaps, count, 0, width, out);
        return;
      }
    }
    out.writeByte(BITMAP);
    out.writeBytes(bitmap.bytes(), 0, Math.ceilDiv(bitmap.size(), Byte.SIZE));
  }

  /** Writes at least one row in a way that lets the entropy coder take the gaps. */
  void writeAsCodes(PageOutput out) {
    out.writeByte(CODED_GAPS);
    out.writeNumber(count);
    CodeSequenceCodec.write(gaps(out.scratch()), count, out);
  }

  /** The number of other rows before each. */
  private int[] gaps(VectorArena scratch) {
    int[] gaps = scratch.ints(count + 1);
    gaps[0] = -1;
    System.arraycopy(rows, 0, gaps, 1, count);
    for (int i = 0; i < count; i++) {
      gaps[i] = rows[i] - gaps[i] - 1;
    }
    return gaps;
  }

  /** Reads some of {@code size} rows. Those among codes may not be codes themselves. */
  static MarkedRows read(int size, boolean mayBeCodes, PageInput in) {
    int form = in.readByte(mayBeCodes ? CODED_GAPS : BITMAP);
    if (form == BITMAP) {
      return of(
          RowBitmap.copyOf(in.bytes(), in.take(Math.ceilDiv(size, Byte.SIZE)), size), in.scratch());
    }
    int count = in.readCount(size);
    int[] rows;
    if (form == CODED_GAPS) {
      rows = CodeSequenceCodec.read(PageInput.within(count, 1, size), size, in, in.scratch());
    } else {
      rows = in.scratch().ints(count);
      LanePacker.unpack(rows, count, 0, form, in);
    }
    long skipped = 0;
    for (int i = 0; i < count; i++) {
      skipped += rows[i];
      rows[i] = (int) skipped + i;
    }
    PageInput.within(skipped + count, 0, size);
    return new MarkedRows(rows, count);
  }
}
