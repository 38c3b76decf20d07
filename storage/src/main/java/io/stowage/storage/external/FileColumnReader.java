package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.type.DataType;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads those of some wanted columns that one file has, in the file's own types. */
interface FileColumnReader extends AutoCloseable {
  /** The type in which the wanted column at this position is read; empty if the file lacks it. */
  Optional<DataType> typeOf(int wanted);

  /** At least one row, with a vector for each wanted column that the file has; null at the end. */
  @Nullable Batch next();

  /** Whether single rows may lack a column, which they then give as NULL. */
  default boolean rowsMayLackColumns() {
    return false;
  }

  /** For Parquet, the position in the file of the first row that {@link #next} last returned. */
  long position();

  long retainedBytes();

  @Override
  void close();
}
