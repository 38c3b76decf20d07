package io.stowage.storage.external;

import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * The text of a query's rows in an exported snapshot. It ends only where the server says that the
 * COPY is complete, and the snapshot's check has then passed once more. The server is awaited on
 * another thread, so that a cancelled task can leave a query that is silent.
 */
final class PostgresCopyStream extends InputStream {
  private final Location database;
  private final ExternalFileFormat.PostgresRows moment;
  private final String query;
  private final Connection connection;
  private @Nullable CopyOut copy;
  private ByteBuffer row = ByteBuffer.allocate(0);
  private volatile boolean hasEnded;

  /** The query must end with a WHERE clause. */
  PostgresCopyStream(Location database, ExternalFileFormat.PostgresRows moment, String query) {
    this.database = database;
    this.moment = moment;
    this.query = query;
    try {
      connection = PostgresConnections.openAt(database, moment.snapshot(), moment.settings());
    } catch (SQLException e) {
      throw PostgresConnections.errorAfterPlanning(database, e);
    }
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    FutureTask<Integer> receiving = new FutureTask<>(() -> receive(into, offset, length));
    Thread.ofVirtual().name("postgres-rows").start(receiving);
    return ConcurrentFileActions.await(receiving);
  }

  private int receive(byte[] into, int offset, int length) {
    int done = 0;
    try {
      while (done < length && fill()) {
        int count = Math.min(length - done, row.remaining());
        row.get(into, offset + done, count);
        done += count;
      }
    } catch (SQLException e) {
      throw PostgresConnections.errorAfterPlanning(database, e);
    }
    return done == 0 && length > 0 ? -1 : done;
  }

  private boolean fill() throws SQLException {
    if (copy == null) {
      // The check depends on no row, so it runs once: after all names are resolved, before any row.
      copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (%s AND %s) TO STDOUT".formatted(query, moment.check()));
    }
    while (!row.hasRemaining() && !hasEnded) {
      byte[] next = copy.readFromCopy();
      if (next == null) {
        end();
      } else {
        row = ByteBuffer.wrap(next);
      }
    }
    return row.hasRemaining();
  }

  /** A function may have read further tables by now, and a plan without rows checks nothing. */
  private void end() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("SELECT %s; ROLLBACK".formatted(moment.check()));
    }
    hasEnded = true;
  }

  @Override
  public void close() {
    if (hasEnded) {
      PostgresConnections.close(connection);
    } else {
      PostgresConnections.cancelAndClose(connection);
    }
  }
}
