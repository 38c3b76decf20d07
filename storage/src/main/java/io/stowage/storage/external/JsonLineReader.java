package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.json.JsonSpan;
import io.stowage.model.json.JsonValidator;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DelimiterFinder;
import io.stowage.storage.objectstore.ObjectReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads some of a file's lines, and checks that each is a JSON object. Blank lines are skipped. */
final class JsonLineReader implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  private final CsvObjectText text;
  private final InputStream input;
  private final long start;
  private final JsonValidator validator = new JsonValidator();
  private final DelimiterFinder breaks = new DelimiterFinder('\n', '\n');
  private byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private boolean hasAllBytes;

  /** How many bytes, and how many lines, came before the buffer's. */
  private long bytesBefore;

  private long linesBefore;
  private int lines;

  /** The range must start and end with a line. */
  JsonLineReader(CsvObjectText text, long from, long to) {
    text.requireWholeMagic();
    this.text = text;
    this.start = from;
    this.input = text.textOf(from, to);
  }

  static CsvObjectText textOf(ObjectReader object) {
    return new CsvObjectText(object, new CsvReadOptions(Map.of()));
  }

  /** The next objects, which last until the next call; none at the end. */
  List<JsonSpan> next() {
    List<JsonSpan> objects = new ArrayList<>();
    while (objects.size() < Batch.TARGET_ROWS && (position < limit || !hasAllBytes)) {
      int end = endOfLine();
      if (end < limit || hasAllBytes) {
        JsonSpan line = JsonSpan.of(buffer, position, end);
        if (line.from() < line.to()) {
          objects.add(line);
        }
        position = Math.min(end + 1, limit);
        lines++;
      } else if (objects.isEmpty()) {
        refill();
      } else {
        break;
      }
    }
    try {
      check(objects);
    } catch (StowageException e) {
      objects.forEach(this::checkAlone);
      throw e;
    }
    return objects;
  }

  /** How many bytes of text have been read. */
  long offset() {
    return bytesBefore + position;
  }

  long retainedBytes() {
    return buffer.length;
  }

  private int endOfLine() {
    int at = breaks.find(buffer, position, limit);
    while (at < limit && buffer[at] != '\n') {
      at = breaks.find(buffer, at + 1, limit);
    }
    return at;
  }

  private void refill() {
    RowSizeAndCancellationGuard guard = RowSizeAndCancellationGuard.current();
    guard.cancellationCheck().run();
    int kept = limit - position;
    if (kept > guard.rowBytes()) {
      throw guard.exceededBy("a line of " + text.url());
    }
    byte[] next =
        kept < buffer.length ? buffer : new byte[Math.min(2 * kept, guard.rowBytes() + 1)];
    System.arraycopy(buffer, position, next, 0, kept);
    buffer = next;
    bytesBefore += position;
    linesBefore += lines;
    position = 0;
    lines = 0;
    try {
      limit = kept + input.readNBytes(buffer, kept, buffer.length - kept);
    } catch (IOException e) {
      throw text.damaged(e);
    }
    hasAllBytes = limit < buffer.length;
  }

  private void check(List<JsonSpan> objects) {
    if (objects.isEmpty()) {
      return;
    }
    Utf8Validator.check(
        new TextEntryBuffer(
            buffer, new int[] {objects.getFirst().from(), objects.getLast().to()}, 1));
    if (!objects.stream().allMatch(line -> line.isObject() && buffer[line.to() - 1] == '}')) {
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "each line must be one whole JSON object; the file may be cut off, have a comment, or be indented JSON or one array, which `jq -c` converts");
    }
    objects.forEach(line -> validator.add(buffer, line.from(), line.to()));
    validator.finish();
  }

  private void checkAlone(JsonSpan line) {
    try {
      check(List.of(line));
    } catch (StowageException e) {
      String place =
          start > 0
              ? "the line at byte " + (start + bytesBefore + line.from())
              : "line "
                  + (linesBefore
                      + 1
                      + IntStream.range(0, line.from()).filter(at -> buffer[at] == '\n').count());
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "%s, %s: %s".formatted(text.url(), place, e.getMessage()),
          e);
    }
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw text.damaged(e);
    }
  }
}
