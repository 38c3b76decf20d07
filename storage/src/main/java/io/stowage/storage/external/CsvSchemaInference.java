package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.storage.store.DiskErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Infers the schema of CSV files. It reads every row, because a guess from the first few would make
 * the import fail at the first value that does not fit. So all rows are known to match the fields,
 * and an error can name its file and line.
 *
 * @param fields each has the narrowest type that matches all its values, or else TEXT. Without a
 *     header they are named column1, column2 and so on.
 * @param records the range of bytes that holds rows, for each file
 */
public record CsvSchemaInference(List<Field> fields, List<DataByteRange> records) {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private static final Pattern PLAIN_NAME = Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_ .()%/#-]*");
  private static final Pattern END_MARK = Pattern.compile("(?:\\\\\\.\\R?\\R?)?");

  /**
   * The input is split into cells by one thread, which cannot keep more than this many others busy.
   */
  private static final int INFERENCE_THREADS = 4;

  /**
   * The bytes of a file that are rows: no byte order mark, header or end mark.
   *
   * @param returnsAlone whether they end without line feeds, and so cannot be one text with others
   */
  public record DataByteRange(Path file, long from, long to, boolean returnsAlone) {}

  /** The rows of one of the files, parsed. */
  public ExternalRowReader rowsOf(Path file, TextFileDialect dialect) {
    return DelimitedTextReader.of(file.toString(), streamOf(file, startOf(file)), dialect, fields);
  }

  public static CsvSchemaInference of(List<Path> files, TextFileDialect dialect) {
    List<String> names = namesIn(files.getFirst(), dialect);
    Map<Integer, Set<CsvTypeCandidate>> suitable = new HashMap<>();
    List<DataByteRange> records = new ArrayList<>();
    for (Path file : files) {
      List<String> own = namesIn(file, dialect);
      if (!own.equals(names)) {
        throw new StowageException(
            SqlState.DATATYPE_MISMATCH,
            "%s has the columns %s, but %s has %s".formatted(file, own, files.getFirst(), names));
      }
      records.add(observe(file, dialect, names, suitable));
    }
    if (records.stream().allMatch(own -> own.from() == own.to())) {
      requirePlainNames(files.getFirst(), names);
    }
    List<Field> fields = new ArrayList<>();
    for (int c = 0; c < names.size(); c++) {
      Optional<CsvTypeCandidate> narrowest =
          suitable.getOrDefault(c, Set.of()).stream().findFirst();
      fields.add(
          new Field(names.get(c), narrowest.map(CsvTypeCandidate::type).orElse(DataType.TEXT)));
    }
    return new CsvSchemaInference(fields, records);
  }

  /** A header without any rows is more often a data row, or a file of another format. */
  private static void requirePlainNames(Path file, List<String> names) {
    if (!names.stream().allMatch(PLAIN_NAME.asMatchPredicate())) {
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          file
              + " has only one line, which does not look like the names of columns; if it is a row of CSV, import it with --no-header");
    }
  }

  private static List<String> namesIn(Path file, TextFileDialect dialect) {
    try (DelimitedLineReader lines = open(file, startOf(file), dialect, List.of())) {
      List<String> names = namesIn(lines, dialect);
      if (names.isEmpty()) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT, file + " is empty, so its columns are unknown");
      }
      return names;
    }
  }

  /** Reads the first line, which names the columns or shows how many there are. */
  static List<String> namesIn(DelimitedLineReader lines, TextFileDialect dialect) {
    List<String> names = new ArrayList<>();
    for (String cell : lines.header()) {
      boolean named = dialect.header() && !cell.isBlank();
      names.add(named ? cell.strip() : "column" + (names.size() + 1));
    }
    return names;
  }

  /** Reads a file, and narrows each column's candidate types to those that match all its values. */
  private static DataByteRange observe(
      Path file,
      TextFileDialect dialect,
      List<String> names,
      Map<Integer, Set<CsvTypeCandidate>> suitable) {
    int start = startOf(file);
    try (DelimitedLineReader lines = open(file, start, dialect, names)) {
      if (dialect.header()) {
        lines.header();
      }
      long from = start + lines.offset();
      Stream.generate(() -> Optional.ofNullable(lines.next()))
          .takeWhile(Optional::isPresent)
          .gather(
              Gatherers.mapConcurrent(
                  INFERENCE_THREADS, cells -> inferCandidates(lines, cells.get(), names.size())))
          .forEachOrdered(found -> narrow(suitable, found));
      DataByteRange records =
          new DataByteRange(file, from, start + lines.offset(), lines.endsRowsWithReturnsAlone());
      requireNothingAfter(records);
      return records;
    }
  }

  /** COPY would silently ignore whatever follows an end-of-data marker. */
  private static void requireNothingAfter(DataByteRange records) {
    try (InputStream rest = streamOf(records.file(), records.to())) {
      if (!END_MARK.matcher(new String(rest.readNBytes(64), UTF_8)).matches()) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT,
            records.file()
                + " goes on after a line of just \\. which ends the data for COPY; quote that value");
      }
    } catch (IOException e) {
      throw DiskErrors.of("read " + records.file(), e);
    }
  }

  /** Keeps those candidates of each column that more rows have left too. */
  static void narrow(
      Map<Integer, Set<CsvTypeCandidate>> suitable, Map<Integer, Set<CsvTypeCandidate>> found) {
    found.forEach((c, left) -> suitable.merge(c, left, CsvSchemaInference::both));
  }

  private static Set<CsvTypeCandidate> both(
      Set<CsvTypeCandidate> some, Set<CsvTypeCandidate> others) {
    some.retainAll(others);
    return some;
  }

  static Map<Integer, Set<CsvTypeCandidate>> inferCandidates(
      DelimitedLineReader lines, UnparsedCells cells, int width) {
    int unchecked = cells.isAscii() ? 0 : cells.rows() * width;
    for (int cell = 0; cell < unchecked; cell++) {
      try {
        cells.check(cell);
      } catch (StowageException e) {
        throw lines.withLocation(cells, cell, e);
      }
    }
    Map<Integer, Set<CsvTypeCandidate>> found = new HashMap<>();
    IntStream.range(0, width)
        .forEach(
            c ->
                CsvTypeCandidate.matchingAll(cells, c, width)
                    .ifPresent(left -> found.put(c, left)));
    return found;
  }

  /** Some programs start a file with a byte order mark. */
  private static int startOf(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      int length = BYTE_ORDER_MARK.length;
      return Arrays.equals(input.readNBytes(length), BYTE_ORDER_MARK) ? length : 0;
    } catch (IOException e) {
      throw DiskErrors.of("read " + file, e);
    }
  }

  private static DelimitedLineReader open(
      Path file, int start, TextFileDialect dialect, List<String> names) {
    return new DelimitedLineReader(file.toString(), streamOf(file, start), dialect, names);
  }

  private static InputStream streamOf(Path file, long start) {
    try {
      InputStream input = Files.newInputStream(file);
      input.skipNBytes(start);
      return input;
    } catch (IOException e) {
      throw DiskErrors.of("read " + file, e);
    }
  }
}
