package io.stowage.worker.text;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.stage.Bytes;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ValueText;
import io.stowage.protocol.engine.CopyLines;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TextRows;
import io.stowage.protocol.link.TextPage;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.Words;
import io.stowage.worker.held.HeldPiece;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes rows in the form that a client asked for. */
public final class RowText {
  /** A guess that mostly spares the page from growing. */
  private static final int BYTES_PER_VALUE = 20;

  private static final int LARGEST_GUESS = 2 << 20;

  private RowText() {}

  public static TextPage page(HeldPiece piece, int number, RowForm form) {
    return new TextPage(of(piece.types(), piece.page(number), form), piece.pages());
  }

  public static TextRows of(List<DataType> types, List<Batch> batches, RowForm form) {
    int rows = batches.stream().mapToInt(Batch::rows).sum();
    return switch (form) {
      case RowForm.Values _ -> values(types, batches, rows);
      case RowForm.Lines lines -> CopyLines.of(values(types, batches, rows), types.size(), lines);
      case RowForm.Blocks _ ->
          TextRows.of(rows, batches.stream().map(new BlockCodec(types)::encode).toList());
    };
  }

  private static TextRows values(List<DataType> types, List<Batch> batches, int rows) {
    ByteSink out =
        new ByteSink(Math.clamp((long) rows * types.size() * BYTES_PER_VALUE, 0, LARGEST_GUESS));
    DataType[] typeOf = types.toArray(DataType[]::new);
    for (Batch batch : batches) {
      Vector[] columns = batch.columns().toArray(Vector[]::new);
      for (int row = 0; row < batch.rows(); row++) {
        for (int c = 0; c < columns.length; c++) {
          append(columns[c], row, typeOf[c], out);
        }
      }
    }
    return new TextRows(rows, Bytes.adopt(out.toArray()));
  }

  private static void append(Vector column, int row, DataType type, ByteSink out) {
    int at = out.claim(Integer.BYTES);
    int length = TextRows.NULL_LENGTH;
    if (!column.isNull(row)) {
      if (!Spelling.tryWrite(column, row, type, out)) {
        out.put(ValueText.format(type, column.value(row, type)).getBytes(StandardCharsets.UTF_8));
      }
      length = out.size() - at - Integer.BYTES;
    }
    Words.putInt(out.array(), at, Integer.reverseBytes(length));
  }
}
