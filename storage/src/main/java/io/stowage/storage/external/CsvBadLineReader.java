package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.objectstore.ObjectReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a whole CSV file, and gives a row for each line that a load of it would set aside. */
final class CsvBadLineReader implements FileColumnReader {
  private final String url;
  private final CsvSplitReader rows;
  private final List<Integer> fields;
  private final Deque<CsvBadLines.BadLine> found = new ArrayDeque<>();
  private final Supplier<CsvObjectText> file;

  /** Splitting drops quotes, so a line's own bytes come from a second reading. */
  private @Nullable InputStream bytes;

  private long offset;
  private boolean ended;

  /** {@code fields} are positions in {@link CsvBadLines#FIELDS}. */
  CsvBadLineReader(
      ObjectReader object,
      ExternalSplit split,
      ExternalSource source,
      CsvReadOptions options,
      List<Integer> fields) {
    this.url = object.object().url();
    this.rows = new CsvSplitReader(object, split, source, options, List.of());
    this.fields = fields;
    this.file = () -> new CsvObjectText(object, options);
  }

  @Override
  public Optional<DataType> typeOf(int column) {
    return Optional.of(CsvBadLines.FIELDS.get(fields.get(column)).type());
  }

  @Override
  public @Nullable Batch next() {
    while (found.isEmpty() && !ended) {
      RowSizeAndCancellationGuard.checkCancelled();
      ended = rows.nextGoodRows() == null;
      found.addAll(rows.lines().badLines().take());
    }
    List<List<Value>> batch = new ArrayList<>();
    for (long size = 0; !found.isEmpty() && size < Batch.TARGET_BYTES; ) {
      CsvBadLines.BadLine line = found.removeFirst();
      List<Value> all =
          List.of(
              text(url),
              new Value.Whole(line.place().line()),
              text(line.reason()),
              text(read(line.place())));
      batch.add(fields.stream().map(all::get).toList());
      size += line.place().to() - line.place().from();
    }
    return batch.isEmpty()
        ? null
        : Batch.ofRows(
            fields.stream().map(field -> CsvBadLines.FIELDS.get(field).type()).toList(), batch);
  }

  private String read(CsvBadLines.RowPlace place) {
    try {
      bytes = bytes == null ? file.get().bytesOfRows(rows.lines().layout()) : bytes;
      bytes.skipNBytes(place.from() - offset);
      offset = place.to();
      return new String(bytes.readNBytes((int) (place.to() - place.from())), UTF_8)
          .replaceFirst("[\r\n]{1,3}\\z", "");
    } catch (IOException e) {
      throw DiskErrors.of("read " + url, e);
    }
  }

  private static Value text(String text) {
    return ValueTextFormat.parse(DataType.TEXT, text.replace('\0', '\uFFFD'));
  }

  @Override
  public long position() {
    return rows.position();
  }

  @Override
  public long retainedBytes() {
    return 2 * rows.retainedBytes();
  }

  @Override
  public void close() {
    try (InputStream _ = bytes) {
      rows.close();
    } catch (IOException e) {
      throw DiskErrors.of("close " + url, e);
    }
  }
}
