package io.stowage.storage.foreign;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleBuilder;
import io.stowage.columns.vector.LongBuilder;
import io.stowage.columns.vector.TextBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.columns.vector.WideBuilder;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads CSV or COPY's text format, with each value parsed as PostgreSQL would. */
public final class TextRows implements ForeignRows {
  private final Lines lines;
  private final List<Field> fields;
  private boolean beforeHeader;

  private TextRows(Lines lines, Dialect dialect, List<Field> fields) {
    this.lines = lines;
    this.fields = List.copyOf(fields);
    this.beforeHeader = dialect.header();
  }

  /**
   * Creates a reader of a stream, which it closes when it is closed. Errors name the stream as
   * {@code source}.
   */
  public static TextRows of(String source, InputStream input, Dialect dialect, List<Field> fields) {
    List<String> names = fields.stream().map(Field::name).toList();
    return new TextRows(new Lines(source, input, dialect, names), dialect, fields);
  }

  /** For a part of a longer input: errors count lines from this one. */
  public TextRows startingAt(long firstLine) {
    lines.startAt(firstLine);
    return this;
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public @Nullable Batch next() {
    if (beforeHeader) {
      beforeHeader = false;
      lines.header();
    }
    Cells cells = lines.next();
    if (cells == null) {
      return null;
    }
    try {
      return parse(cells);
    } catch (StowageException e) {
      blameFirst(cells);
      throw e;
    }
  }

  private Batch parse(Cells cells) {
    List<Vector> columns = new ArrayList<>();
    for (int c = 0; c < fields.size(); c++) {
      DataType type = fields.get(c).type();
      columns.add(type.equals(DataType.TEXT) ? texts(cells, c) : values(cells, c, type));
    }
    return Batch.of(cells.rows(), columns);
  }

  private Vector texts(Cells cells, int column) {
    int width = fields.size();
    int length = 0;
    for (int cell = column; cell < cells.rows() * width; cell += width) {
      length += cells.end(cell) - cells.start(cell);
    }
    TextBuilder texts = new TextBuilder(cells.rows(), length);
    for (int cell = column; cell < cells.rows() * width; cell += width) {
      if (cells.isNull(cell)) {
        texts.appendNull();
      } else {
        texts.append(cells.bytes(), cells.start(cell), cells.end(cell));
      }
    }
    return Utf8.checked(texts.build());
  }

  private Vector values(Cells cells, int column, DataType type) {
    int width = fields.size();
    VectorBuilder values = VectorBuilder.of(type, cells.rows());
    for (int cell = column; cell < cells.rows() * width; cell += width) {
      if (cells.isNull(cell)) {
        values.appendNull();
        continue;
      }
      long usual = UsualForms.read(type, cells.bytes(), cells.start(cell), cells.end(cell));
      if (usual == UsualForms.UNUSUAL) {
        values.append(value(cells, cell, type));
      } else if (values instanceof LongBuilder longs) {
        longs.append(usual);
      } else if (values instanceof WideBuilder wides) {
        wides.append(usual >> 63, usual);
      } else {
        ((DoubleBuilder) values).append(Double.longBitsToDouble(usual));
      }
    }
    return values.build();
  }

  private static Value value(Cells cells, int cell, DataType type) {
    cells.check(cell);
    return ValueText.parse(type, cells.string(cell));
  }

  /** Cells are parsed column by column, but the error to report is the first in the input. */
  private void blameFirst(Cells cells) {
    for (int cell = 0; cell < cells.rows() * fields.size(); cell++) {
      try {
        if (!cells.isNull(cell)) {
          value(cells, cell, fields.get(cell % fields.size()).type());
        }
      } catch (StowageException e) {
        throw lines.blame(cells, cell, e);
      }
    }
  }

  @Override
  public void close() {
    lines.close();
  }
}
