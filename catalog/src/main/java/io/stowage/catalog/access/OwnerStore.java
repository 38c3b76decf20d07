package io.stowage.catalog.access;

import io.stowage.model.access.BuiltInUsers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The owners of tables, views and schemas, by their keys. */
public final class OwnerStore {
  private final Map<String, TableOwnership> owners = new TreeMap<>();

  public List<TableOwnership> all() {
    return List.copyOf(owners.values());
  }

  public Stream<String> ownedBy(String name) {
    return stream().filter(each -> each.owner().equals(name)).map(TableOwnership::table);
  }

  public void setOwner(String key, String owner) {
    put(new TableOwnership(key, owner, false, of(key).boundsKnownTo()));
  }

  Stream<TableOwnership> stream() {
    return owners.values().stream();
  }

  TableOwnership of(String key) {
    TableOwnership found = owners.get(key);
    return found == null
        ? new TableOwnership(key, BuiltInUsers.ADMIN, false, Optional.empty())
        : found;
  }

  String ownerOf(String key) {
    return of(key).owner();
  }

  void put(TableOwnership ownership) {
    owners.put(ownership.table(), ownership);
  }

  void remove(String key) {
    owners.remove(key);
  }
}
