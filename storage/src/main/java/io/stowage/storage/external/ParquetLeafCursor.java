package io.stowage.storage.external;

import dev.hardwood.schema.ColumnSchema;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Steps through one column of values within a nested column. Each entry has two levels, and is NULL
 * or not.
 */
final class ParquetLeafCursor {
  final ColumnSchema schema;
  final ParquetColumnMapping mapping;
  private @Nullable ParquetChunkReader chunk;
  private int @Nullable [] definitions;
  private int @Nullable [] repetitions;
  private Vector values = LongVector.of();

  /** The library leaves out the levels of a page whose lists are all full and equally long. */
  private int listLength = 1;

  private int offsetInPage;
  private int position;

  ParquetLeafCursor(ColumnSchema schema, ParquetColumnMapping mapping) {
    this.schema = schema;
    this.mapping = mapping;
  }

  void open(ParquetChunkReader next) {
    chunk = next;
    load(next);
  }

  /** At the end of the chunk, this is 0 as at the start of a row. */
  int repetition() {
    if (isAtEnd()) {
      return 0;
    }
    int entry = offsetInPage + position;
    return repetitions != null ? repetitions[entry] : Math.min(entry % listLength, 1);
  }

  int definition() {
    requireEntry();
    return definitions == null ? schema.maxDefinitionLevel() : definitions[offsetInPage + position];
  }

  /** The vector that has the entry's value, at {@link #position}. */
  Vector values() {
    requireEntry();
    return values;
  }

  int position() {
    return position;
  }

  boolean isAtEnd() {
    return position == values.size();
  }

  void advance() {
    requireEntry();
    if (++position == values.size() && chunk != null && chunk.hasMore()) {
      load(chunk);
    }
  }

  private void load(ParquetChunkReader from) {
    ParquetValues stored = from.take(Math.min(from.available(), Batch.TARGET_ROWS));
    listLength = Math.max(stored.page().fixedListK(), 1);
    definitions = stored.page().definitionLevels();
    repetitions = stored.page().repetitionLevels();
    offsetInPage = stored.from();
    values = mapping.conversion().apply(stored);
    position = 0;
  }

  private void requireEntry() {
    if (isAtEnd()) {
      throw damaged();
    }
  }

  IllegalStateException damaged() {
    return new IllegalStateException(
        "the levels of \"%s\" do not fit its rows".formatted(schema.fieldPath()));
  }
}
