package io.stowage.worker.text;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.text.FastValueFormatter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.protocol.engine.CopyToLineFormatter;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.link.ResultPage;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.LittleEndianBytes;
import io.stowage.worker.output.TaskOutputBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes rows in the form that a client asked for. */
public final class ResultRowFormatter {
  /** A guess that mostly spares the page from growing. */
  private static final int BYTES_PER_VALUE = 20;

  private static final int LARGEST_GUESS = 2 << 20;

  private ResultRowFormatter() {}

  public static ResultPage page(TaskOutputBuffer output, int number, ResultRowFormat form) {
    return new ResultPage(of(output.types(), output.page(number), form), output.pages());
  }

  public static EncodedResultRows of(
      List<DataType> types, List<Batch> batches, ResultRowFormat form) {
    int rows = batches.stream().mapToInt(Batch::rows).sum();
    Supplier<EncodedResultRows> values =
        () -> SqlTimeZone.ofSetting(form.timeZone()).apply(() -> values(types, batches, rows));
    return switch (form) {
      case ResultRowFormat.Values _ -> values.get();
      case ResultRowFormat.Lines lines -> CopyToLineFormatter.of(values.get(), types.size(), lines);
      case ResultRowFormat.Blocks _ ->
          EncodedResultRows.of(rows, batches.stream().map(new BlockCodec(types)::encode).toList());
    };
  }

  /**
   * Writes the lines of an external CSV file, as COPY TO STDOUT would send them. Only a row that
   * equals the header gets more quotes, so that it is not taken for that of a joined file.
   */
  public static void writeCsv(
      Batch rows, List<Field> fields, ExternalFileFormat.Csv csv, OutputStream out)
      throws IOException {
    List<DataType> types = fields.stream().map(Field::type).toList();
    // The rows may start a file, where readers take an unquoted U+FEFF for a byte order mark.
    boolean startsWithMark =
        !types.isEmpty()
            && rows.column(0).value(0, types.getFirst()) instanceof Value.Text(String text)
            && text.startsWith("\uFEFF");
    EncodedResultRows lines =
        of(types, List.of(rows), linesOf(csv, startsWithMark ? List.of(0) : List.of()));
    if (!csv.header() || fields.size() < 2) {
      lines.forEach(out::write);
      return;
    }
    byte[] header = lineOfNames(fields, linesOf(csv, List.of()));
    lines.forEach(
        (bytes, from, length) -> {
          if (Arrays.equals(bytes, from, from + length, header, 0, header.length)) {
            out.write(withOneMoreQuoted(header, fields, csv));
          } else {
            out.write(bytes, from, length);
          }
        });
  }

  private static byte[] withOneMoreQuoted(
      byte[] header, List<Field> fields, ExternalFileFormat.Csv csv) {
    return IntStream.range(0, fields.size())
        .mapToObj(field -> lineOfNames(fields, linesOf(csv, List.of(field))))
        .filter(line -> line.length > header.length)
        .findFirst()
        .orElse(header);
  }

  private static byte[] lineOfNames(List<Field> fields, ResultRowFormat.Lines form) {
    List<byte[]> names =
        fields.stream().map(field -> field.name().getBytes(StandardCharsets.UTF_8)).toList();
    var line = new ByteArrayOutputStream();
    CopyToLineFormatter.of(EncodedResultRows.of(1, names), names.size(), form).forEach(line::write);
    return line.toByteArray();
  }

  private static ResultRowFormat.Lines linesOf(ExternalFileFormat.Csv csv, List<Integer> quoted) {
    return new ResultRowFormat.Lines(
        true, csv.delimiter(), csv.quote(), csv.escape(), csv.nullText(), quoted);
  }

  private static EncodedResultRows values(List<DataType> types, List<Batch> batches, int rows) {
    ByteSink out =
        new ByteSink(Math.clamp((long) rows * types.size() * BYTES_PER_VALUE, 0, LARGEST_GUESS));
    var usual = new FastValueFormatter();
    DataType[] typeOf = types.toArray(DataType[]::new);
    for (Batch batch : batches) {
      Vector[] columns = batch.columns().toArray(Vector[]::new);
      for (int row = 0; row < batch.rows(); row++) {
        for (int c = 0; c < columns.length; c++) {
          append(columns[c], row, typeOf[c], usual, out);
        }
      }
    }
    return new EncodedResultRows(rows, ImmutableBytes.adopt(out.toArray()));
  }

  private static void append(
      Vector column, int row, DataType type, FastValueFormatter usual, ByteSink out) {
    int at = out.claim(Integer.BYTES);
    int length = EncodedResultRows.NULL_LENGTH;
    if (!column.isNull(row)) {
      if (column instanceof TextVector text && type.isText()) {
        out.put(text.bytes(), text.start(row), text.length(row));
      } else if (usual.tryFormat(column, row, type)) {
        out.put(usual.bytes(), 0, usual.length());
      } else {
        out.put(
            ValueTextFormat.format(type, column.value(row, type)).getBytes(StandardCharsets.UTF_8));
      }
      length = out.size() - at - Integer.BYTES;
    }
    LittleEndianBytes.putInt(out.array(), at, Integer.reverseBytes(length));
  }
}
