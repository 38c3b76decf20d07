package io.stowage.storage.external;

import dev.hardwood.metadata.RowGroup;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.StoredObject;
import io.stowage.model.json.JsonMembers;
import io.stowage.model.json.JsonSpan;
import io.stowage.model.type.DataType;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  /** The text of all files together from which types are inferred, besides a batch of each. */
  public static final long SAMPLE_BYTES = 16 << 20;

  /** Text is taken to be compressed to this fraction, where only its start has been seen. */
  private static final int COMPRESSION_RATIO = 4;

  private static final int FIRST_ROWS = 200;
  private static final int LAST_ROWS = 4;
  private static final int MOST_JSON_KEYS = 10_000;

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
        case ExternalFileFormat.JsonLines _ ->
            ofJsonLines(JsonLineReader.textOf(object), sampleBytes);
        case ExternalFileFormat.Parquet _ -> ofParquet(object);
        case CsvReadOptions csv -> ofCsv(new CsvObjectText(object, csv), sampleBytes);
        case ExternalFileFormat.Csv _, ExternalFileFormat.PostgresRows _ ->
            throw new IllegalArgumentException("no file is read in this format");
      };
    }
  }

  private static ExternalFileSummary ofParquet(ObjectReader object) {
    try (ParquetFileColumns file = new ParquetFileColumns(object, false)) {
      try {
        List<ParquetSchemaNode> columns = file.columns();
        long rows = file.reader().getFileMetaData().numRows();
        float[] bytesPerRow = new float[columns.size()];
        for (RowGroup group : file.reader().getFileMetaData().rowGroups()) {
          for (int c = 0; c < columns.size(); c++) {
            long bytes =
                columns
                    .get(c)
                    .leaves()
                    .mapToLong(
                        leaf ->
                            group
                                .columns()
                                .get(leaf.columnIndex())
                                .metaData()
                                .totalUncompressedSize())
                    .sum();
            bytesPerRow[c] += (float) bytes / Math.max(1, rows);
          }
        }
        return new ExternalFileSummary(
            columns.stream().map(column -> found(file, column)).toList(),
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

  private static FoundColumn found(ParquetFileColumns file, ParquetSchemaNode column) {
    try {
      Optional<DataType> type =
          column.isUntyped() ? Optional.empty() : Optional.of(column.type(file::mappingOf));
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
    Optional<String> total = Optional.empty();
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
          tallies.get(c).add(cells, c, width, layout);
        }
        if (total.isEmpty() && layout.doubtsTotals()) {
          total = noteOnTotal(cells, width, rows == 0);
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
      List<String> notes = new ArrayList<>(layout.notes());
      total.ifPresent(notes::add);
      notes.addAll(lines.notes());
      return new ExternalFileSummary(
          columns,
          lines.hasEnded() ? rows : rowsOfAll(text, rows, lines.offset()),
          boxed(bytesPerRow),
          lines.hasEnded(),
          !lines.hasSeenBreakInRow() && text.isSplittable(),
          layout.hasHeader(),
          notes);
    }
  }

  /** Totals mostly stand near an end of a file, or after each small group. */
  private static Optional<String> noteOnTotal(UnparsedCells cells, int width, boolean startsFile) {
    return IntStream.range(0, cells.rows())
        .filter(row -> (startsFile && row < FIRST_ROWS) || row >= cells.rows() - LAST_ROWS)
        .filter(row -> CsvTotalsLabel.isIn(cells, row, width))
        .mapToObj(
            row ->
                "line %d is labelled as a total, and is read as a row".formatted(cells.line(row)))
        .findFirst();
  }

  /** At least those that planning has seen, unless it has read all lines. */
  static List<String> sampledKeys(CsvObjectText text) {
    return ofJsonLines(text, SAMPLE_BYTES).columns().stream().map(FoundColumn::name).toList();
  }

  /** Each key of the sampled lines is a column. */
  private static ExternalFileSummary ofJsonLines(CsvObjectText text, long sampleBytes) {
    Map<String, Optional<DataType>> types = new LinkedHashMap<>();
    Map<String, Long> bytes = new HashMap<>();
    long rows = 0;
    try (JsonLineReader lines = new JsonLineReader(text, 0, text.size())) {
      List<JsonSpan> objects = lines.next();
      for (; !objects.isEmpty(); objects = lines.next()) {
        for (JsonSpan object : objects) {
          for (JsonMembers fields = object.members(); fields.next(); ) {
            String key = fields.key().unquoted().toString();
            types.merge(
                key,
                JsonLineTypes.of(fields.value()),
                (a, b) -> a.isEmpty() ? b : a.map(one -> JsonLineTypes.union(one, b.orElse(one))));
            bytes.merge(key, (long) fields.value().to() - fields.value().from(), Long::sum);
            if (types.size() > MOST_JSON_KEYS) {
              throw new StowageException(
                  SqlState.TOO_MANY_COLUMNS,
                  "%s has more than %,d different keys, and each would be a column"
                      .formatted(text.url(), MOST_JSON_KEYS));
            }
          }
        }
        rows += objects.size();
        if (lines.offset() > sampleBytes) {
          break;
        }
      }
      float seen = (float) Math.max(1, rows);
      return new ExternalFileSummary(
          types.entrySet().stream()
              .map(
                  key ->
                      new FoundColumn(
                          key.getKey(), key.getValue(), Optional.empty(), Optional.empty()))
              .toList(),
          objects.isEmpty() ? rows : rowsOfAll(text, rows, lines.offset()),
          types.keySet().stream().map(key -> bytes.getOrDefault(key, 0L) / seen).toList(),
          objects.isEmpty(),
          text.isSplittable(),
          true,
          List.of());
    }
  }

  private static long rowsOfAll(CsvObjectText text, long sampledRows, long sampledBytes) {
    double textBytes = (double) text.size() * (text.isCompressed() ? COMPRESSION_RATIO : 1);
    return Math.max(sampledRows, Math.round(sampledRows * textBytes / sampledBytes));
  }

  private static List<Float> boxed(float[] values) {
    return IntStream.range(0, values.length).mapToObj(i -> values[i]).toList();
  }
}
