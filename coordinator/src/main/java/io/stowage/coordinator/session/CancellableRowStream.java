package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.sql.pgtype.ResultColumn;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A result that its session can cancel, and closes if the client disconnects. Once its reader has
 * closed it, it is no longer charged to the session, and so it lets go of its rows.
 */
final class CancellableRowStream implements ResultRowStream {
  private final OpenStatements.OpenStatement entry;
  private final List<Field> fields;
  private final List<ResultColumn> columns;
  private volatile @Nullable ResultRowStream rows;
  private boolean exhausted;

  private CancellableRowStream(ResultRowStream rows, OpenStatements.OpenStatement entry) {
    this.rows = rows;
    this.entry = entry;
    fields = rows.fields();
    columns = rows.columns();
  }

  static ResultRowStream of(ResultRowStream rows, OpenStatements.OpenStatement entry) {
    entry.holding(
        () -> {
          entry.end();
          rows.close();
        });
    return ReadAheadRowStream.of(new CancellableRowStream(rows, entry));
  }

  static StowageException closedEarly() {
    return new StowageException(
        SqlState.QUERY_CANCELED, "the result was closed before it had been read");
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public List<ResultColumn> columns() {
    return columns;
  }

  @Override
  public Optional<EncodedResultRows> next() {
    if (exhausted) {
      return Optional.empty();
    }
    ResultRowStream open = rows;
    if (open == null) {
      throw closedEarly();
    }
    Optional<EncodedResultRows> page = entry.resume(open::next);
    exhausted = page.isEmpty();
    return page;
  }

  @Override
  public long bufferBytes() {
    ResultRowStream open = rows;
    return open == null ? 0 : open.bufferBytes();
  }

  @Override
  public List<String> outsideSources() {
    ResultRowStream open = rows;
    return open == null ? List.of() : open.outsideSources();
  }

  @Override
  public long inputBytes() {
    ResultRowStream open = rows;
    return open == null ? 0 : open.inputBytes();
  }

  @Override
  public long heldBytes() {
    ResultRowStream open = rows;
    return open == null ? 0 : open.heldBytes();
  }

  @Override
  public void close() {
    ResultRowStream open = rows;
    rows = null;
    entry.end();
    if (open != null) {
      open.close();
    }
  }
}
