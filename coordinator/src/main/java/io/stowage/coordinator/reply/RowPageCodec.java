package io.stowage.coordinator.reply;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.protocol.engine.CopyToLineFormatter;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns values into pages of a result, and back. */
public final class RowPageCodec {
  private static final int ROWS_PER_PAGE = 1024;
  private static final int PAGE_BYTES = 1 << 18;
  private static final int VALUE_BYTES = 32;

  private RowPageCodec() {}

  public static Stream<EncodedResultRows> encode(
      List<Field> fields, List<List<Value>> rows, ResultRowFormat form) {
    SqlTimeZone zone = SqlTimeZone.ofSetting(form.timeZone());
    return IntStream.iterate(0, from -> from < rows.size(), from -> endOfPage(rows, from))
        .mapToObj(from -> rows.subList(from, endOfPage(rows, from)))
        .map(
            page ->
                switch (form) {
                  case ResultRowFormat.Values _ -> zone.apply(() -> page(fields, page));
                  case ResultRowFormat.Lines lines ->
                      CopyToLineFormatter.of(
                          zone.apply(() -> page(fields, page)), fields.size(), lines);
                  case ResultRowFormat.Blocks _ ->
                      block(fields.stream().map(Field::type).toList(), page);
                });
  }

  /** The length of a row's texts. */
  public static long charactersOf(List<Value> row) {
    return row.stream().mapToLong(Value::characters).sum();
  }

  /** Roughly the memory that rows take as values. */
  public static long heapBytesOf(List<List<Value>> rows) {
    return rows.stream()
        .mapToLong(row -> charactersOf(row) + VALUE_BYTES * (1L + row.size()))
        .sum();
  }

  private static int endOfPage(List<List<Value>> rows, int from) {
    int end = from;
    for (long size = 0;
        end < Math.min(rows.size(), from + ROWS_PER_PAGE) && size < PAGE_BYTES;
        end++) {
      size += charactersOf(rows.get(end)) + (long) Long.BYTES * rows.get(end).size();
    }
    return end;
  }

  private static EncodedResultRows block(List<DataType> types, List<List<Value>> rows) {
    return EncodedResultRows.of(
        rows.size(), List.of(new BlockCodec(types).encode(Batch.ofRows(types, rows))));
  }

  public static List<List<Value>> decode(List<Field> fields, EncodedResultRows page) {
    ByteBuffer values = ByteBuffer.wrap(page.values().toArray());
    List<List<Value>> rows = new ArrayList<>();
    for (int i = 0; i < page.rows(); i++) {
      List<Value> row = new ArrayList<>();
      for (Field field : fields) {
        byte[] text = take(values);
        row.add(
            text == null
                ? Value.NULL
                : ValueTextFormat.parse(field.type(), new String(text, StandardCharsets.UTF_8)));
      }
      rows.add(row);
    }
    return rows;
  }

  /** The next value of a page; null for NULL. */
  private static byte @Nullable [] take(ByteBuffer values) {
    int length = values.getInt();
    if (length == EncodedResultRows.NULL_LENGTH) {
      return null;
    }
    byte[] text = new byte[length];
    values.get(text);
    return text;
  }

  private static EncodedResultRows page(List<Field> fields, List<List<Value>> rows) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
    for (List<Value> row : rows) {
      for (int i = 0; i < fields.size(); i++) {
        boolean isNull = row.get(i) instanceof Value.Null;
        byte[] text =
            (isNull ? "" : fields.get(i).format(row.get(i))).getBytes(StandardCharsets.UTF_8);
        out.writeBytes(
            length.putInt(0, isNull ? EncodedResultRows.NULL_LENGTH : text.length).array());
        out.writeBytes(text);
      }
    }
    return new EncodedResultRows(rows.size(), ImmutableBytes.copyOf(out.toByteArray()));
  }
}
