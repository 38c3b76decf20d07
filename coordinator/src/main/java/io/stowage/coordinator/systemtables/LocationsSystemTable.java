package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.text;
import static io.stowage.coordinator.systemtables.SystemTable.truth;

import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.request.CatalogQuery;
import java.util.List;

/** {@code system.locations}, which lists those that the reader may use. No option is shown. */
final class LocationsSystemTable {
  static final SystemTable<UsableLocation> TABLE =
      new SystemTable<>(
          "system.locations",
          List.of(
              text("name", usable -> usable.location().name()),
              text("url", usable -> usable.location().url()),
              truth("can_select", UsableLocation::readable),
              truth("can_insert", UsableLocation::writable),
              text("readers", usable -> String.join(", ", usable.granted().readers())),
              text("writers", usable -> String.join(", ", usable.granted().writers()))),
          (sources, pushdown) ->
              sources
                  .catalog()
                  .call(new CatalogQuery.ListLocations(pushdown.visibility().reader()))
                  .stream());

  private LocationsSystemTable() {}
}
