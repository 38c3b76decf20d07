package io.stowage.catalog.state;

import com.google.common.collect.Maps;
import io.stowage.catalog.access.GrantedLocation;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.RestoreCatalogCommand;
import io.stowage.catalog.table.TableRelocator;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.model.external.Location;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.CatalogOrigin;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The image in a backup, as the commands that copy a whole cluster out and in need it. */
public record BackedUpCluster(CatalogImage image) {
  /** The number under which its files were pinned, if the catalog could pin any. */
  public Optional<Long> pin() {
    return ownPin().map(BackupPins.PinnedBackup::backup);
  }

  Optional<Long> takenAt() {
    return ownPin().map(BackupPins.PinnedBackup::takenAt);
  }

  private Optional<BackupPins.PinnedBackup> ownPin() {
    return image.head.replicas().backups().reversed().stream().findFirst();
  }

  /** Tells clusters apart. One that was restored from a folder has an origin of its own. */
  public Optional<CatalogOrigin> origin() {
    return image.head.originState().origin();
  }

  /** If the cluster was restored from a folder, the latest backup that was there. */
  public Optional<String> continuedBackup() {
    return image.head.originState().continuedBackup();
  }

  public long tables() {
    return published().size();
  }

  /** The data files and deletion vectors of all published tables, each once. */
  public List<DataFile> files() {
    return published().values().stream().flatMap(TableRelocator::filesOf).distinct().toList();
  }

  public List<Location> locations() {
    return image.head.locations().stream().map(GrantedLocation::location).toList();
  }

  public RestoreCatalogCommand.BeginRestore beginning(long restore, String source) {
    return new RestoreCatalogCommand.BeginRestore(
        restore,
        source,
        image.head.counter(),
        image.schemas.directory().lastId(),
        image.head.lastJob(),
        origin().map(CatalogOrigin::token));
  }

  /**
   * Its tables with holders in another cluster, only some of its locations, and only its ended
   * jobs.
   */
  public BackedUpCluster movedTo(
      ClusterTopology topology, Set<WorkerId> avoided, Predicate<Location> usable) {
    var relocator = new TableRelocator(topology, avoided);
    return new BackedUpCluster(
        new CatalogImage(
            image.head.with(
                image.head.grants(),
                image.head.locations().stream()
                    .filter(each -> usable.test(each.location()))
                    .toList()),
            List.of(),
            List.of(),
            image.history,
            new TreeMap<>(Maps.transformValues(published(), relocator::relocated)),
            image.tableHistory,
            image.schemas));
  }

  private Map<String, TableVersionSet> published() {
    return Maps.filterEntries(
        image.lineages,
        table -> !StorageKeys.isPrivate(table.getKey()) && table.getValue().current().isPresent());
  }
}
