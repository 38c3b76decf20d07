package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.encoding.ByteSink;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Rows of text input that have been split into cells, but not yet parsed. The cells' bytes are
 * stored contiguously, without their quotes, and have not been validated as UTF-8.
 */
final class UnparsedCells {
  /**
   * A line of only this ends the data. psql sends it along after rows that are part of a script.
   */
  private static final byte[] END_OF_DATA = {'\\', '.'};

  private static final int FULL_BYTES = 1 << 20;
  private static final int FULL_CELLS = 1 << 18;
  private static final int MAX_WIDTH = 1 << 14;

  private final ByteSink bytes;
  private int[] offsets;
  private boolean[] nulls;
  private long[] lines;
  private int count;
  private int rowStart;
  private int rows;

  UnparsedCells() {
    this(0, 16, 1);
  }

  private UnparsedCells(int bytes, int cells, int rows) {
    this.bytes = new ByteSink(bytes);
    this.offsets = new int[cells + 1];
    this.nulls = new boolean[cells];
    this.lines = new long[rows];
  }

  /**
   * Returns an empty instance with a little more capacity than this one has used, long rows apart.
   */
  UnparsedCells successor() {
    int usual = Math.min(bytes.size(), FULL_BYTES);
    return new UnparsedCells(usual + usual / 8, count + 16, rows + 1);
  }

  /** The sink that the bytes of the current cell are appended to. */
  ByteSink sink() {
    return bytes;
  }

  /** Where the open cell starts in the {@link #sink}. */
  int openStart() {
    return offsets[count];
  }

  boolean openCellIs(byte[] text) {
    return bytes.size() - openStart() == text.length
        && Arrays.equals(bytes.array(), openStart(), bytes.size(), text, 0, text.length);
  }

  boolean openRowIsEndMark() {
    return openWidth() == 0 && openCellIs(END_OF_DATA);
  }

  /** The cells that the open row has so far. */
  int openWidth() {
    return count - rowStart;
  }

  void endCell(boolean isNull) {
    if (openWidth() == MAX_WIDTH) {
      throw new StowageException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the row has too many cells");
    }
    if (count == nulls.length) {
      offsets = Arrays.copyOf(offsets, 2 * count + 1);
      nulls = Arrays.copyOf(nulls, 2 * count);
    }
    nulls[count] = isNull;
    offsets[++count] = bytes.size();
  }

  /** Keeps only so many cells of the open row. */
  void truncateOpenRow(int width) {
    count = rowStart + width;
    bytes.truncate(offsets[count]);
  }

  void dropOpenRow() {
    truncateOpenRow(0);
  }

  /** The number of the open row's first cell. */
  int openRow() {
    return rowStart;
  }

  /** Whether the open row has nothing but spaces and tabs from one of its cells on. */
  boolean openRowIsBlankFrom(int column) {
    for (int at = offsets[rowStart + column]; at < offsets[count]; at++) {
      if (bytes.array()[at] != ' ' && bytes.array()[at] != '\t') {
        return false;
      }
    }
    return true;
  }

  boolean openRowIsEmpty() {
    return offsets[rowStart] == offsets[count];
  }

  void endRow(long line) {
    if (rows == lines.length) {
      lines = Arrays.copyOf(lines, 2 * rows);
    }
    lines[rows++] = line;
    rowStart = count;
  }

  /** A copy without one of its rows, which have {@code width} cells each. */
  UnparsedCells withoutRow(int dropped, int width) {
    UnparsedCells rest = successor();
    for (int row = 0; row < rows; row++) {
      if (row != dropped) {
        for (int cell = row * width; cell < (row + 1) * width; cell++) {
          rest.bytes.put(bytes(), start(cell), end(cell) - start(cell));
          rest.endCell(nulls[cell]);
        }
        rest.endRow(lines[row]);
      }
    }
    return rest;
  }

  boolean isFull() {
    return rows == Batch.TARGET_ROWS || bytes.size() >= FULL_BYTES || count >= FULL_CELLS;
  }

  int rows() {
    return rows;
  }

  /** The number of the line where a row starts, from one. */
  long line(int row) {
    return lines[row];
  }

  byte[] bytes() {
    return bytes.array();
  }

  /** Cells are numbered row by row. */
  int start(int cell) {
    return offsets[cell];
  }

  int end(int cell) {
    return offsets[cell + 1];
  }

  boolean isNull(int cell) {
    return nulls[cell];
  }

  /** Whether no cell needs a {@link #check}. */
  boolean isAscii() {
    return Utf8Validator.isAscii(bytes.array(), 0, bytes.size());
  }

  void check(int cell) {
    Utf8Validator.check(bytes.array(), start(cell), end(cell));
  }

  /** Whatever is not UTF-8 becomes the replacement character. */
  String string(int cell) {
    return new String(bytes.array(), start(cell), end(cell) - start(cell), StandardCharsets.UTF_8);
  }
}
