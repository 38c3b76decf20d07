package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ValueConvention;
import io.stowage.storage.external.CsvTotalsRow.Place;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Adds up the rows of a CSV file as they are read, and refuses one that holds the totals of those
 * above it, of those since the last subtotal, or of all below it.
 *
 * <p>The reader of a part of a file lacks those sums. If it meets a row that is large enough to be
 * a total, it has the job planned again with whole files.
 */
final class CsvTotalsCheck {
  /** So many rows, such as a mean and a count, may follow a total. */
  private static final int FOOTER_ROWS = 3;

  private final String url;
  private final CsvReadOptions options;
  private final boolean startsFile;
  private final CsvRowNumbers first;
  private final CsvRowNumbers row;

  /**
   * The rows before {@link #row}: all, those since the last one with sums, and all but the first.
   */
  private final CsvColumnSums above;

  private final CsvColumnSums group;
  private final CsvColumnSums belowFirst;

  /** The columns whose first two rows both say "total", where that word therefore shows nothing. */
  private final BitSet alwaysNamed = new BitSet();

  private long rows;
  private boolean isSubtotal;
  private boolean endsGroup;

  /** The latest row that is a total if the file ends soon, and its line. */
  private long doubtedRow = Long.MIN_VALUE;

  private long doubtedLine;

  private boolean followsSums;

  private CsvTotalsCheck(
      String url, int columns, char mark, CsvReadOptions options, boolean startsFile) {
    this.url = url;
    this.options = options;
    this.startsFile = startsFile;
    this.first = new CsvRowNumbers(columns, mark);
    this.row = new CsvRowNumbers(columns, mark);
    this.above = new CsvColumnSums(columns);
    this.group = new CsvColumnSums(columns);
    this.belowFirst = new CsvColumnSums(columns);
  }

  /** One check for each decimal mark that the file may have. */
  static List<CsvTotalsCheck> of(
      String url, CsvLayout layout, CsvReadOptions options, boolean startsFile) {
    String marks =
        options
            .decimal()
            .map(given -> given == ValueConvention.DECIMAL_COMMA ? "," : ".")
            .orElse(layout.syntax().delimiter() == ',' ? "." : ".,");
    int columns = layout.names().size();
    return marks
        .chars()
        .filter(_ -> layout.doubtsTotals() && columns > 1)
        .mapToObj(mark -> new CsvTotalsCheck(url, columns, (char) mark, options, startsFile))
        .toList();
  }

  void add(UnparsedCells cells) {
    for (int position = 0; position < cells.rows(); position++) {
      leaveRow();
      row.moveTo(cells, position);
      if (++rows == 1) {
        first.moveTo(cells, position);
      } else if (rows == 2) {
        namedColumns(first)
            .filter(c -> CsvTotalsRow.hasWordForTotal(row.text(c)))
            .forEach(alwaysNamed::set);
      }
      if (startsFile) {
        checkRow();
      } else if (above.isDwarfedBy(row) && mayHoldTotals()) {
        throw needsWholeFile();
      }
    }
  }

  /** A total is reported only once it is known whether rows follow it. */
  private void checkRow() {
    boolean hasSum = above.hasSumIn(row) || group.hasSumIn(row) || belowFirst.hasSumIn(row);
    isSubtotal = hasSum && isTotal(Place.WITHIN);
    if (hasSum && isTotal(Place.NEAR_AN_END)) {
      doubtedRow = rows;
      doubtedLine = row.line();
    }
    endsGroup = hasSum && new CsvTotalsRow(row, group).holdsSums(isNamed(row));
  }

  private void leaveRow() {
    if (isSubtotal) {
      throw followedTotals(row.line());
    }
    if (rows == 0) {
      return;
    }
    above.add(row);
    if (rows > 1) {
      belowFirst.add(row);
    }
    if (endsGroup) {
      followsSums = isNamed(row) || group.isOutgrownBy(row);
      group.clear();
    } else {
      group.add(row);
    }
  }

  /** Judges the last row, and then the first. */
  void end(boolean endsFile) {
    if (rows == 0) {
      return;
    }
    if (endsFile && endsWithTotals()) {
      throw error(
          row,
          "it looks like a row of totals; leave it out with skip_footer => %d, or keep it with skip_footer => 0"
              .formatted(options.skipFooter().orElse(0) + 1));
    }
    if (endsFile
        && !startsFile
        && (above.isDwarfedBy(row)
            || isNamed(row)
            || new CsvTotalsRow(row, above).mayBeBalance())) {
      throw needsWholeFile();
    }
    if (endsFile && doubtedRow >= rows - FOOTER_ROWS) {
      throw followedTotals(doubtedLine);
    }
    leaveRow();
    if (!startsFile || options.skipAfterHeader().equals(Optional.of(0))) {
      return;
    }
    if (!endsFile && (belowFirst.isDwarfedBy(first) || isNamed(first))) {
      throw needsWholeFile();
    }
    if (endsFile
        && new CsvTotalsRow(first, belowFirst).isTotal(isNamed(first), Place.NEAR_AN_END, false)) {
      throw error(
          first,
          "it looks like the totals of the rows below it; leave it out with skip_after_header => %d, or keep it with skip_after_header => 0"
              .formatted(options.skipAfterHeader().orElse(0) + 1));
    }
  }

  private boolean endsWithTotals() {
    return isTotal(Place.LAST)
        || (options.skipFooter().isEmpty() && new CsvTotalsRow(row, above).isCalledTotal());
  }

  private boolean isTotal(Place place) {
    return startsFile
        && (isTotalOf(above, place)
            || isTotalOf(group, place)
            || (isLabelled(new CsvTotalsRow(row, belowFirst)) && isTotalOf(belowFirst, place)));
  }

  private boolean isTotalOf(CsvColumnSums others, Place place) {
    CsvTotalsRow judged = new CsvTotalsRow(row, others);
    boolean isLabelled = isLabelled(judged);
    // A group may have begun at a chance sum, and then ends near the next one.
    boolean isOfGroup = others.equals(group);
    boolean isChance =
        !isLabelled
            && judged.meetsWanderingSums(above)
            && (place == Place.WITHIN
                || (isOfGroup && !judged.hasNewGap())
                || judged.hasOnlyCommonTexts());
    return !isChance && judged.isTotal(isLabelled, place, isOfGroup && followsSums);
  }

  private boolean isLabelled(CsvTotalsRow judged) {
    return namedColumns(row).anyMatch(c -> !alwaysNamed.get(c) && !judged.hasCommonName(c, above));
  }

  private boolean mayHoldTotals() {
    return isNamed(row) || new CsvTotalsRow(row, above).reachesLongSum();
  }

  private boolean isNamed(CsvRowNumbers one) {
    return namedColumns(one).anyMatch(c -> !alwaysNamed.get(c));
  }

  private static IntStream namedColumns(CsvRowNumbers one) {
    return IntStream.range(0, one.width()).filter(c -> CsvTotalsRow.hasWordForTotal(one.text(c)));
  }

  private StowageException followedTotals(long line) {
    return CsvErrors.format(
        url,
        line,
        "it looks like the totals of the rows above it, and more lines follow; if the table ends there, leave out the last lines, as with skip_footer => 2, and otherwise delete the subtotals, or keep all rows with skip_footer => 0");
  }

  private StowageException needsWholeFile() {
    return new StowageException(
        SqlState.FALSE_FILE_CLAIM, url + " was split, and has a row that may hold its totals");
  }

  private StowageException error(CsvRowNumbers one, String problem) {
    return CsvErrors.format(url, one.line(), problem);
  }
}
