package io.stowage.coordinator.reply;

import io.stowage.model.table.Field;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.sql.pgtype.ResultColumn;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** A result, read once by one thread at a time. */
public interface ResultRowStream extends AutoCloseable {
  List<Field> fields();

  /** The fields as they are described to a client. */
  default List<ResultColumn> columns() {
    return ResultColumn.of(fields());
  }

  /**
   * The next rows. By the time that there are none, the job is recorded as done. It throws a {@link
   * StowageException} rather than end short.
   */
  Optional<EncodedResultRows> next();

  /**
   * About the most bytes that it fetches ahead of its reader. Nothing is fetched before the first
   * read.
   */
  default long bufferBytes() {
    return 0;
  }

  /** About the bytes of its rows that are in the coordinator's memory already. */
  default long heldBytes() {
    return 0;
  }

  /** About the bytes of the tables' metadata that it keeps, to compute lost rows again. */
  default long inputBytes() {
    return 0;
  }

  /** As in {@link io.stowage.catalog.job.KeptResult}. */
  default List<String> outsideSources() {
    return List.of();
  }

  /** Gives up the rows that have not been read. Safe from any thread, and more than once. */
  @Override
  void close();

  /** A stream over rows that are in the coordinator's memory. */
  static ResultRowStream of(List<Field> fields, List<List<Value>> rows) {
    Iterator<EncodedResultRows> pages =
        RowPageCodec.encode(fields, rows, new ResultRowFormat.Values(SqlTimeZone.current().name()))
            .iterator();
    return new ResultRowStream() {
      @Override
      public List<Field> fields() {
        return fields;
      }

      @Override
      public Optional<EncodedResultRows> next() {
        return pages.hasNext() ? Optional.of(pages.next()) : Optional.empty();
      }

      @Override
      public long heldBytes() {
        return RowPageCodec.heapBytesOf(rows);
      }

      @Override
      public void close() {}
    };
  }
}
