package io.stowage.catalog.reply;

import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import java.util.List;
import java.util.Map;

/**
 * Tables and views from one state of the catalog; those asked for that do not exist are left out.
 *
 * @param closed the inputs of the views that the user may read only through them
 * @param claimants for a superuser, the ordinary users who took the names that were asked for
 * @param expected those of these names under which a superuser may expect his own table
 * @param hiddenBounds the tables whose range bounds were taken from others, and are not the user's
 *     to know
 */
public record ReadTablesReply(
    List<Table> tables,
    long topologyVersion,
    List<View> views,
    List<String> closed,
    Map<String, String> claimants,
    List<String> expected,
    List<String> hiddenBounds,
    List<MaterializedTable> materialized,
    Map<String, UserIdentity> viewOwners) {
  public static final ReadTablesReply NOTHING =
      new ReadTablesReply(
          List.of(), 0, List.of(), List.of(), Map.of(), List.of(), List.of(), List.of(), Map.of());
}
