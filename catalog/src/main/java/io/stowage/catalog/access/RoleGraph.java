package io.stowage.catalog.access;

import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.UserLimit;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers which roles a user has. This is the only place where memberships are followed.
 *
 * <pre>
 * ann -> finance -> staff         ann has the rights of both, and may SET ROLE to either
 * bob -> audit (NOINHERIT) -> staff    bob has the rights of audit, and those of staff only after SET ROLE
 * </pre>
 *
 * @param users by name, with every role that a membership names
 */
public record RoleGraph(Map<String, CatalogUser> users) {
  public static RoleGraph of(Collection<CatalogUser> users) {
    return new RoleGraph(users.stream().collect(Collectors.toMap(CatalogUser::name, user -> user)));
  }

  /** The user and all roles that it belongs to, the nearest first. */
  public List<String> rolesOf(String user) {
    return reach(user, _ -> true);
  }

  /** Those of them whose rights it has without SET ROLE. */
  public List<String> inheritedBy(String user) {
    return reach(user, role -> !role.noInherit());
  }

  /** Whether the user is this role, or has its rights as a member. */
  public boolean inherits(String user, String role) {
    return user.equals(role) || inheritedBy(user).contains(role);
  }

  boolean isSuperuser(String user) {
    return find(user).filter(CatalogUser::superuser).isPresent();
  }

  /** Whether the user may act as the role, and give objects to it. */
  public boolean isMember(CatalogUser user, String role) {
    return user.superuser() || rolesOf(user.name()).contains(role);
  }

  /** Whether the user may add and remove the role's members by an admin option. */
  public boolean administers(String user, String role) {
    return rolesOf(user).stream()
        .flatMap(each -> stateOf(each).memberships().stream())
        .anyMatch(membership -> membership.admin() && membership.role().equals(role));
  }

  /** The user, who has each limit that is not its own from the nearest role that sets it. */
  public CatalogUser withInheritedLimits(CatalogUser user) {
    if (user.superuser() || user.role().memberships().isEmpty()) {
      return user;
    }
    List<UserLimit.Setting> farthestFirst =
        rolesOf(user.name()).reversed().stream()
            .flatMap(role -> find(role).stream())
            .flatMap(role -> role.limits().stream())
            .toList();
    return user.withLimits(farthestFirst);
  }

  /** The user who has logged in, unless that one has been dropped. */
  Optional<CatalogUser> loginOf(UserIdentity identity) {
    return identity.login().equals(UserIdentity.SYSTEM)
        ? Optional.of(CatalogUser.SYSTEM)
        : find(identity.name()).filter(user -> user.since() == identity.since());
  }

  /** The user whose rights count. A role that was set counts only while its membership lasts. */
  Optional<CatalogUser> currentOf(UserIdentity identity) {
    Optional<CatalogUser> login = loginOf(identity);
    return identity.role().isEmpty()
        ? login
        : login
            .filter(user -> isMember(user, identity.currentName()))
            .flatMap(_ -> find(identity.currentName()));
  }

  CatalogUser requireCurrent(UserIdentity identity) {
    return currentOf(identity).orElseThrow(() -> refusalOf(identity));
  }

  public long lastRevocationOf(UserIdentity identity) {
    return Math.max(
        requireCurrent(identity).role().lastRevocation(),
        stateOf(identity.name()).lastRevocation());
  }

  /** Likewise for a reader who has also used the rights of these users. */
  public long lastRevocationOf(UserIdentity identity, List<String> others) {
    return others.stream()
        .mapToLong(other -> stateOf(other).lastRevocation())
        .reduce(lastRevocationOf(identity), Math::max);
  }

  /** The names under which a grant reaches the user. */
  Stream<String> granteesFor(CatalogUser user) {
    return user.role().memberships().isEmpty()
        ? Stream.of(user.name(), BuiltInUsers.PUBLIC)
        : Stream.concat(inheritedBy(user.name()).stream(), Stream.of(BuiltInUsers.PUBLIC));
  }

  private StowageException refusalOf(UserIdentity identity) {
    if (loginOf(identity).isEmpty()) {
      return AccessControl.dropped(identity);
    }
    String role = identity.currentName();
    return users.containsKey(role)
        ? new StowageException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied to act as role \"%s\", of which \"%s\" is not a member; RESET ROLE, or ask for that membership"
                .formatted(role, identity.name()))
        : new StowageException(
            SqlState.INVALID_PARAMETER_VALUE,
            "role \"%s\" does not exist; RESET ROLE, or set another".formatted(role));
  }

  private List<String> reach(String user, Predicate<RoleState> passesOn) {
    if (stateOf(user).memberships().isEmpty()) {
      return List.of(user);
    }
    SequencedSet<String> reached = new LinkedHashSet<>(List.of(user));
    Deque<String> unvisited = new ArrayDeque<>(reached);
    while (!unvisited.isEmpty()) {
      RoleState next = stateOf(unvisited.remove());
      if (passesOn.test(next)) {
        for (RoleMembership membership : next.memberships()) {
          if (reached.add(membership.role())) {
            unvisited.add(membership.role());
          }
        }
      }
    }
    return List.copyOf(reached);
  }

  private RoleState stateOf(String user) {
    return users.getOrDefault(user, CatalogUser.SYSTEM).role();
  }

  Optional<CatalogUser> find(String user) {
    return Optional.ofNullable(users.get(user));
  }
}
