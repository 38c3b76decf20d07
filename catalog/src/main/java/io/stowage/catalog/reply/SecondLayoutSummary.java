package io.stowage.catalog.reply;

import io.stowage.model.table.Field;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TableLookup;
import java.util.List;
import java.util.stream.Stream;

/**
 * A row of {@code system.layouts}.
 *
 * @param fields the definitions of the fields that the layout stores, in its own order
 * @param bytes the size of one replica of its files
 * @param minCopies the fewest live machines that hold any one of its files. At zero, no job reads
 *     the layout.
 */
public record SecondLayoutSummary(
    String table, List<Field> fields, SecondLayout layout, long bytes, int minCopies) {
  /** The tables whose rows it holds: its own, and the partner if it is a stored join. */
  public Stream<String> tables() {
    return Stream.concat(
        Stream.of(table), layout.join().map(stored -> stored.join().partner()).stream());
  }

  /** Whether it is a stored join that no job can read until it is built again. */
  public boolean isStaleJoin(TableLookup tables) {
    return layout.isJoin()
        && tables
            .find(table)
            .filter(own -> new NamedStoredJoin(own, layout).isCurrent(tables))
            .isEmpty();
  }
}
