package io.stowage.storage.foreign;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row, split but not yet parsed. Each char of a cell is one byte of UTF-8, so that a bad byte
 * is found, and blamed, when its own line is reached.
 *
 * @param number of the line where the row starts, from one
 * @param cells null for NULL
 */
record Line(long number, List<@Nullable String> cells) {
  /**
   * A line of only this ends the data. psql sends it along after rows that are part of a script.
   */
  static final String END_OF_DATA = "\\.";

  /** No row is longer, so input without line breaks cannot exhaust memory. */
  static final int MAX_BYTES = 64 << 20;

  static String toCell(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
  }

  static byte[] bytesOf(String cell) {
    return cell.getBytes(StandardCharsets.ISO_8859_1);
  }

  static String textOf(String cell) {
    for (int i = 0; i < cell.length(); i++) {
      if (cell.charAt(i) >= 0x80) {
        byte[] bytes = bytesOf(cell);
        Utf8.check(bytes, 0, bytes.length);
        return new String(bytes, StandardCharsets.UTF_8);
      }
    }
    return cell;
  }
}
