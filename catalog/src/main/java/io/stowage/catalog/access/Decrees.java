package io.stowage.catalog.access;

import io.stowage.catalog.job.Failure;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.model.access.Decree;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.Users;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Executes access commands: CREATE, ALTER and DROP USER, GRANT, REVOKE, a change of owner, and the
 * cancelling of a job. Every check comes before the first change, so a command that fails changes
 * nothing.
 */
public final class Decrees {
  private static final int MAX_USERS = 10_000;
  private static final int MAX_GRANTS = 100_000;

  private final Rights rights;
  private final LongFunction<Job> jobs;
  private final BiConsumer<Job, Failure> cancel;

  public Decrees(Rights rights, LongFunction<Job> jobs, BiConsumer<Job, Failure> cancel) {
    this.rights = rights;
    this.jobs = jobs;
    this.cancel = cancel;
  }

  /** Executes the command with the rights of the user who submitted {@code job}, or throws. */
  public void enact(Decree decree, Job job) {
    User actor = rights.acting(job.submission().principal());
    switch (decree) {
      case Decree.CreateUser create ->
          create(
              actor,
              new User(
                  create.name(), create.password(), create.superuser(), job.id(), create.limits()));
      case Decree.AlterUser alter -> alter(actor, alter);
      case Decree.DropUser drop -> drop(actor, drop);
      case Decree.SetOwner(String table, String owner) -> {
        requireOwner(actor, table);
        if (!owner.equals(actor.name())) {
          // Otherwise a user could shed stored bytes, and use up another user's limit.
          requireSuperuser(actor, "give a table to another user");
        }
        rights.owners.put(table, existing(owner).name());
      }
      case Decree.GrantPrivileges(Decree.Privileges privileges) -> grant(actor, privileges);
      case Decree.RevokePrivileges(Decree.Privileges privileges) -> revoke(actor, privileges);
      case Decree.CancelJob(long id) -> cancel(actor, jobs.apply(id));
    }
  }

