package io.stowage.storage.external;

import java.util.OptionalInt;
import java.util.stream.IntStream;

/** One row of a batch at a time, with the number that each cell would add to a sum. */
final class CsvRowNumbers {
  private static final int LONGEST_NUMBER = 64;

  private final char decimalMark;
  private final double[] numbers;
  private UnparsedCells cells = new UnparsedCells();
  private int row;

  CsvRowNumbers(int columns, char decimalMark) {
    this.decimalMark = decimalMark;
    this.numbers = new double[columns];
  }

  void moveTo(UnparsedCells batch, int position) {
    cells = batch;
    row = position;
    for (int c = 0, cell = row * width(); c < width(); c++, cell++) {
      numbers[c] =
          cells.isNull(cell) ? 0 : parse(cells.bytes(), cells.start(cell), cells.end(cell));
    }
  }

  /**
   * Zero for a text. Every row passes here, so marks between thousands are passed over wherever
   * they stand: a value that is misread only keeps a sum from matching.
   */
  private double parse(byte[] bytes, int from, int to) {
    if (to - from > LONGEST_NUMBER) {
      return 0;
    }
    double digits = 0;
    double divisor = 1;
    boolean isFraction = false;
    for (int at = from; at < to; at++) {
      int next = bytes[at];
      if (next >= '0' && next <= '9') {
        digits = 10 * digits + (next - '0');
        divisor *= isFraction ? 10 : 1;
      } else if (next == decimalMark && !isFraction) {
        isFraction = true;
      } else if (digits == 0 && isMinus(bytes, at)) {
        divisor = -divisor;
      } else if ((next == 'e' || next == 'E') && digits != 0) {
        double scaled = digits / divisor * Math.pow(10, parse(bytes, at + 1, to));
        return Double.isFinite(scaled) ? scaled : 0;
      } else if (next > 0 && (next == decimalMark || " \t'.,+".indexOf(next) < 0)) {
        return 0;
      }
    }
    return digits / divisor;
  }

  /** A hyphen, or the last byte of U+2212. */
  private static boolean isMinus(byte[] bytes, int at) {
    return bytes[at] == '-' || bytes[at] == (byte) 0x92;
  }

  int width() {
    return numbers.length;
  }

  long line() {
    return cells.line(row);
  }

  double number(int column) {
    return numbers[column];
  }

  boolean isEmpty(int column) {
    int cell = row * width() + column;
    return cells.isNull(cell) || cells.start(cell) == cells.end(cell);
  }

  /** Without the spaces around it. */
  String text(int column) {
    return isEmpty(column) ? "" : cells.string(row * width() + column).strip();
  }

  /** The fewest rows from one of the batch that has this cell's text to the next. */
  OptionalInt shortestRecurrence(int column) {
    String text = cells.string(row * width() + column);
    int[] alike =
        IntStream.range(0, cells.rows())
            .filter(
                r ->
                    !cells.isNull(r * width() + column)
                        && cells.string(r * width() + column).equals(text))
            .toArray();
    return IntStream.range(1, alike.length).map(i -> alike[i] - alike[i - 1]).min();
  }

  CsvSpelling.Kind kind(int column) {
    return CsvSpelling.of(text(column)).kind();
  }

  /** How many characters follow the decimal mark. */
  int places(int column) {
    String text = text(column);
    int mark = text.lastIndexOf(decimalMark);
    return mark < 0 ? 0 : text.length() - mark - 1;
  }
}
