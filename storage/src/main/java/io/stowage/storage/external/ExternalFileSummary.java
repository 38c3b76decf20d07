package io.stowage.storage.external;

import dev.hardwood.metadata.RowGroup;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.StoredObject;
import io.stowage.model.type.DataType;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What planning learns of an external file from its footer, or from its first rows.
 *
 * @param rows exact for Parquet, and otherwise an estimate
 * @param bytesPerRow an estimate of each column's uncompressed bytes in a row
 * @param complete whether the types hold for all rows
 */
public record ExternalFileSummary(
    List<FoundColumn> columns,
    long rows,
    List<Float> bytesPerRow,
    boolean complete,
    boolean splittable) {
  /** Text is taken to be compressed to this fraction, where only its start has been seen. */
  private static final int COMPRESSION_RATIO = 4;

  /**
   * A column of the file.
   *
   * @param types none if it has only NULLs. A Parquet column has one. A CSV column has all that
   *     suit its values, the narrowest first and TEXT last.
   * @param problem why it cannot be read
   */
  public record FoundColumn(String name, List<DataType> types, Optional<String> problem) {}

  /** Reads the footer, or about {@code sampleBytes} of text. */
  public static ExternalFileSummary read(
      ObjectStore store, StoredObject file, ExternalFileFormat format, long sampleBytes) {
    try (ObjectReader object = store.open(file)) {
      return switch (format) {
        case ExternalFileFormat.Parquet _ -> ofParquet(object);
        case ExternalFileFormat.Csv csv -> ofCsv(new CsvObjectText(object, csv), sampleBytes);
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
            true);
      } catch (RuntimeException e) {
        throw file.failure(e);
      }
    }
  }

  private static FoundColumn found(ParquetFileColumns.TopLevelColumn column) {
    try {
      List<DataType> types = column.isUntyped() ? List.of() : List.of(column.mapping().type());
      return new FoundColumn(column.name(), types, Optional.empty());
    } catch (StowageException e) {
      return new FoundColumn(column.name(), List.of(), Optional.ofNullable(e.getMessage()));
    }
  }

  /** A file in which a row was seen to have several lines is not split. */
  private static ExternalFileSummary ofCsv(CsvObjectText text, long sampleBytes) {
    List<String> names = text.names();
    int width = names.size();
    Map<Integer, Set<CsvTypeCandidate>> suitable = new HashMap<>();
    float[] bytesPerRow = new float[width];
    long rows = 0;
    boolean singleLines = true;
    try (DelimitedLineReader lines = text.rows(0, text.size(), names)) {
      UnparsedCells cells = lines.next();
      for (; cells != null; cells = lines.next()) {
        CsvSchemaInference.narrow(
            suitable, CsvSchemaInference.inferCandidates(lines, cells, width));
        for (int cell = 0; cell < cells.rows() * width; cell++) {
          bytesPerRow[cell % width] += cells.end(cell) - cells.start(cell);
        }
        rows += cells.rows();
        singleLines &= cells.line(cells.rows() - 1) - cells.line(0) == cells.rows() - 1;
        if (lines.offset() >= sampleBytes && lines.hasTextLeft()) {
          break;
        }
      }
      List<FoundColumn> columns = new ArrayList<>();
      for (int c = 0; c < width; c++) {
        bytesPerRow[c] /= Math.max(1, rows);
        columns.add(new FoundColumn(names.get(c), typesOf(suitable.get(c)), Optional.empty()));
      }
      double textBytes = (double) text.size() * (text.isCompressed() ? COMPRESSION_RATIO : 1);
      return new ExternalFileSummary(
          columns,
          cells == null ? rows : Math.max(rows, Math.round(rows * textBytes / lines.offset())),
          boxed(bytesPerRow),
          cells == null,
          singleLines && !text.isCompressed());
    }
  }

  private static List<DataType> typesOf(@Nullable Set<CsvTypeCandidate> suitable) {
    return suitable == null
        ? List.of()
        : Stream.concat(suitable.stream().map(CsvTypeCandidate::type), Stream.of(DataType.TEXT))
            .toList();
  }

  private static List<Float> boxed(float[] values) {
    return IntStream.range(0, values.length).mapToObj(i -> values[i]).toList();
  }
}
