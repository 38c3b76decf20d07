package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.type.DataType;
import io.stowage.storage.objectstore.ObjectReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lines of a CSV file that start in a split.
 *
 * <p>A split cannot tell whether the line break before its first line lies within quotes, and
 * assumes that it does not. The split before it finds out. With the file
 *
 * <pre>
 *   1,"Dear Ann,      the first split ends after this line
 *   2,thanks"
 * </pre>
 *
 * the first split meets a quote that is never closed. So if all splits of a file are read without
 * an error, each began with a row. Any error in a part of a file may come from a wrong cut, and has
 * the job planned again with whole files, which also gives a true error its right line number.
 */
final class CsvSplitReader implements FileColumnReader {
  /** The current request, and the cells of a batch. */
  private static final long RETAINED_BYTES = 8 << 20;

  private final String url;
  private final boolean whole;
  private final List<ExternalColumn> wanted;
  private final List<String> names;
  private final int[] positions;
  private final DelimitedLineReader lines;

  CsvSplitReader(
      ObjectReader object,
      ExternalSplit split,
      ExternalFileFormat.Csv format,
      List<ExternalColumn> wanted) {
    CsvObjectText text = new CsvObjectText(object, format);
    this.url = text.url();
    this.whole = split.isWhole();
    if (!whole && text.isCompressed()) {
      throw new StowageException(SqlState.FALSE_FILE_CLAIM, url + " is compressed, and was split");
    }
    this.wanted = wanted;
    this.names = text.names();
    this.positions = wanted.stream().map(ExternalColumn::name).mapToInt(names::indexOf).toArray();
    this.lines =
        text.rows(text.lineStartFrom(split.offset()), text.lineStartFrom(split.end()), names);
  }

  @Override
  public Optional<DataType> typeOf(int column) {
    return positions[column] < 0 ? Optional.empty() : Optional.of(wanted.get(column).type());
  }

  @Override
  public @Nullable Batch next() {
    try {
      UnparsedCells cells = lines.next();
      if (cells == null) {
        requireNoEndMark();
        return null;
      }
      List<Vector> vectors = new ArrayList<>();
      for (int c = 0; c < positions.length; c++) {
        if (positions[c] >= 0) {
          vectors.add(parse(cells, positions[c], wanted.get(c)));
        }
      }
      return Batch.of(cells.rows(), vectors);
    } catch (StowageException e) {
      boolean isAboutText = e.state().code().matches("22...|54000");
      throw whole || !isAboutText
          ? e
          : new StowageException(SqlState.FALSE_FILE_CLAIM, String.valueOf(e.getMessage()), e);
    }
  }

  /** COPY would silently ignore whatever follows an end-of-data marker. */
  private void requireNoEndMark() {
    if (lines.endedAtMark() && (!whole || lines.hasTextLeft())) {
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          url + " goes on after a line of just \\. which ends the data for COPY; quote that value");
    }
  }

  private Vector parse(UnparsedCells cells, int position, ExternalColumn column) {
    int width = names.size();
    int misfit =
        column.guessed() ? CsvTypeCandidate.firstMisfit(column.type(), cells, position, width) : -1;
    if (misfit >= 0) {
      throw lines.withLocation(
          cells,
          misfit,
          new StowageException(
              SqlState.INVALID_TEXT_REPRESENTATION,
              "the value is no %s, as those in the first rows are; give the type, as in types => '%s TEXT'"
                  .formatted(column.type(), SqlIdentifiers.quote(column.name()))));
    }
    try {
      return DelimitedTextReader.parse(cells, position, width, column.field());
    } catch (StowageException e) {
      for (int cell = position; cell < cells.rows() * width; cell += width) {
        DelimitedTextReader.check(lines, cells, cell, column.field());
      }
      throw e;
    }
  }

  @Override
  public long position() {
    throw new UnsupportedOperationException("the rows of CSV files have no known positions");
  }

  @Override
  public long retainedBytes() {
    return RETAINED_BYTES;
  }

  @Override
  public void close() {
    lines.close();
  }
}
