package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.storage.objectstore.ObjectReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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

  private final boolean whole;
  private final int width;
  private final SqlTimeZone zone;
  private final List<Optional<DataType>> types = new ArrayList<>();
  private final List<CsvColumnParser> parsers = new ArrayList<>();
  private final CsvRowReader lines;

  CsvSplitReader(
      ObjectReader object,
      ExternalSplit split,
      ExternalSource source,
      CsvReadOptions options,
      List<ExternalColumn> wanted) {
    CsvObjectText text = new CsvObjectText(object, options);
    this.whole = split.isWhole();
    this.zone = source.conventions().zone();
    if (!whole && !text.isSplittable()) {
      throw new StowageException(
          SqlState.FALSE_FILE_CLAIM, text.url() + " is compressed, and was split");
    }
    CsvLayout layout = text.layout();
    List<String> names = source.respell(text.url(), layout.names());
    if (!names.isEmpty()) {
      requireColumns(source, split.file(), names, layout);
    }
    long from = text.lineStartFrom(split.offset());
    long to = text.lineStartFrom(split.end());
    text.expect(from, to);
    this.lines = text.rows(from, to, layout);
    wanted.forEach(
        column -> types.add(Optional.of(column.type()).filter(_ -> names.contains(column.name()))));
    // Which lines are bad must not depend on the columns that a query reads.
    Stream<ExternalColumn> others =
        source.columns().stream()
            .filter(column -> options.maxBadLines() > 0 && !wanted.contains(column));
    for (ExternalColumn column : Stream.concat(wanted.stream(), others).toList()) {
      int position = names.indexOf(column.name());
      if (position >= 0) {
        parsers.add(new CsvColumnParser(column, source.conventions(), options, lines, position));
      }
    }
    this.width = (int) types.stream().filter(Optional::isPresent).count();
  }

  /** Without a header, a value too many may be half of another, as in 12,50. */
  private static void requireColumns(
      ExternalSource source, ExternalFile file, List<String> names, CsvLayout layout) {
    source.requireColumns(file, names);
    List<String> filled = source.columns().stream().map(ExternalColumn::name).toList();
    if (source.isOfCopy() && !layout.hasHeader() && !filled.containsAll(names)) {
      throw CsvErrors.format(
          file.object().url(),
          layout.rowsLine(),
          "it has %d values, which is more than the columns that the COPY fills"
              .formatted(names.size()));
    }
  }

  @Override
  public Optional<DataType> typeOf(int column) {
    return types.get(column);
  }

  @Override
  public @Nullable Batch next() {
    Batch batch;
    do {
      batch = nextGoodRows();
      var _ = lines.badLines().take();
    } while (batch != null && batch.rows() == 0);
    return batch;
  }

  CsvRowReader lines() {
    return lines;
  }

  private Batch parse(UnparsedCells all) {
    for (UnparsedCells cells = all; ; ) {
      try {
        List<Vector> vectors = new ArrayList<>();
        for (CsvColumnParser parser : parsers) {
          vectors.add(parser.parse(cells));
        }
        return Batch.of(cells.rows(), vectors.subList(0, width));
      } catch (StowageException e) {
        cells = lines.setAside(cells, e);
        RowSizeAndCancellationGuard.checkCancelled();
      }
    }
  }

  /** What is left of the next lines, which may be nothing; or null at the end. */
  @Nullable Batch nextGoodRows() {
    try {
      UnparsedCells cells = lines.next();
      return cells == null ? null : zone.apply(() -> parse(cells));
    } catch (StowageException e) {
      boolean isAboutText = e.state().code().matches("22...|54000");
      throw whole || !isAboutText
          ? e
          : new StowageException(SqlState.FALSE_FILE_CLAIM, String.valueOf(e.getMessage()), e);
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
