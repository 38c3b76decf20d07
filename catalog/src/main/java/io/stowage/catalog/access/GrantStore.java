package io.stowage.catalog.access;

import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.access.Privilege;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The grants on tables, views and schemas, by their keys. It decides nothing. */
public final class GrantStore {
  public static final int MAX_GRANTS = 100_000;

  final NavigableSet<TableGrant> grants = new TreeSet<>();

  /** The published objects that have got grants in the present command. */
  private final Set<String> newlyGranted = new TreeSet<>();

  public List<TableGrant> all() {
    return List.copyOf(grants);
  }

  public int countGrants() {
    return grants.size();
  }

  public int countGrantsOn(String key) {
    return grantsOn(key).size();
  }

  public List<TableGrant> grantsOf(String key) {
    return List.copyOf(grantsOn(key));
  }

  public void addGrants(List<TableGrant> more) {
    grants.addAll(more);
    more.stream()
        .filter(grant -> grant.historySerial() == TableGrant.UNPUBLISHED)
        .map(TableGrant::table)
        .filter(key -> !StorageKeys.isPrivate(key))
        .forEach(newlyGranted::add);
  }

  /** Dates the grants that the present command has published, after all its other changes. */
  public void dateNewGrants(long historySerial) {
    for (String key : newlyGranted) {
      for (TableGrant grant : grantsOf(key)) {
        if (grant.historySerial() == TableGrant.UNPUBLISHED) {
          grants.remove(grant);
          grants.add(grant.publishedAt(historySerial));
        }
      }
    }
    newlyGranted.clear();
  }

  public void remove(TableGrant like) {
    grants.remove(like);
  }

  public void revokeAll(String grantee, String key) {
    grantsOn(key).removeIf(grant -> grant.grantee().equals(grantee));
  }

  /** Takes CREATE on public and on the database from PUBLIC, as a new cluster starts. */
  public void closeToPublic() {
    grants.add(TableGrant.closing(Privilege.PUBLIC_SCHEMA));
    grants.add(TableGrant.closing(Privilege.DATABASE));
  }

  /** Whether CREATE on an object that is open by default has been revoked from PUBLIC. */
  boolean isClosed(String object) {
    return grants.contains(TableGrant.closing(object));
  }

  /** The grant of the same privilege on the same object to the same grantee. */
  public Optional<TableGrant> stored(TableGrant like) {
    return Optional.ofNullable(grants.ceiling(like)).filter(found -> found.compareTo(like) == 0);
  }

  Set<TableGrant> grantsOn(String key) {
    return grants.subSet(firstOn(key), firstOn(key + Character.MIN_VALUE));
  }

  private static TableGrant firstOn(String table) {
    return new TableGrant(table, "", Privilege.SELECT);
  }
}
