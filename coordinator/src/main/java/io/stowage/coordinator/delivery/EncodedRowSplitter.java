package io.stowage.coordinator.delivery;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the single rows in the pages of a result. */
record EncodedRowSplitter(List<Field> fields, ResultRowFormat form) {
  List<RowFingerprint> fingerprintsOf(EncodedResultRows page) {
    if (form instanceof ResultRowFormat.Blocks) {
      var asValues = new EncodedRowSplitter(fields, ResultRowFormat.VALUES);
      return RowPageCodec.encode(fields, batchOf(page).toRows(types()), asValues.form)
          .flatMap(values -> asValues.fingerprintsOf(values).stream())
          .toList();
    }
    byte[] bytes = page.values().shared();
    List<RowFingerprint> rows = new ArrayList<>(page.rows());
    for (int start = 0; rows.size() < page.rows(); ) {
      int end = endOfRow(bytes, start);
      rows.add(RowFingerprint.of(bytes, start, end - start));
      start = end;
    }
    return rows;
  }

  /** The page without the rows at these positions. */
  EncodedResultRows without(BitSet unwanted, EncodedResultRows page) {
    int left = page.rows() - unwanted.cardinality();
    if (form instanceof ResultRowFormat.Blocks) {
      int[] wanted = IntStream.range(0, page.rows()).filter(row -> !unwanted.get(row)).toArray();
      return EncodedResultRows.of(
          left, List.of(new BlockCodec(types()).encode(batchOf(page).select(wanted, left))));
    }
    byte[] bytes = page.values().shared();
    var kept = new ByteArrayOutputStream(bytes.length);
    for (int row = 0, start = 0; row < page.rows(); row++) {
      int end = endOfRow(bytes, start);
      if (!unwanted.get(row)) {
        kept.write(bytes, start, end - start);
      }
      start = end;
    }
    return new EncodedResultRows(left, ImmutableBytes.adopt(kept.toByteArray()));
  }

  private int endOfRow(byte[] bytes, int start) {
    int end = start;
    for (int values = form instanceof ResultRowFormat.Values ? fields.size() : 1;
        values > 0;
        values--) {
      end += Integer.BYTES + Math.max(0, EncodedResultRows.lengthAt(bytes, end));
    }
    return end;
  }

  private Batch batchOf(EncodedResultRows blocks) {
    var codec = new BlockCodec(types());
    List<Batch> batches = new ArrayList<>();
    blocks.forEach((bytes, from, length) -> batches.add(codec.decode(bytes, from, length)));
    return Batch.concat(batches);
  }

  private List<DataType> types() {
    return fields.stream().map(Field::type).toList();
  }
}
