package io.stowage.catalog.access;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.SqlIdentifiers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Knows which names ordinary users have taken, so that nobody fills a stranger's table in the
 * belief that it is his own.
 */
public final class NameClaims {
  private static final int MAX_EXPECTED_NAMES = 10_000;

  private final OwnerStore owners;
  private final RoleGraph roles;
  private final SequencedSet<String> expectedNames;

  NameClaims(OwnerStore owners, RoleGraph roles, List<String> expectedNames) {
    this.owners = owners;
    this.roles = roles;
    this.expectedNames = new LinkedHashSet<>(expectedNames);
  }

  /**
   * The names under which a superuser may expect his own table and find an ordinary user's, oldest
   * first. They outlive the tables, since a DROP is how she exchanges them.
   */
  public List<String> expectedNames() {
    return List.copyOf(expectedNames);
  }

  public boolean isExpected(String name) {
    return expectedNames.contains(name);
  }

  public void expect(String name) {
    expectedNames.addLast(name);
    if (expectedNames.size() > MAX_EXPECTED_NAMES) {
      expectedNames.removeFirst();
    }
  }

  /** Whether an ordinary user chose the object's name, and no superuser has confirmed its owner. */
  public boolean isClaimed(String key) {
    return owners.of(key).claimed();
  }

  /**
   * The other ordinary user who took this name, if there is one. She reads what is put into her
   * table, also by somebody who believes that he has just created it.
   */
  public Optional<String> claimantAgainst(String user, String key) {
    return Optional.of(owners.of(key))
        .filter(TableOwnership::claimed)
        .map(TableOwnership::owner)
        .filter(owner -> !roles.inherits(user, owner) && !roles.isSuperuser(owner));
  }

  public static StowageException claimed(String table, String claimant) {
    return new StowageException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "table \"%s\" belongs to \"%s\", who took that name first and could get rows that are closed to her; choose another name or, if it is the table that you mean, confirm that with ALTER TABLE ... OWNER TO %s"
            .formatted(table, claimant, SqlIdentifiers.quote(claimant)));
  }

  /** Notes that a user has given an object its name. */
  public void noteNamedBy(String user, String key) {
    if (!roles.isSuperuser(user)) {
      owners.put(
          new TableOwnership(key, owners.ownerOf(key), true, owners.of(key).boundsKnownTo()));
    }
  }
}
