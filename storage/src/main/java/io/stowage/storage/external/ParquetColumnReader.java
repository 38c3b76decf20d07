package io.stowage.storage.external;

import dev.hardwood.schema.ColumnSchema;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.List;

/** Reads one top-level column of an external Parquet file, a row group at a time. */
sealed interface ParquetColumnReader {
  DataType type();

  /** The file's columns of values that it needs. */
  List<ColumnSchema> leaves();

  /** Starts a row group of so many rows, with a reader for each of the {@link #leaves}. */
  ColumnRows open(List<ParquetChunkReader> chunks, long rows);

  /** The column's rows in one row group. */
  interface ColumnRows {
    /** How many rows the next {@link #take} can give; at least one. */
    int available();

    Vector take(int rows);
  }

  /** A column with one value in each row. */
  record FlatColumn(ColumnSchema leaf, ParquetColumnMapping mapping)
      implements ParquetColumnReader {
    @Override
    public DataType type() {
      return mapping.type();
    }

    @Override
    public List<ColumnSchema> leaves() {
      return List.of(leaf);
    }

    @Override
    public ColumnRows open(List<ParquetChunkReader> chunks, long rows) {
      return new ColumnRows() {
        @Override
        public int available() {
          return chunks.getFirst().available();
        }

        @Override
        public Vector take(int count) {
          return mapping.conversion().apply(chunks.getFirst().take(count));
        }
      };
    }
  }

  /** A list, a map or a struct. */
  record NestedColumn(NestedColumnAssembler assembler) implements ParquetColumnReader {
    @Override
    public DataType type() {
      return assembler.type();
    }

    @Override
    public List<ColumnSchema> leaves() {
      return assembler.leaves();
    }

    @Override
    public ColumnRows open(List<ParquetChunkReader> chunks, long rows) {
      assembler.open(chunks);
      return new ColumnRows() {
        private long unassembled = rows;
        private Vector assembled = LongVector.of();
        private int taken;

        @Override
        public int available() {
          if (taken == assembled.size()) {
            assembled = assembler.next(unassembled);
            unassembled -= assembled.size();
            taken = 0;
          }
          return assembled.size() - taken;
        }

        @Override
        public Vector take(int count) {
          taken += count;
          return assembled.slice(taken - count, taken);
        }
      };
    }
  }
}
