package io.stowage.storage.write;

import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVectorBuilder;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayCursor;
import io.stowage.storage.encoding.BitPacking;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.LittleEndianBytes;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Takes arrays apart as Parquet stores a LIST: into a slot for each element, and one for each array
 * without any. A slot's repetition level is 0 if it starts a row, and otherwise 1. Its definition
 * level is 0 for a NULL array, 1 for an empty one, 2 for a NULL element, and otherwise 3.
 */
final class ParquetListPages {
  private static final int USUAL_SLOTS = 1 << 15;

  /** A page ends within a row only if the row has about so many elements. */
  private static final int MOST_SLOTS = 1 << 18;

  private final Field element;
  private final BiConsumer<Vector, Consumer<ByteSink>> pages;
  private VectorBuilder values;
  private final LongVectorBuilder repetitions = new LongVectorBuilder(0);
  private final LongVectorBuilder definitions = new LongVectorBuilder(0);

  /** {@code pages} takes the value of each slot of a page, and what writes their levels. */
  ParquetListPages(Field element, BiConsumer<Vector, Consumer<ByteSink>> pages) {
    this.element = element;
    this.pages = pages;
    this.values = VectorBuilder.of(element.type(), 0);
  }

  void write(TextVector arrays) {
    for (int row = 0; row < arrays.size(); row++) {
      ArrayCursor cursor = ArrayVectors.cursor(arrays, row);
      if (!cursor.hasNext()) {
        values.appendNull();
        endSlot(0, arrays.isNull(row) ? 0 : 1);
      }
      for (int repetition = 0; cursor.next(); repetition = 1) {
        ArrayVectors.append(cursor, values);
        endSlot(repetition, cursor.isNull() ? 2 : 3);
      }
      endPageOf(USUAL_SLOTS);
    }
    endPageOf(1);
  }

  private void endSlot(int repetition, int definition) {
    repetitions.append(repetition);
    definitions.append(definition);
    endPageOf(MOST_SLOTS);
  }

  private void endPageOf(int fewestSlots) {
    if (values.size() >= fewestSlots) {
      Batch slots =
          PortableParquetWriter.inParquetForms(
              Batch.of(values.size(), values.build()), List.of(element));
      pages.accept(
          slots.column(0),
          body -> {
            writeLevels(repetitions, 1, body);
            writeLevels(definitions, 2, body);
          });
      values = VectorBuilder.of(element.type(), 0);
    }
  }

  /** Writes one run of packed bits after its length, and empties the levels. */
  private static void writeLevels(LongVectorBuilder levels, int width, ByteSink body) {
    while (levels.size() % Byte.SIZE != 0) {
      levels.append(0);
    }
    int start = body.size();
    body.putInt(0);
    body.putVarint(2L * (levels.size() / Byte.SIZE) + 1);
    BitPacking.pack(levels.build().values(), 0, levels.size(), width, body);
    LittleEndianBytes.putInt(body.array(), start, body.size() - start - Integer.BYTES);
    levels.clear();
  }
}
