package io.stowage.storage.external;

import io.stowage.columns.function.DeclaredTypeFitter;
import io.stowage.columns.text.FastValueParser;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads CSV or COPY's text format, with each value parsed as PostgreSQL would. */
public final class DelimitedTextReader implements ExternalRowReader {
  private final DelimitedLineReader lines;
  private final List<Field> fields;
  private boolean beforeHeader;

  private DelimitedTextReader(
      DelimitedLineReader lines, TextFileDialect dialect, List<Field> fields) {
    this.lines = lines;
    this.fields = List.copyOf(fields);
    this.beforeHeader = dialect.header();
  }

  /**
   * Creates a reader of a stream, which it closes when it is closed. Errors name the stream as
   * {@code source}.
   */
  public static DelimitedTextReader of(
      String source, InputStream input, TextFileDialect dialect, List<Field> fields) {
    List<String> names = fields.stream().map(Field::name).toList();
    return new DelimitedTextReader(
        new DelimitedLineReader(source, input, dialect, names), dialect, fields);
  }

  /** For a part of a longer input: errors count lines from this one. */
  public DelimitedTextReader startingAt(long firstLine) {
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
    UnparsedCells cells = lines.next();
    if (cells == null) {
      return null;
    }
    try {
      return parse(cells);
    } catch (StowageException e) {
      throwFirstError(cells);
      throw e;
    }
  }

  private Batch parse(UnparsedCells cells) {
    List<Vector> columns = new ArrayList<>();
    for (int c = 0; c < fields.size(); c++) {
      columns.add(parse(cells, c, fields.size(), fields.get(c)));
    }
    return Batch.of(cells.rows(), columns);
  }

  /** Parses one column of rows that have {@code width} cells each. Its errors name no place. */
  static Vector parse(UnparsedCells cells, int column, int width, Field field) {
    return field.type().isText()
        ? DeclaredTypeFitter.fit(texts(cells, column, width), field.type())
        : DeclaredTypeFitter.fit(values(cells, column, width, field), field.type());
  }

  private static Vector texts(UnparsedCells cells, int column, int width) {
    int length = 0;
    for (int cell = column; cell < cells.rows() * width; cell += width) {
      length += cells.end(cell) - cells.start(cell);
    }
    TextVectorBuilder texts = new TextVectorBuilder(cells.rows(), length);
    for (int cell = column; cell < cells.rows() * width; cell += width) {
      if (cells.isNull(cell)) {
        texts.appendNull();
      } else {
        texts.append(cells.bytes(), cells.start(cell), cells.end(cell));
      }
    }
    return Utf8Validator.checked(texts.build());
  }

  private static Vector values(UnparsedCells cells, int column, int width, Field field) {
    DataType type = field.type();
    VectorBuilder values = VectorBuilder.of(type, cells.rows());
    for (int cell = column; cell < cells.rows() * width; cell += width) {
      if (cells.isNull(cell)) {
        values.appendNull();
        continue;
      }
      if (!FastValueParser.tryAppend(
          type, cells.bytes(), cells.start(cell), cells.end(cell), values)) {
        values.append(value(cells, cell, field));
      }
    }
    return values.build();
  }

  static Value value(UnparsedCells cells, int cell, Field field) {
    cells.check(cell);
    return field.rules().fewestPlaces().isPresent()
        ? ValueTextFormat.parseExactly(field.type(), cells.string(cell))
        : ValueTextFormat.parse(field.type(), cells.string(cell));
  }

  /** Cells are parsed column by column, but the error to report is the first in the input. */
  private void throwFirstError(UnparsedCells cells) {
    for (int cell = 0; cell < cells.rows() * fields.size(); cell++) {
      check(lines, cells, cell, fields.get(cell % fields.size()));
    }
  }

  /** Throws an error with its line and column if a cell is not of this type. */
  private static void check(DelimitedLineReader lines, UnparsedCells cells, int cell, Field field) {
    try {
      if (!cells.isNull(cell)) {
        value(cells, cell, field);
      }
    } catch (StowageException e) {
      throw lines.withLocation(cells, cell, e);
    }
  }

  @Override
  public void close() {
    lines.close();
  }
}