  private void create(User actor, User user) {
    requireSuperuser(actor, "create a user");
    if (user.name().equals(Users.PUBLIC)) {
      throw error(
          SqlState.RESERVED_NAME, "the name \"public\" stands for every user; choose another");
    }
    if (rights.users.containsKey(user.name())) {
      throw error(SqlState.DUPLICATE_OBJECT, "user \"%s\" already exists".formatted(user.name()));
    }
    if (rights.users.size() >= MAX_USERS) {
      throw error(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster may have %d users; drop some".formatted(MAX_USERS));
    }
    rights.users.put(user.name(), user);
  }

  private void alter(User actor, Decree.AlterUser alter) {
    if (!alter.name().equals(actor.name())
        || alter.superuser().isPresent()
        || !alter.limits().isEmpty()) {
      requireSuperuser(actor, "change more than their own password");
    }
    User old = changeable(alter.name());
    rights.users.put(
        old.name(),
        new User(
            old.name(),
            alter.setsPassword() ? alter.password() : old.password(),
            alter.superuser().orElse(old.superuser()),
            old.since(),
            old.limitsWith(alter.limits())));
  }

  private void drop(User actor, Decree.DropUser drop) {
    requireSuperuser(actor, "drop a user");
    if (drop.ifExists() && rights.find(drop.name()).isEmpty()) {
      return;
    }
    String name = changeable(drop.name()).name();
    if (name.equals(actor.name())) {
      throw error(SqlState.OBJECT_IN_USE, "the current user cannot be dropped");
    }
    Optional<String> owned = rights.ownedBy(name).findFirst();
    if (owned.isPresent()) {
      throw error(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "user \"%s\" still owns table \"%s\"; drop it, or give it away with ALTER TABLE ... OWNER TO"
              .formatted(name, owned.get()));
    }
    rights.users.remove(name);
    rights.grants.removeIf(grant -> grant.grantee().equals(name));
  }

  private void grant(User actor, Decree.Privileges privileges) {
    List<Grant> fresh =
        spelledOut(actor, privileges).filter(grant -> !rights.grants.contains(grant)).toList();
    requireRoom((long) rights.grants.size() + fresh.size());
    rights.grants.addAll(fresh);
  }

  /**
   * Fails if the grantee would keep the privilege through a grant on ALL TABLES, so that such a
   * REVOKE does not seem to have worked.
   */
  private void revoke(User actor, Decree.Privileges privileges) {
    Set<Grant> named = spelledOut(actor, privileges).collect(Collectors.toCollection(TreeSet::new));
    if (privileges.tables().isEmpty()) {
      rights.grants.removeIf(grant -> widened(grant).filter(named::contains).isPresent());
      return;
    }
    for (Grant grant : named) {
      if (widened(grant).filter(rights.grants::contains).isPresent()) {
        throw error(
            SqlState.INVALID_GRANT_OPERATION,
            "\"%s\" has %s on ALL TABLES, which has no exceptions; revoke that first"
                .formatted(grant.grantee(), grant.privilege()));
      }
    }
    named.forEach(rights.grants::remove);
  }

  private static Optional<Grant> widened(Grant grant) {
    return grant.table().equals(Privilege.JOBS)
        ? Optional.empty()
        : Optional.of(new Grant(Grant.ALL_TABLES, grant.grantee(), grant.privilege()));
  }

  /**
   * Checks that the actor may grant these privileges, and returns one grant for each table, grantee
   * and privilege.
   */
  private Stream<Grant> spelledOut(User actor, Decree.Privileges privileges) {
    List<String> tables =
        privileges.tables().isEmpty() ? List.of(Grant.ALL_TABLES) : privileges.tables();
    for (String table : tables) {
      if (table.equals(Grant.ALL_TABLES) || table.equals(Privilege.JOBS)) {
        requireSuperuser(actor, "grant or revoke on ALL TABLES or system.jobs");
      } else {
        requireOwner(actor, table);
      }
    }
    List<String> grantees =
        privileges.grantees().stream()
            .map(name -> name.equals(Users.PUBLIC) ? name : existing(name).name())
            .toList();
    requireRoom((long) tables.size() * grantees.size());
    return tables.stream()
        .flatMap(
            table ->
                grantees.stream()
                    .flatMap(
                        grantee ->
                            privileges.kinds().stream()
                                .map(kind -> new Grant(table, grantee, kind))));
  }

  private void cancel(User actor, Job job) {
    if (!actor.sent(job) && !rights.has(actor, Privilege.CANCEL, Privilege.JOBS)) {
      throw error(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to cancel job %d, which is another user's; that takes CANCEL on system.jobs"
              .formatted(job.id()));
    }
    if (job.ended() && job.state() != JobState.CANCELLED) {
      throw error(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "job %d cannot be cancelled: its state is %s".formatted(job.id(), job.state()));
    }
    cancel.accept(
        job,
        new Failure(
            SqlState.QUERY_CANCELED,
            "the statement was cancelled by user \"%s\"".formatted(actor.name())));
  }

  private User existing(String name) {
    return rights
        .find(name)
        .orElseThrow(
            () -> error(SqlState.UNDEFINED_OBJECT, "user \"%s\" does not exist".formatted(name)));
  }

  private User changeable(String name) {
    if (name.equals(Users.ADMIN)) {
      throw error(
          SqlState.RESERVED_NAME,
          "user \"admin\" is defined by the secrets file, and can be changed only there");
    }
    return existing(name);
  }

  private void requireOwner(User actor, String table) {
    if (!rights.exists(table)) {
      throw error(SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(table));
    }
    rights.require(actor.principal(), List.of(new Need(table, Need.Right.OWNERSHIP)));
  }

  private static void requireSuperuser(User actor, String deed) {
    if (!actor.superuser()) {
      throw error(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: only superusers may " + deed);
    }
  }

  private static void requireRoom(long grants) {
    if (grants > MAX_GRANTS) {
      throw error(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster may have %d grants; grant to PUBLIC, or on ALL TABLES".formatted(MAX_GRANTS));
    }
  }

  private static StowageException error(SqlState state, String message) {
    return new StowageException(state, message);
  }
}
