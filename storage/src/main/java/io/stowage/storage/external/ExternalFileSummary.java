package io.stowage.storage.external;

import dev.hardwood.metadata.RowGroup;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.StoredObject;
import io.stowage.model.type.DataType;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What planning learns of an external file from its footer, or from its first rows.
 *
 * @param rows exact for Parquet, and otherwise an estimate
 * @param bytesPerRow an estimate of each column's uncompressed bytes in a row
 * @param complete whether the types hold for all rows
 * @param named whether the file names its columns
 * @param notes what was decided about it without being told
 */
public record ExternalFileSummary(
    List<FoundColumn> columns,
    long rows,
    List<Float> bytesPerRow,
    boolean complete,
    boolean splittable,
    boolean named,
    List<String> notes) {
  /** Text is taken to be compressed to this fraction, where only its start has been seen. */
  private static final int COMPRESSION_RATIO = 4;

  /**
   * A column of the file.
   *
   * @param type of a Parquet column, unless it has only NULLs
   * @param tally of a CSV column, which must not be changed
   * @param problem why it cannot be read
   */
  public record FoundColumn(
      String name,
      Optional<DataType> type,
      Optional<CsvColumnTally> tally,
      Optional<String> problem) {}

  /** Reads the footer, or about {@code sampleBytes} of text. */
  public static ExternalFileSummary read(
      ObjectStore store, StoredObject file, ExternalFileFormat format, long sampleBytes) {
    try (ObjectReader object = store.open(file)) {
      return switch (format) {
        case ExternalFileFormat.Parquet _ -> ofParquet(object);
        case CsvReadOptions csv -> ofCsv(new CsvObjectText(object, csv), sampleBytes);
        case ExternalFileFormat.Csv _ -> throw new IllegalArgumentException("a format for writing");
      };
    }
  }

  private static ExternalFileSummary ofParquet(ObjectReader object) {
    try (ParquetFileColumns file = new ParquetFileColumns(object, false)) {
      try {
        List<ParquetFileColumns.TopLevelColumn> columns = file.columns();
        long rows = file.reader().getFileMetaData().numRows();
        float[] bytesPerRow = new float[columns.size()];
        for (RowGroup group : file.reader().getFileMetaData().rowGroups()) {
          for (int c = 0; c < columns.size(); c++) {
            int leaf = columns.get(c).leaf().columnIndex();
            bytesPerRow[c] +=
                (float) group.columns().get(leaf).metaData().totalUncompressedSize()
                    / Math.max(1, rows);
          }
        }
        return new ExternalFileSummary(
            columns.stream().map(ExternalFileSummary::found).toList(),
            rows,
            boxed(bytesPerRow),
            true,
            true,
            true,
            List.of());
      } catch (RuntimeException e) {
        throw file.failure(e);
      }
    }
  }

  private static FoundColumn found(ParquetFileColumns.TopLevelColumn column) {
    try {
      Optional<DataType> type =
          column.isUntyped() ? Optional.empty() : Optional.of(column.mapping().type());
      return new FoundColumn(column.name(), type, Optional.empty(), Optional.empty());
    } catch (StowageException e) {
      return new FoundColumn(
          column.name(), Optional.empty(), Optional.empty(), Optional.ofNullable(e.getMessage()));
    }
  }

  /** A file in which a row was seen to have several lines is not split. */
  private static ExternalFileSummary ofCsv(CsvObjectText text, long sampleBytes) {
    CsvLayout layout = text.layout();
    int width = layout.names().size();
    List<CsvColumnTally> tallies = Stream.generate(CsvColumnTally::new).limit(width).toList();
    float[] bytesPerRow = new float[width];
    long rows = 0;
    try (CsvRowReader lines = text.rows(0, text.size(), layout)) {
      for (UnparsedCells cells = lines.next(); cells != null; cells = lines.next()) {
        var _ = lines.badLines().take();
        boolean needsCheck = !cells.isAscii() && !lines.badLines().areAllowed();
        for (int c = 0; c < width; c++) {
          int bytes = 0;
          for (int cell = c; cell < cells.rows() * width; cell += width) {
            bytes += cells.end(cell) - cells.start(cell);
            if (needsCheck) {
              lines.check(cells, cell);
            }
          }
          bytesPerRow[c] += bytes;
          tallies.get(c).add(cells, c, width, layout.syntax().delimiter());
        }
        rows += cells.rows();
        if (lines.offset() >= sampleBytes) {
          break;
        }
      }
      List<FoundColumn> columns = new ArrayList<>();
      for (int c = 0; c < width; c++) {
        bytesPerRow[c] /= Math.max(1, rows);
        columns.add(
            new FoundColumn(
                layout.names().get(c),
                Optional.empty(),
                Optional.of(tallies.get(c)),
                Optional.empty()));
      }
      double textBytes = (double) text.size() * (text.isCompressed() ? COMPRESSION_RATIO : 1);
      return new ExternalFileSummary(
          columns,
          lines.hasEnded() ? rows : Math.max(rows, Math.round(rows * textBytes / lines.offset())),
          boxed(bytesPerRow),
          lines.hasEnded(),
          !lines.hasSeenBreakInRow() && text.isSplittable(),
          layout.hasHeader(),
          layout.notes());
    }
  }

  private static List<Float> boxed(float[] values) {
    return IntStream.range(0, values.length).mapToObj(i -> values[i]).toList();
  }
}
