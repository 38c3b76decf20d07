package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.StoredObject;
import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.LittleEndianBytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A damaged file is read or refused by name, in bounded time and memory. Where a checksum covers
 * its rows, it gives no others. {@code -Ddamaged.files=N} damages each kind of file N times.
 */
@Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedFilesTest {
  private static final int FILES = Integer.getInteger("damaged.files", 150);
  private static final String ROWS =
      """
      SELECT i AS id, (i % 7)::int AS code, nullif('v' || i % 5, 'v3') AS kind, md5(i::text) AS note,
        i / 3 AS third, i % 2 = 0 AS even, DATE '2024-01-01' + i::int AS day, (i / 4)::decimal(25, 2) AS price
      FROM range(40) g(i)""";
  private static final ExternalFileFormat CSV = new CsvReadOptions(Map.of());

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.parquet | COMPRESSION uncompressed
          a.parquet | COMPRESSION uncompressed, PARQUET_VERSION v2
          a.parquet | COMPRESSION snappy
          a.parquet | COMPRESSION zstd, PARQUET_VERSION v2
          a.parquet | COMPRESSION gzip
          a.csv     | HEADER
          a.csv.gz  | HEADER
          a.csv.zst | HEADER
          """)
  void randomDamageToAnotherWritersFile(String name, String options) throws Exception {
    damageRandomly(written(name, options), name.endsWith(".gz"));
  }

  @Test
  void randomDamageToOurOwnParquet() throws Exception {
    Path own = folder.resolve("own.parquet");
    try (var rows = ExternalParquetReader.open(written("a.parquet", "COMPRESSION snappy"));
        var writer = new ParquetExportWriter(own, rows.fields())) {
      writer.write(Objects.requireNonNull(rows.next()));
      writer.finish();
    }
    damageRandomly(own, false);
  }

  private void damageRandomly(Path file, boolean checksummed) throws IOException {
    byte[] sound = Files.readAllBytes(file);
    List<String> rows = read(file);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < FILES; i++) {
      Files.write(file, damaged(sound, random));
      try {
        List<String> got = read(file);
        assertThat(!checksummed || got.equals(rows)).as("file %d", i).isTrue();
      } catch (StowageException e) {
        assertThat(e.state().code())
            .as("file %d: %s", i, e.getMessage())
            .matches("22...|0A000|42701|54000");
        assertThat(e).as("file %d", i).hasMessageContaining(file.getFileName().toString());
      }
    }
  }

  private static byte[] damaged(byte[] sound, SplittableRandom random) {
    byte[] bytes = sound.clone();
    int at = random.nextInt(2, bytes.length);
    int end = Math.min(bytes.length, at + random.nextInt(1, 6));
    switch (random.nextInt(8)) {
      case 0 -> bytes = Arrays.copyOf(sound, at);
      case 1 -> Arrays.fill(bytes, at, end, (byte) 0);
      case 2, 3 -> {
        // A very large variable-length number.
        Arrays.fill(bytes, at, end, (byte) 0xFE);
        bytes[end - 1] = (byte) random.nextInt(16);
      }
      case 4, 5 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
      default -> bytes[at] = (byte) random.nextInt();
    }
    return bytes;
  }

  @Test
  void aGzipFileIsReadToItsLastByte() throws IOException {
    Path file = folder.resolve("members.csv.gz");
    byte[] first = gzip("id\n1\n");
    byte[] second = gzip("2\n");
    Files.write(file, concat(first, second));
    assertThat(read(file)).hasSize(2);
    for (byte[] rest : List.of(Arrays.copyOf(second, 6), concat(new byte[32], second))) {
      Files.write(file, concat(first, rest));
      assertThatThrownBy(() -> read(file)).hasMessageContaining("cannot be decompressed");
    }
  }

  /** Planning opens only some files of a table whose columns are declared. */
  @Test
  void aWorkerTakesNoOtherFormatForCsv() throws IOException {
    Map<String, byte[]> files =
        Map.of(
            "a.json", "{\"id\":1}\n{\"id\":2}\n".getBytes(UTF_8),
            "a.csv.gz", Arrays.copyOf(gzip("id\n1\n"), 1),
            "a.csv.zst", new byte[] {'('});
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      StoredObject stored =
          LocalFiles.find(Files.write(folder.resolve(file.getKey()), file.getValue()));
      var source =
          new ExternalSource(
              LocalFiles.LOCATION, CSV, List.of(new ExternalColumn("id", DataType.BIGINT)));
      assertThatThrownBy(
              () ->
                  ExternalSplitReader.open(
                      source, ExternalSplit.whole(ExternalFile.of(stored)), List.of(0)))
          .isInstanceOf(StowageException.class)
          .hasMessageContaining(file.getKey());
    }
  }

  @Test
  void aPageThatEndsBeyondItsChunkIsRefused() throws Exception {
    Path file = written("a.parquet", "COMPRESSION uncompressed");
    byte[] bytes = Files.readAllBytes(file);
    int start = bytes.length - 8 - LittleEndianBytes.getInt(bytes, bytes.length - 8);
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(bytes, start, bytes.length));
    footer.row_groups.getFirst().columns.getFirst().meta_data.total_compressed_size -= 4;
    ByteArrayOutputStream changed = new ByteArrayOutputStream();
    changed.write(bytes, 0, start);
    Util.writeFileMetaData(footer, changed);
    changed.writeBytes(endOfFile(changed.size() - start));
    Files.write(file, changed.toByteArray());
    assertThatThrownBy(() -> read(file)).hasMessageContaining("ends beyond its chunk");
  }

  @Test
  void aLongValueOfADictionaryIsNotCopiedForEachRow() throws IOException {
    try (var rows = ExternalParquetReader.open(resource("repeated-dictionary-entry.parquet"))) {
      Batch batch = Objects.requireNonNull(rows.next());
      assertThat(batch.rows()).isGreaterThan(100);
      assertThat(batch.retainedBytes()).isLessThan(1 << 20);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPageThatSharedPrefixesMakeHugeIsNotDecoded(int pageVersion) throws IOException {
    Path file = resource("shared-prefixes-v%d.parquet".formatted(pageVersion));
    assertThatThrownBy(() -> ExternalParquetReader.open(file).next())
        .hasMessageContaining("decoding a page takes 1029 MB");
  }

  /** PyArrow wrote these. Each has thousands of rows with one text of 100,000 characters. */
  private Path resource(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(getClass().getResourceAsStream("/" + name))) {
      return Files.write(folder.resolve(name), in.readAllBytes());
    }
  }

  @Test
  void aHugeFooterIsNotFetched() throws IOException {
    Path file = folder.resolve("sparse.parquet");
    try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
      sparse.writeBytes("PAR1");
      sparse.seek(1300 << 20);
      sparse.write(endOfFile(1200 << 20));
    }
    assertThatThrownBy(() -> read(file)).hasMessageContaining("its footer claims to have 1200 MB");
  }

  @Test
  void aLegacyTimestampBeyondTheRangeIsRefused() {
    byte[] int96 =
        ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN).putInt(8, 200_000_000).array();
    assertThatThrownBy(() -> ParquetValueConverter.legacyTimestamp(int96))
        .hasMessageContaining("out of range");
  }

  private static byte[] endOfFile(int footerBytes) {
    return ByteBuffer.allocate(8)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(footerBytes)
        .put("PAR1".getBytes(UTF_8))
        .array();
  }

  private static byte[] concat(byte[] a, byte[] b) {
    return ByteBuffer.allocate(a.length + b.length).put(a).put(b).array();
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private Path written(String name, String options) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        java.sql.Statement statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (%s)".formatted(ROWS, folder.resolve(name), options));
    }
    return folder.resolve(name);
  }

  /** Does what a coordinator and then a worker do with a file. */
  private static List<String> read(Path path) {
    StoredObject file = LocalFiles.find(path);
    ExternalFileFormat format =
        path.toString().endsWith(".parquet") ? ExternalFileFormat.PARQUET : CSV;
    List<ExternalColumn> columns =
        ExternalFileSummary.read(LocalFiles.STORE, file, format, 0).columns().stream()
            .flatMap(
                column ->
                    column
                        .type()
                        .or(
                            () ->
                                column
                                    .tally()
                                    .flatMap(it -> it.type(new CsvReadOptions(Map.of()), Set.of())))
                        .map(type -> new ExternalColumn(column.name(), type))
                        .stream())
            .toList();
    List<String> rows = new ArrayList<>();
    try (ExternalSplitReader reader =
        ExternalSplitReader.open(
            new ExternalSource(LocalFiles.LOCATION, format, columns),
            ExternalSplit.whole(ExternalFile.of(file)),
            IntStream.range(0, columns.size()).boxed().toList())) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          StringBuilder text = new StringBuilder();
          for (int c = 0; c < columns.size(); c++) {
            text.append(batch.column(c).value(row, columns.get(c).type()));
          }
          rows.add(text.toString());
        }
      }
    }
    return rows;
  }
}
