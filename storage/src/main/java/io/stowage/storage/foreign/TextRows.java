package io.stowage.storage.foreign;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextBuilder;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ValueText;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads CSV or COPY's text format, with each value parsed as PostgreSQL would. */
public final class TextRows implements ForeignRows {
  /** A batch ends early when its cells add up to this much. */
  private static final int BATCH_BYTES = 1 << 20;

  private final Lines lines;
  private final List<Field> fields;
  private final List<String> names;
  private boolean beforeHeader;

  private TextRows(Lines lines, Dialect dialect, List<Field> fields) {
    this.lines = lines;
    this.fields = List.copyOf(fields);
    this.names = namesOf(fields);
    this.beforeHeader = dialect.header();
  }

  /** Reads a stream, which it closes in the end. Errors name it as {@code source}. */
  public static TextRows of(String source, InputStream input, Dialect dialect, List<Field> fields) {
    return new TextRows(new Lines(source, input, dialect, namesOf(fields)), dialect, fields);
  }

  public static TextRows open(Path file, Dialect dialect, List<Field> fields) {
    return new TextRows(Lines.open(file, dialect, namesOf(fields)), dialect, fields);
  }

  /** For a part of a longer input: errors count lines from this one. */
  public TextRows startingAt(long firstLine) {
    lines.startAt(firstLine);
    return this;
  }

  private static List<String> namesOf(List<Field> fields) {
    return fields.stream().map(Field::name).toList();
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public @Nullable Batch next() {
    if (beforeHeader) {
      beforeHeader = false;
      lines.next();
    }
    List<VectorBuilder> columns =
        fields.stream().map(field -> VectorBuilder.of(field.type(), Batch.TARGET_ROWS)).toList();
    int rows = 0;
    for (long bytes = 0; rows < Batch.TARGET_ROWS && bytes < BATCH_BYTES; rows++) {
      Line line = lines.next(names);
      if (line == null) {
        break;
      }
      bytes += append(line, columns);
    }
    return rows == 0 ? null : Batch.of(rows, columns.stream().map(VectorBuilder::build).toList());
  }

  /** Returns the length of the row's cells. */
  private long append(Line line, List<VectorBuilder> columns) {
    long bytes = 0;
    for (int c = 0; c < columns.size(); c++) {
      String cell = line.cells().get(c);
      try {
        append(cell, fields.get(c).type(), columns.get(c));
      } catch (StowageException e) {
        throw lines.blame(line, names.get(c), e);
      }
      bytes += cell == null ? 0 : cell.length();
    }
    return bytes;
  }

  private static void append(@Nullable String cell, DataType type, VectorBuilder column) {
    if (cell == null) {
      column.appendNull();
    } else if (column instanceof TextBuilder text) {
      byte[] bytes = Line.bytesOf(cell);
      Utf8.check(bytes, 0, bytes.length);
      text.append(bytes, 0, bytes.length);
    } else {
      column.append(ValueText.parse(type, Line.textOf(cell)));
    }
  }

  @Override
  public void close() {
    lines.close();
  }
}
