package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.type.DataType;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Reads some rows of a PostgreSQL table in an exported snapshot, by a COPY in text. The rows end
 * only where the server says that the COPY is complete.
 */
final class PostgresRowReader implements FileColumnReader {
  private static final long BUFFER_BYTES = 4 << 20;

  private final Location database;
  private final List<ExternalColumn> columns;
  private final Connection connection;
  private final DelimitedTextReader rows;
  private long position;
  private long nextPosition;

  PostgresRowReader(
      Location database, String snapshot, StoredObject part, List<ExternalColumn> columns) {
    this.database = database;
    this.columns = columns;
    List<Field> fields =
        columns.isEmpty()
            ? List.of(new Field("row", DataType.TEXT))
            : columns.stream().map(ExternalColumn::field).toList();
    String list =
        columns.isEmpty()
            ? "NULL"
            : fields.stream()
                .map(field -> SqlIdentifiers.quote(field.name()))
                .collect(Collectors.joining(", "));
    try {
      connection = PostgresConnections.open(database);
    } catch (SQLException e) {
      throw PostgresConnections.errorOf(database, e);
    }
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TRANSACTION SNAPSHOT " + SqlIdentifiers.literal(snapshot));
      CopyOut copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SELECT %s %s) TO STDOUT".formatted(list, part.version()));
      rows =
          DelimitedTextReader.of(
              part.url(),
              new CopiedBytes(copy),
              new TextFileDialect.Escaped('\t', "\\N", false),
              fields);
    } catch (SQLException e) {
      PostgresConnections.close(connection);
      throw PostgresConnections.errorOf(database, e);
    }
  }

  @Override
  public Optional<DataType> typeOf(int wanted) {
    return Optional.of(columns.get(wanted).type());
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = rows.next();
    position = nextPosition;
    nextPosition += batch == null ? 0 : batch.rows();
    return batch;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public long retainedBytes() {
    return BUFFER_BYTES;
  }

  @Override
  public void close() {
    PostgresConnections.close(connection);
    rows.close();
  }

  private final class CopiedBytes extends InputStream {
    private final CopyOut copy;
    private boolean hasEnded;
    private ByteBuffer row = ByteBuffer.allocate(0);

    CopiedBytes(CopyOut copy) {
      this.copy = copy;
    }

    @Override
    public int read() {
      return fill() ? Byte.toUnsignedInt(row.get()) : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      int done = 0;
      while (done < length && fill()) {
        int count = Math.min(length - done, row.remaining());
        row.get(into, offset + done, count);
        done += count;
      }
      return done == 0 && length > 0 ? -1 : done;
    }

    private boolean fill() {
      try {
        while (!row.hasRemaining() && !hasEnded) {
          byte[] next = copy.readFromCopy();
          hasEnded = next == null;
          row = next == null ? row : ByteBuffer.wrap(next);
        }
        return row.hasRemaining();
      } catch (SQLException e) {
        throw PostgresConnections.errorOf(database, e);
      }
    }
  }
}
