package io.stowage.storage.external;

import com.github.luben.zstd.ZstdInputStream;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.storage.objectstore.ObjectReader;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;

/** The text of an external CSV file, which may be compressed with gzip or zstd. */
final class CsvObjectText {

  private static final String GZIP_MAGIC = "\u001F\u008B";
  private static final String ZSTD_MAGIC = "(\u00B5/\u00FD";
  private static final String BYTE_ORDER_MARK = "\u00EF\u00BB\u00BF";

  private final ObjectReader object;
  private final TextFileDialect.Csv dialect;
  private final String head;

  CsvObjectText(ObjectReader object, ExternalFileFormat.Csv format) {
    this.object = object;
    this.dialect =
        new TextFileDialect.Csv(
            format.delimiter(),
            format.quote(),
            format.escape(),
            format.nullText(),
            format.header(),
            Set.of(),
            Set.of());
    this.head = latin(object.read(0, (int) Math.min(size(), ZSTD_MAGIC.length())));
  }

  String url() {
    return object.object().url();
  }

  long size() {
    return object.object().size();
  }

  boolean isCompressed() {
    return head.startsWith(GZIP_MAGIC) || head.startsWith(ZSTD_MAGIC);
  }

  /** Passes the text on, unless it is plainly of another format. Nearly any bytes parse as CSV. */
  private InputStream checked(InputStream text) {
    if (!isCompressed()
        && (url().endsWith(".gz") || url().endsWith(".zst"))
        && (GZIP_MAGIC.startsWith(head) || ZSTD_MAGIC.startsWith(head))) {
      throw damaged(new EOFException("it has been cut off"));
    }
    try {
      byte[] start = text.readNBytes(ImportFileFormat.HEAD_BYTES);
      ImportFileFormat.requireCsv(url(), latin(start));
      return new SequenceInputStream(new ByteArrayInputStream(start), text);
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** The names of its columns; none if it has no text. */
  List<String> names() {
    try (InputStream text = textOf(0, size());
        DelimitedLineReader lines =
            new DelimitedLineReader(url(), checked(text), dialect, List.of())) {
      List<String> names = CsvSchemaInference.namesIn(lines, dialect);
      if (Set.copyOf(names).size() < names.size()) {
        throw new StowageException(
            SqlState.DUPLICATE_COLUMN,
            "the first line of %s names a column twice; if it is a row, use header => false"
                .formatted(url()));
      }
      return names;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** The rows in a range of bytes that starts and ends with a line. A header is not a row. */
  DelimitedLineReader rows(long from, long to, List<String> names) {
    DelimitedLineReader lines = new DelimitedLineReader(url(), textOf(from, to), dialect, names);
    if (from > 0) {
      lines.startAfterLineFeed();
    } else if (dialect.header()) {
      lines.header();
    }
    return lines;
  }

  /** The first position from {@code offset} on at which a line starts, or else the file's end. */
  long lineStartFrom(long offset) {
    if (offset == 0 || offset == size()) {
      return offset;
    }
    try (InputStream bytes = object.stream(offset - 1, size())) {
      long start = offset;
      while (start < size() && bytes.read() != '\n') {
        start++;
      }
      return start;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private InputStream textOf(long from, long to) {
    InputStream stored = object.stream(from, to);
    if (from > 0) {
      return stored;
    }
    try {
      PushbackInputStream text =
          new PushbackInputStream(decompressed(stored), BYTE_ORDER_MARK.length()) {
            @Override
            public int read(byte[] into, int offset, int length) {
              try {
                return super.read(into, offset, length);
              } catch (IOException e) {
                throw damaged(e);
              }
            }
          };
      byte[] start = text.readNBytes(BYTE_ORDER_MARK.length());
      if (!latin(start).equals(BYTE_ORDER_MARK)) {
        text.unread(start);
      }
      return text;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private InputStream decompressed(InputStream stored) throws IOException {
    if (head.startsWith(GZIP_MAGIC)) {
      return new StrictGzipInputStream(stored);
    }
    return head.startsWith(ZSTD_MAGIC) ? new ZstdInputStream(stored) : stored;
  }

  /** The store throws no IOException, so one can only come from a decompressor. */
  private StowageException damaged(IOException cause) {
    return new StowageException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "%s cannot be decompressed: %s".formatted(url(), cause.getMessage()),
        cause);
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}
