package io.stowage.storage.external;

import com.github.luben.zstd.ZstdInputStream;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.storage.external.CsvHeadRows.Head;
import io.stowage.storage.objectstore.ObjectReader;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The text of an external file of CSV or JSON Lines, as UTF-8 without a byte order mark. The file
 * may have another encoding, and may be compressed with gzip or zstd.
 */
final class CsvObjectText {
  private static final String GZIP_MAGIC = "\u001F\u008B";
  private static final String ZSTD_MAGIC = "(\u00B5/\u00FD";
  private static final String BYTE_ORDER_MARK = "\u00EF\u00BB\u00BF";

  /** The layout is found in so much text, or in as much more as it takes to see a few lines. */
  private static final int HEAD_BYTES = 64 << 10;

  private static final int HEAD_LINES = 4;

  private final ObjectReader object;
  private final CsvReadOptions options;

  /** The file's first bytes, which are fetched only once. */
  private final byte[] start;

  private final String magic;

  CsvObjectText(ObjectReader object, CsvReadOptions options) {
    this.object = object;
    this.options = options;
    this.start = object.read(0, headLength(size()));
    this.magic = latin(Arrays.copyOf(start, Math.min(start.length, ZSTD_MAGIC.length())));
  }

  /** How much of a file's start is read first. */
  static int headLength(long size) {
    return (int) Math.min(size, HEAD_BYTES + BYTE_ORDER_MARK.length());
  }

  /** Says that all the {@link #rows} of a range will be read. */
  void expect(long from, long to) {
    object.expect(
        List.of(List.of(new ObjectReader.ByteRange(from == 0 ? start.length : from, to))));
  }

  String url() {
    return object.object().url();
  }

  long size() {
    return object.object().size();
  }

  boolean isCompressed() {
    return magic.startsWith(GZIP_MAGIC) || magic.startsWith(ZSTD_MAGIC);
  }

  /** Whether a line can be found, and read, without the bytes before it. */
  boolean isSplittable() {
    Charset encoding = options.encoding();
    return !isCompressed()
        // Bad lines are counted, and named by their numbers.
        && options.maxBadLines() == 0
        && (encoding.equals(StandardCharsets.UTF_8)
            || (encoding.canEncode()
                && encoding.newEncoder().maxBytesPerChar() == 1
                && "\n".getBytes(encoding)[0] == '\n'));
  }

  /** Throws for a file that is named as compressed, but ends before its magic does. */
  void requireWholeMagic() {
    if (!isCompressed()
        && (url().endsWith(".gz") || url().endsWith(".zst"))
        && (GZIP_MAGIC.startsWith(magic) || ZSTD_MAGIC.startsWith(magic))) {
      throw damaged(new EOFException("it has been cut off"));
    }
  }

