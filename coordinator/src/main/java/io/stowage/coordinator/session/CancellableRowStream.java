package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.sql.pgtype.ResultColumn;
import java.util.List;
import java.util.Optional;

/** A result that its session can cancel, and closes if the client disconnects. */
record CancellableRowStream(ResultRowStream rows, OpenStatements.OpenStatement entry)
    implements ResultRowStream {
  static ResultRowStream of(ResultRowStream rows, OpenStatements.OpenStatement entry) {
    ResultRowStream open = new CancellableRowStream(rows, entry);
    entry.holding(open::close);
    return open;
  }

  @Override
  public List<Field> fields() {
    return rows.fields();
  }

  @Override
  public List<ResultColumn> columns() {
    return rows.columns();
  }

  @Override
  public Optional<EncodedResultRows> next() {
    return entry.resume(rows::next);
  }

  @Override
  public long bufferBytes() {
    return rows.bufferBytes();
  }

  @Override
  public void close() {
    entry.end();
    rows.close();
  }
}
