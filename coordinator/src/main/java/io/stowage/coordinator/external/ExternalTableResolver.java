package io.stowage.coordinator.external;

import com.google.common.base.Suppliers;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.table.Table;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Opens the external tables that one attempt names, with the rights of its user, and keeps them so
 * that all its scans of one see the same files. For one thread.
 */
public final class ExternalTableResolver {
  private final Supplier<List<UsableLocation>> locations;
  private final Map<String, ExternalTable> opened = new HashMap<>();
  private boolean trustsClaims = true;

  /** The locations are asked for only if a statement needs one. */
  public ExternalTableResolver(Catalog catalog, UserIdentity user, ClusterTopology topology) {
    this.locations = Suppliers.memoize(() -> locationsOf(user, catalog, topology.clusterVersion()));
  }

  /** A cluster that is not yet at the version of locations has none. */
  public static List<UsableLocation> locationsOf(
      UserIdentity user, Catalog catalog, int clusterVersion) {
    return clusterVersion < SoftwareRelease.EXTERNAL_DATA_VERSION
        ? List.of()
        : catalog.call(new CatalogQuery.ListLocations(user));
  }

  /** Makes all tables that are opened from now on claim nothing about their files. */
  public void distrustClaims() {
    trustsClaims = false;
  }

  /** False once an earlier attempt has met {@link SqlState#FALSE_FILE_CLAIM}. */
  public boolean trustsClaims() {
    return trustsClaims;
  }

  /** Empty unless the name is an {@link ExternalTableName}. */
  public Optional<Table> find(String name) {
    return ExternalTableName.parse(name)
        .map(call -> opened.computeIfAbsent(name, _ -> open(call)).table());
  }

  /** The tables that have been opened, by name. */
  public Map<String, ExternalTable> opened() {
    return Map.copyOf(opened);
  }

  /** The innermost location that has a canonical URL under it, and grants the privilege. */
  public Location location(String url, Privilege privilege) {
    return locations.get().stream()
        .filter(usable -> usable.allows(privilege))
        .map(UsableLocation::location)
        .filter(location -> location.contains(url))
        .max(Comparator.comparingInt(location -> location.url().length()))
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied for %s; ask a superuser to CREATE LOCATION for it, and to GRANT %s ON LOCATION"
                        .formatted(url, privilege)));
  }

  private ExternalTable open(ExternalTableName call) {
    List<String> urls = call.urls().stream().map(ExternalUrls::canonical).toList();
    Location location = location(urls.getFirst(), Privilege.SELECT);
    for (String url : urls) {
      if (!location(url, Privilege.SELECT).equals(location)) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s is not under %s, as the first URL is; combine two calls with UNION ALL"
                .formatted(url, location));
      }
    }
    return ListedFilesTable.open(call, urls, location, trustsClaims);
  }
}
