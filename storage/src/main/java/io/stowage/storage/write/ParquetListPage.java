package io.stowage.storage.write;

import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.LongVectorBuilder;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayCursor;
import java.util.List;

/**
 * A page of arrays, taken apart as Parquet stores a LIST. It has a slot for each element, and one
 * for each array without any.
 *
 * @param elements the value of each slot, which is NULL unless it holds an element
 * @param repetitions 0 for the slot that starts a row, and otherwise 1
 * @param definitions 0 for a NULL array, 1 for an empty one, 2 for a NULL element, and otherwise 3
 */
record ParquetListPage(Vector elements, LongVector repetitions, LongVector definitions) {
  static ParquetListPage of(TextVector arrays, Field element) {
    VectorBuilder values = VectorBuilder.of(element.type(), arrays.size());
    LongVectorBuilder repetitions = new LongVectorBuilder(arrays.size());
    LongVectorBuilder definitions = new LongVectorBuilder(arrays.size());
    for (int row = 0; row < arrays.size(); row++) {
      ArrayCursor cursor = ArrayVectors.cursor(arrays, row);
      repetitions.append(0);
      if (!cursor.hasNext()) {
        values.appendNull();
        definitions.append(arrays.isNull(row) ? 0 : 1);
      }
      while (cursor.next()) {
        ArrayVectors.append(cursor, values);
        definitions.append(cursor.isNull() ? 2 : 3);
        if (cursor.hasNext()) {
          repetitions.append(1);
        }
      }
    }
    Batch slots =
        PortableParquetWriter.inParquetForms(
            Batch.of(values.size(), values.build()), List.of(element));
    return new ParquetListPage(slots.column(0), repetitions.build(), definitions.build());
  }
}
