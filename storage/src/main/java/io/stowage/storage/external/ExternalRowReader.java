package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows from an external format as batches. Bad input throws a {@link StowageException} that
 * says where it is.
 */
public interface ExternalRowReader extends AutoCloseable {
  List<Field> fields();

  /** The next rows, at least one, or null at the end. */
  @Nullable Batch next();

  /** Streams all remaining batches. */
  default Stream<Batch> batches() {
    return Stream.generate(() -> Optional.ofNullable(next()))
        .takeWhile(Optional::isPresent)
        .map(Optional::get);
  }

  @Override
  void close();
}
