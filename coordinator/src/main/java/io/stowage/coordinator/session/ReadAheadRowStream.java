package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.sql.pgtype.ResultColumn;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A result whose first rows have been fetched before its client asked. An open result keeps the
 * metadata of its tables, and is charged for that. A short one thus ends at once, so that the count
 * of a table with a million files takes the room of one row, and is not refused.
 */
final class ReadAheadRowStream implements ResultRowStream {
  private static final long SHORT_BYTES = 256 << 10;

  private final ResultRowStream rest;
  private final Queue<EncodedResultRows> pages = new ConcurrentLinkedQueue<>();
  private long bytes;

  /** It is thrown where the reader would have met it. */
  private volatile @Nullable StowageException failure;

  private ReadAheadRowStream(ResultRowStream rest) {
    this.rest = rest;
  }

  /** The stream must let go of its tables when it is closed. */
  static ResultRowStream of(ResultRowStream rows) {
    if (rows.inputBytes() <= SHORT_BYTES) {
      return rows;
    }
    var stream = new ReadAheadRowStream(rows);
    stream.readAhead();
    return stream;
  }

  private void readAhead() {
    try {
      while (bytes <= SHORT_BYTES) {
        Optional<EncodedResultRows> page = rest.next();
        if (page.isEmpty()) {
          rest.close();
          return;
        }
        pages.add(page.get());
        bytes += page.get().values().size();
      }
    } catch (StowageException e) {
      failure = e;
      rest.close();
    }
  }

  @Override
  public List<Field> fields() {
    return rest.fields();
  }

  @Override
  public List<ResultColumn> columns() {
    return rest.columns();
  }

  @Override
  public Optional<EncodedResultRows> next() {
    EncodedResultRows page = pages.poll();
    StowageException known = failure;
    if (page == null && known != null) {
      throw known;
    }
    return page == null ? rest.next() : Optional.of(page);
  }

  @Override
  public long bufferBytes() {
    return rest.bufferBytes();
  }

  @Override
  public long heldBytes() {
    return bytes + rest.heldBytes();
  }

  @Override
  public List<String> outsideSources() {
    return rest.outsideSources();
  }

  @Override
  public long inputBytes() {
    return rest.inputBytes();
  }

  @Override
  public void close() {
    if (!pages.isEmpty()) {
      failure = CancellableRowStream.closedEarly();
    }
    pages.clear();
    rest.close();
  }
}
