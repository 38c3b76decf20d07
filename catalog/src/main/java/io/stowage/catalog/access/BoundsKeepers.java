package io.stowage.catalog.access;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.Table;
import java.util.Optional;

/** Knows who may see a table's range bounds, which can be keys of other tables' rows. */
public record BoundsKeepers(OwnerStore owners, RoleGraph roles) {
  /** Whether a table has range bounds that reading it does not entitle the user to. */
  public boolean hidesBoundsFrom(String user, String table) {
    return owners
            .of(table)
            .boundsKnownTo()
            .filter(known -> !roles.inherits(user, known))
            .isPresent()
        && !roles.isSuperuser(user)
        && !user.equals(UserIdentity.SYSTEM.name());
  }

  /** A user who may know all the range bounds of a table. */
  public String keeperOfBounds(String table) {
    return owners.of(table).boundsKnownTo().orElse(owners.ownerOf(table));
  }

  /**
   * Notes where the range bounds of a table that has just been changed have come from.
   *
   * @param mayBorrow whether the job was planned to take over other tables' bounds
   */
  public void recordBounds(
      String user, String key, TableChange change, Table table, boolean mayBorrow) {
    TableOwnership old = owners.of(key);
    boolean borrowed =
        table
            .rangeLayouts()
            .anyMatch(ranges -> mayBorrow || !ranges.scheme().refines(ranges.slices()));
    Optional<String> knownTo = old.boundsKnownTo();
    if (change instanceof TableChange.Create || change instanceof TableChange.Replace) {
      knownTo = Optional.of(user).filter(_ -> borrowed);
    } else if (borrowed
        && (change instanceof TableChange.Rewrite || change instanceof TableChange.BuildLayout)) {
      // A table that grows borrows only from those with the same keeper, whoever sends the job.
      boolean byKeeper =
          mayBorrow || user.equals(keeperOfBounds(key)) || user.equals(UserIdentity.SYSTEM.name());
      knownTo = Optional.of(byKeeper ? keeperOfBounds(key) : BuiltInUsers.ADMIN);
    }
    if (!knownTo.equals(old.boundsKnownTo())) {
      owners.put(new TableOwnership(key, old.owner(), old.claimed(), knownTo));
    }
  }

  /** Keeps a table's range bounds from its readers. */
  public void hideBounds(String key) {
    TableOwnership old = owners.of(key);
    owners.put(
        new TableOwnership(key, old.owner(), old.claimed(), Optional.of(keeperOfBounds(key))));
  }

  /** The user who took a table's range bounds from other tables, if anybody did. */
  public Optional<UserIdentity> borrowerOfBounds(String key) {
    return owners
        .of(key)
        .boundsKnownTo()
        .map(name -> roles.find(name).orElse(CatalogUser.ADMIN).principal());
  }

  public void setBorrowerOfBounds(String key, Optional<UserIdentity> borrower) {
    owners.put(
        new TableOwnership(
            key,
            owners.ownerOf(key),
            owners.of(key).claimed(),
            borrower.map(user -> roles.currentOf(user).orElse(CatalogUser.ADMIN).name())));
  }

  /** For a copy that has been given the layouts of its original again. */
  public void copyKeeperOfBounds(String from, String to) {
    TableOwnership old = owners.of(to);
    owners.put(new TableOwnership(to, old.owner(), old.claimed(), owners.of(from).boundsKnownTo()));
  }

  public boolean haveSameKeeperOfBounds(String table, String other) {
    return owners.of(table).boundsKnownTo().equals(owners.of(other).boundsKnownTo());
  }

  /** The bounds that a dropped user knew are the admin's from now on. */
  void forgetUser(String name) {
    owners.stream()
        .filter(each -> each.boundsKnownTo().equals(Optional.of(name)))
        .toList()
        .forEach(each -> setBorrowerOfBounds(each.table(), Optional.of(UserIdentity.ADMIN)));
  }
}
