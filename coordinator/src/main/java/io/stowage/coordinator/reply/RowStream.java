package io.stowage.coordinator.reply;

import io.stowage.model.table.Field;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TextRows;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** A result, read once by one thread at a time. */
public interface RowStream extends AutoCloseable {
  List<Field> fields();

  /**
   * The next rows. By the time that there are none, the job is recorded as done. It throws a {@link
   * StowageException} rather than end short.
   */
  Optional<TextRows> next();

  /**
   * About the most bytes that it fetches ahead of its reader. Nothing is fetched before the first
   * read.
   */
  default long bufferBytes() {
    return 0;
  }

  /** Gives up the rows that have not been read. Safe from any thread, and more than once. */
  @Override
  void close();

  /** A stream over rows that are in the coordinator's memory. */
  static RowStream of(List<Field> fields, List<List<Value>> rows) {
    Iterator<TextRows> pages = Pages.encode(fields, rows, RowForm.VALUES).iterator();
    return new RowStream() {
      @Override
      public List<Field> fields() {
        return fields;
      }

      @Override
      public Optional<TextRows> next() {
        return pages.hasNext() ? Optional.of(pages.next()) : Optional.empty();
      }

      @Override
      public void close() {}
    };
  }
}
