package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.RowStream;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.TextRows;
import java.util.List;
import java.util.Optional;

/** A result that its session can cancel, and closes if the client disconnects. */
record OpenRows(RowStream rows, Underway.Entry entry) implements RowStream {
  static RowStream of(RowStream rows, Underway.Entry entry) {
    RowStream open = new OpenRows(rows, entry);
    entry.holding(open::close);
    return open;
  }

  @Override
  public List<Field> fields() {
    return rows.fields();
  }

  @Override
  public Optional<TextRows> next() {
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
