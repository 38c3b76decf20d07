package io.stowage.catalog.reply;

import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import java.util.List;

/**
 * Tables and views from one state of the catalog; those asked for that do not exist are left out.
 *
 * @param closed the inputs of the views that the user may read only through them
 */
public record ReadTablesReply(
    List<Table> tables, long topologyVersion, List<View> views, List<String> closed) {
  public static final ReadTablesReply NOTHING =
      new ReadTablesReply(List.of(), 0, List.of(), List.of());
}
