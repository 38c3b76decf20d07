package io.stowage.catalog.access;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.DefaultGrant;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Changes memberships and default privileges. It works on a copy of the users, which {@link #save}
 * stores, so a command that fails has changed nothing.
 */
final class RoleEditor {
  private static final int MOST_MEMBERSHIPS = 100_000;
  private static final int MOST_DEFAULT_GRANTS = 100_000;

  /** Each new object of a user gets up to so many grants. */
  private static final int MOST_DEFAULT_GRANTS_OF_USER = 1000;

  private final Map<String, CatalogUser> stored;
  private final Map<String, CatalogUser> users;
  private final RoleGraph graph;
  private final long job;

  /** The members that have lost a role. */
  private final Set<String> losers = new HashSet<>();

  RoleEditor(Map<String, CatalogUser> stored, long job) {
    this.stored = stored;
    this.users = new HashMap<>(stored);
    this.graph = new RoleGraph(users);
    this.job = job;
  }

  /** Adds a user, or replaces the one of that name. */
  void put(CatalogUser user) {
    CatalogUser old = users.put(user.name(), user);
    if (old != null && user.role().noInherit() && !old.role().noInherit()) {
      losers.add(user.name());
    }
  }

  /** Removes a user, and whatever others have that names it. */
  void remove(String name) {
    users.remove(name);
    for (CatalogUser user : List.copyOf(users.values())) {
      revoke(new RoleMembership(name, user.name(), false));
      if (!user.role().changedDefaults().isEmpty()) {
        Set<DefaultGrant> kept = user.role().defaults();
        kept.removeIf(grant -> grant.grantee().equals(name));
        edit(user.name(), role -> role.withDefaults(kept));
      }
    }
  }

  void change(CatalogUser actor, AccessCommand.ChangeMemberships command) {
    for (RoleMembership membership : command.memberships()) {
      requireRightToChange(actor, membership);
      if (command.revoke()) {
        revoke(membership);
      } else {
        grant(membership);
      }
    }
    if (!command.revoke()) {
      requireRoom(
          users.values().stream().mapToInt(user -> user.role().memberships().size()).sum(),
          MOST_MEMBERSHIPS,
          "a cluster",
          "memberships in roles");
    }
  }

  /** {@code schemas} has the ids of the command's. */
  void change(
      CatalogUser actor, AccessCommand.ChangeDefaultPrivileges command, List<Long> schemas) {
    command.grantees().stream()
        .filter(name -> !name.equals(BuiltInUsers.PUBLIC))
        .forEach(this::existing);
    List<OptionalLong> places =
        schemas.isEmpty()
            ? List.of(OptionalLong.empty())
            : schemas.stream().map(OptionalLong::of).toList();
    String limit = "default privileges; grant them to roles";
    requireRoom(
        (long) places.size() * command.grantees().size(),
        MOST_DEFAULT_GRANTS_OF_USER,
        "a user",
        limit);
    List<DefaultGrant> named = new ArrayList<>();
    for (OptionalLong place : places) {
      for (String grantee : command.grantees()) {
        command
            .kinds()
            .forEach(
                kind -> named.add(new DefaultGrant(command.objectKind(), place, grantee, kind)));
      }
    }
    for (String creator :
        command.creators().isEmpty() ? List.of(actor.name()) : command.creators()) {
      Set<DefaultGrant> defaults = existing(creator).role().defaults();
      if (!graph.isMember(actor, creator)) {
        throw denied(
            "must be a member of role \"%s\" to change its default privileges".formatted(creator));
      }
      named.forEach(command.revoke() ? defaults::remove : defaults::add);
      requireRoom(defaults.size(), MOST_DEFAULT_GRANTS_OF_USER, "a user", limit);
      edit(creator, role -> role.withDefaults(defaults));
    }
    requireRoom(
        users.values().stream().mapToInt(user -> user.role().changedDefaults().size()).sum(),
        MOST_DEFAULT_GRANTS,
        "a cluster",
        "default privileges");
  }

  void save() {
    markLosers();
    stored.keySet().retainAll(users.keySet());
    stored.putAll(users);
  }

  private void requireRightToChange(CatalogUser actor, RoleMembership membership) {
    CatalogUser role = existing(membership.role());
    var _ = existing(membership.member());
    if (role.name().equals(BuiltInUsers.ADMIN)) {
      throw new StowageException(
          SqlState.RESERVED_NAME,
          "\"admin\" is defined by the secrets file, and has no members; use a role that is a SUPERUSER");
    }
    if (!actor.superuser() && role.superuser()) {
      throw denied(
          "only superusers may change the members of \"%s\", which is one".formatted(role.name()));
    }
    if (!actor.superuser() && !graph.administers(actor.name(), role.name())) {
      throw denied(
          "must have the admin option on role \"%s\" to change its members".formatted(role.name()));
    }
  }

  private void grant(RoleMembership added) {
    if (graph.rolesOf(added.role()).contains(added.member())) {
      throw new StowageException(
          SqlState.INVALID_GRANT_OPERATION,
          "role \"%s\" is a member of role \"%s\"".formatted(added.role(), added.member()));
    }
    List<RoleMembership> all = new ArrayList<>(existing(added.member()).role().memberships());
    int known = all.stream().map(RoleMembership::role).toList().indexOf(added.role());
    if (known < 0) {
      all.add(added);
    } else if (added.admin()) {
      all.set(known, added);
    }
    edit(added.member(), role -> role.withMemberships(List.copyOf(all)));
  }

  private void revoke(RoleMembership taken) {
    List<RoleMembership> all = new ArrayList<>(existing(taken.member()).role().memberships());
    int known = all.stream().map(RoleMembership::role).toList().indexOf(taken.role());
    if (known < 0) {
      return;
    }
    if (taken.admin()) {
      all.set(known, new RoleMembership(taken.role(), taken.member(), false));
    } else {
      all.remove(known);
      losers.add(taken.member());
    }
    edit(taken.member(), role -> role.withMemberships(List.copyOf(all)));
  }

  /** The members of a member that has lost a role have lost it too. */
  private void markLosers() {
    if (losers.isEmpty()) {
      return;
    }
    Map<String, List<String>> members = new HashMap<>();
    users.values().stream()
        .flatMap(user -> user.role().memberships().stream())
        .forEach(
            each ->
                members.computeIfAbsent(each.role(), _ -> new ArrayList<>()).add(each.member()));
    Deque<String> unvisited = new ArrayDeque<>(losers);
    while (!unvisited.isEmpty()) {
      String loser = unvisited.remove();
      edit(loser, role -> role.revokedBy(job));
      members.getOrDefault(loser, List.of()).stream().filter(losers::add).forEach(unvisited::add);
    }
  }

  private void edit(String user, UnaryOperator<RoleState> change) {
    users.computeIfPresent(user, (_, old) -> old.withRole(change.apply(old.role())));
  }

  private CatalogUser existing(String name) {
    CatalogUser user = users.get(name);
    if (user == null) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name));
    }
    return user;
  }

  private static void requireRoom(long count, int most, String owner, String things) {
    if (count > most) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "%s may have %d %s".formatted(owner, most, things));
    }
  }

  private static StowageException denied(String message) {
    return new StowageException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: " + message);
  }
}