  CsvLayout layout() {
    CsvLayout layout = layoutOfHead();
    int skipped = options.skipAfterHeader().orElse(0);
    if (skipped == 0) {
      return layout;
    }
    try (InputStream text = bytesOfRows(layout)) {
      return CsvSkippedRows.after(skipped, layout, text, url());
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private CsvLayout layoutOfHead() {
    requireWholeMagic();
    if (magic.startsWith(BYTE_ORDER_MARK) && !options.encoding().equals(StandardCharsets.UTF_8)) {
      throw CsvErrors.format(url(), 1, "its byte order mark is that of UTF-8; name no encoding");
    }
    try (InputStream text = new BufferedInputStream(textOf(0, size()))) {
      int skipped = options.skip().orElse(0);
      long offset = skipLines(skipped, text);
      String head = latin(text.readNBytes(HEAD_BYTES));
      // Nearly any bytes parse as CSV.
      ImportFileFormat.requireCsv(url(), head);
      boolean isPlainUtf8 =
          options.encoding().equals(StandardCharsets.UTF_8) && !magic.startsWith(BYTE_ORDER_MARK);
      for (int asked = HEAD_BYTES; ; asked *= 2) {
        boolean isAll = head.length() < asked;
        boolean mayGrow = !isAll && asked <= RowSizeAndCancellationGuard.current().lineBytes();
        Optional<CsvLayout> layout =
            mayGrow && head.lines().limit(HEAD_LINES).count() < HEAD_LINES
                ? Optional.empty()
                : CsvLayoutDetector.detect(
                    new Head(url(), head, offset, skipped + 1L, isAll, isPlainUtf8),
                    options,
                    mayGrow);
        if (layout.isPresent()) {
          return layout.get();
        }
        head += latin(text.readNBytes(asked));
      }
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** Returns the number of their bytes. */
  private static long skipLines(int lines, InputStream text) throws IOException {
    long offset = 0;
    for (int left = lines, last = 0; ; offset++) {
      text.mark(1);
      int next = text.read();
      boolean endsPair = last == '\r' && next == '\n';
      if (next < 0 || (left == 0 && !endsPair)) {
        text.reset();
        return offset;
      }
      left -= !endsPair && (next == '\r' || next == '\n') ? 1 : 0;
      last = next;
    }
  }

  /** The rows in a range of bytes that starts and ends with a line. */
  CsvRowReader rows(long from, long to, CsvLayout layout) {
    if (from > 0 && from < Math.min(to, layout.rowsOffset())) {
      throw splitBeforeRows();
    }
    InputStream text = textOf(from, to);
    try {
      text.skipNBytes(from == 0 ? layout.rowsOffset() : 0);
    } catch (IOException _) {
      throw splitBeforeRows();
    }
    boolean endsFile = to == size() && from < to;
    int footer = endsFile ? options.skipFooter().orElse(0) : 0;
    if (footer > 0) {
      text = new FooterSkippingInputStream(text, footer, layout.syntax().delimiter(), from == 0);
    }
    return new CsvRowReader(url(), text, layout, options, from == 0, endsFile);
  }

  private StowageException splitBeforeRows() {
    return new StowageException(
        SqlState.FALSE_FILE_CLAIM, url() + " was split before its first row");
  }

  /** The bytes that {@link #rows} reads of the whole file. */
  InputStream bytesOfRows(CsvLayout layout) throws IOException {
    InputStream text = textOf(0, size());
    text.skipNBytes(layout.rowsOffset());
    return text;
  }

  /** The first position from {@code offset} on at which a line starts, or else the file's end. */
  long lineStartFrom(long offset) {
    if (offset == 0 || offset == size()) {
      return offset;
    }
    try (InputStream bytes = object.stream(offset - 1, size())) {
      long at = offset;
      while (at < size() && bytes.read() != '\n') {
        at++;
      }
      return at;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  InputStream textOf(long from, long to) {
    if (from > 0) {
      return decoded(object.stream(from, to));
    }
    int fetched = (int) Math.min(start.length, to);
    InputStream stored =
        new SequenceInputStream(
            new ByteArrayInputStream(start, 0, fetched), object.stream(fetched, to));
    try {
      PushbackInputStream text =
          new PushbackInputStream(decoded(decompressed(stored)), BYTE_ORDER_MARK.length()) {
            @Override
            public int read(byte[] into, int offset, int length) {
              try {
                return super.read(into, offset, length);
              } catch (IOException e) {
                throw damaged(e);
              }
            }
          };
      byte[] mark = text.readNBytes(BYTE_ORDER_MARK.length());
      if (!latin(mark).equals(BYTE_ORDER_MARK)) {
        text.unread(mark);
      }
      return text;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private InputStream decoded(InputStream bytes) {
    return options.encoding().equals(StandardCharsets.UTF_8)
        ? bytes
        : new TranscodingInputStream(bytes, options.encoding());
  }

  private InputStream decompressed(InputStream stored) throws IOException {
    if (magic.startsWith(GZIP_MAGIC)) {
      return new StrictGzipInputStream(stored);
    }
    return magic.startsWith(ZSTD_MAGIC) ? new ZstdInputStream(stored) : stored;
  }

  /** The store throws no IOException, so one can only come from a decompressor. */
  StowageException damaged(IOException cause) {
    return new StowageException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "%s cannot be decompressed: %s".formatted(url(), cause.getMessage()),
        cause);
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}
