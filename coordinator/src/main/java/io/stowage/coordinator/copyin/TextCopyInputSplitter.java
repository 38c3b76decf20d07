package io.stowage.coordinator.copyin;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DelimiterFinder;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.storage.external.LineEndings;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits CSV or text input at the line breaks that end records, skipping quoted and escaped ones.
 */
final class TextCopyInputSplitter implements CopyInputSplitter {
  private static final int END_MARK = '\\' << 8 | '.';
  private static final int END_MARK_BYTES = 2;

  /**
   * A longer record that does not fit a range begins the next, which spares the workers' memory.
   */
  private static final int LONG_RECORD_BYTES = 1 << 20;

  private final int mostLineBytes = RowSizeAndCancellationGuard.current().lineBytes();
  private final boolean quoted;
  private final byte quote;
  private final byte escape;
  private final DelimiterFinder marks;
  private final int rangeBytes;
  private final List<InputRange> ranges = new ArrayList<>();

  private final LineEndings endings = new LineEndings();
  private boolean inHeader;
  private boolean inQuotes;
  private boolean escaped;
  private boolean afterReturn;
  private boolean ended;
  private int lastBytes;
  private long offset;
  private long line = 1;
  private long recordStart;
  private long recordLine = 1;
  private long rangeStart;
  private long rangeLine = 1;

  TextCopyInputSplitter(CopyOptions options, int rangeBytes) {
    this.quoted = options.format() == CopyOptions.Format.CSV;
    this.quote = (byte) options.quote();
    this.escape = (byte) (quoted ? options.escape() : '\\');
    this.marks = new DelimiterFinder((char) quote, (char) escape);
    this.inHeader = options.header();
    this.rangeBytes = rangeBytes;
  }

  @Override
  public void scan(byte[] bytes) {
    for (int i = 0; i < bytes.length && !ended; ) {
      // The start of a record is read byte by byte, in case it is the end mark.
      if (!escaped && !afterReturn && offset - recordStart > END_MARK_BYTES) {
        int mark = marks.find(bytes, i, bytes.length);
        offset += mark - i;
        i = mark;
      }
      if (afterReturn && bytes[i] != '\n') {
        line++;
        endRecord(false);
      } else if (i < bytes.length) {
        take(bytes[i++]);
      }
    }
    if (offset - recordStart > mostLineBytes) {
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the record that starts at line %d is longer than %d MB; look for a quote that is never closed"
              .formatted(recordLine, mostLineBytes >> 20));
    }
  }

  private void take(byte b) {
    offset++;
    lastBytes = lastBytes << 8 | (b & 0xFF);
    line += b == '\n' ? 1 : 0;
    boolean shielded = inQuotes || escaped;
    afterReturn = b == '\r' && !shielded;
    if (b == '\n' && !shielded) {
      endRecord(true);
    }
    // A quote shields everything up to the next one, and an escape just one byte. CSV has
    // escapes only within quotes, and a doubled quote needs no rule of its own.
    inQuotes ^= quoted && b == quote && !escaped;
    escaped = !escaped && b == escape && (!quoted || (inQuotes && escape != quote));
  }

  @Override
  public List<InputRange> finish() {
    if (!inHeader && offset > rangeStart) {
      cutAt(offset, line);
    }
    return List.copyOf(ranges);
  }

  private void endRecord(boolean hasLineFeed) {
    try {
      endings.add(hasLineFeed);
    } catch (StowageException e) {
      throw new StowageException(e.state(), "line %d: %s".formatted(recordLine, e.getMessage()), e);
    }
    long length = offset - recordStart;
    ended =
        (length == END_MARK_BYTES + 1 && (lastBytes >> 8 & 0xFFFF) == END_MARK)
            || (length == END_MARK_BYTES + 2 && lastBytes == (END_MARK << 16 | '\r' << 8 | '\n'));
    if (!inHeader
        && length > LONG_RECORD_BYTES
        && recordStart > rangeStart
        && offset - rangeStart > rangeBytes) {
      cutAt(recordStart, recordLine);
    }
    afterReturn = false;
    recordStart = offset;
    recordLine = line;
    if (inHeader) {
      inHeader = false;
      rangeStart = offset;
      rangeLine = line;
    } else if (offset - rangeStart >= rangeBytes) {
      cutAt(offset, line);
    }
  }

  private void cutAt(long end, long nextLine) {
    ranges.add(new InputRange(rangeStart, Math.toIntExact(end - rangeStart), rangeLine));
    rangeStart = end;
    rangeLine = nextLine;
  }
}
