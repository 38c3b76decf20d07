package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the lines of one CSV file that are set aside, until they are taken. */
public final class CsvBadLines {
  /** The columns of {@code read_csv(..., bad_lines => true)}. */
  public static final List<Field> FIELDS =
      List.of(
          new Field("file", DataType.TEXT),
          new Field("line", DataType.BIGINT),
          new Field("reason", DataType.TEXT),
          new Field("text", DataType.TEXT));

  /** A row's first line, and its bytes among those of the file's rows. */
  record RowPlace(long line, long from, long to) {}

  record BadLine(RowPlace place, String reason) {}

  private final String url;
  private final int most;
  private final List<BadLine> untaken = new ArrayList<>();
  private long count;

  CsvBadLines(String url, int most) {
    this.url = url;
    this.most = most;
  }

  boolean areAllowed() {
    return most > 0;
  }

  /** Throws the line's error if no more may be set aside. */
  void add(RowPlace place, StowageException error) {
    String message = String.valueOf(error.getMessage());
    if (++count > most) {
      throw most == 0
          ? error
          : new StowageException(
              error.state(),
              "%s. That is one bad line more than max_bad_lines => %d allows"
                  .formatted(message, most),
              error);
    }
    String where = "%s, line %d: ".formatted(url, place.line());
    untaken.add(new BadLine(place, message.substring(where.length())));
  }

  boolean isFull() {
    return untaken.size() >= Batch.TARGET_ROWS;
  }

  /** Those since the last call, in the order of the file. */
  List<BadLine> take() {
    List<BadLine> taken =
        untaken.stream().sorted(Comparator.comparingLong(it -> it.place().from())).toList();
    untaken.clear();
    return taken;
  }
}
