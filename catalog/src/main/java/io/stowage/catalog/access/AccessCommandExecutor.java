package io.stowage.catalog.access;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Publication;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.DirectoryUser;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Executes access commands: CREATE, ALTER and DROP USER, GRANT, REVOKE, a change of owner, and the
 * cancelling of a job. Every check comes before the first change, so a command that fails changes
 * nothing.
 */
public final class AccessCommandExecutor {
  private static final int MAX_USERS = 10_000;

  private final AccessControl accessControl;
  private final boolean datesGrants;
  private final boolean hasRoles;
  private final ObjIntConsumer<String> requireShareOfGrants;
  private final BiConsumer<String, String> requireRoomToOwn;
  private final UserCompanions companions;
  private final LongFunction<JobRecord> jobs;
  private final Supplier<Stream<JobRecord>> unfinishedJobs;
  private final BiConsumer<JobRecord, JobFailure> cancel;

  public AccessCommandExecutor(
      AccessControl accessControl,
      int clusterVersion,
      ObjIntConsumer<String> requireShareOfGrants,
      BiConsumer<String, String> requireRoomToOwn,
      UserCompanions companions,
      LongFunction<JobRecord> jobs,
      Supplier<Stream<JobRecord>> unfinishedJobs,
      BiConsumer<JobRecord, JobFailure> cancel) {
    this.accessControl = accessControl;
    this.datesGrants = clusterVersion >= SoftwareRelease.DATED_GRANTS_VERSION;
    this.hasRoles = clusterVersion >= SoftwareRelease.ROLES_VERSION;
    this.requireShareOfGrants = requireShareOfGrants;
    this.requireRoomToOwn = requireRoomToOwn;
    this.companions = companions;
    this.jobs = jobs;
    this.unfinishedJobs = unfinishedJobs;
    this.cancel = cancel;
  }

  /** Executes the command with the rights of the user who submitted {@code job}, or throws. */
  public void execute(AccessCommand command, JobRecord job) {
    CatalogUser actor = accessControl.requireUser(job.submission().principal());
    switch (command) {
      case AccessCommand.CreateUser create -> create(actor, create, job);
      case AccessCommand.AdmitUser(DirectoryUser user) -> admit(actor, user, job);
      case AccessCommand.ChangeMemberships change ->
          editRoles(job, editor -> editor.change(actor, change));
      case AccessCommand.ChangeDefaultPrivileges change ->
          editRoles(
              job,
              editor ->
                  editor.change(
                      actor,
                      change,
                      change.schemas().stream().map(companions::idOfSchema).toList()));
      case AccessCommand.ReplaceUser(AccessCommand.CreateUser successor) -> {
        requireSuperuser(actor, "drop a user");
        var _ = droppable(job, successor.name());
        if (!successor.memberships().isEmpty()) {
          throw error(
              SqlState.FEATURE_NOT_SUPPORTED,
              "a role that is dropped and created in one transaction gets its memberships only by GRANT");
        }
        companions.replaceAtCommit(userOf(successor, job));
      }
      case AccessCommand.AlterUser alter -> alter(actor, alter, job);
      case AccessCommand.DropUser drop -> drop(actor, drop, job);
      case AccessCommand.SetOwner change -> setOwner(actor, change);
      case AccessCommand.GrantPrivileges(AccessCommand.Privileges privileges) ->
          grant(actor, privileges);
      case AccessCommand.RevokePrivileges(AccessCommand.Privileges privileges) ->
          revoke(actor, privileges);
      case AccessCommand.LocationCommand change -> changeLocation(actor, change);
      case AccessCommand.PoolCommand change -> changePool(actor, change);
      case AccessCommand.SetAuditRetention _ ->
          requireSuperuser(actor, "change the retention of the audit");
      case AccessCommand.CancelJob(long id, long _) ->
          cancel(job.submission().principal(), jobs.apply(id));
    }
  }

  /**
   * Throws unless the job's user may make this change of an owner or of grants. Changes nothing.
   */
  public void requireAllowed(AccessCommand command, JobRecord job) {
    CatalogUser actor = accessControl.requireUser(job.submission().principal());
    if (command instanceof AccessCommand.SetOwner change) {
      var _ = newOwner(actor, change);
    }
    command.changedPrivileges().ifPresent(privileges -> expandGrants(actor, privileges).close());
  }

  private void editRoles(JobRecord job, Consumer<RoleEditor> change) {
    var editor = new RoleEditor(accessControl.users, job.id());
    change.accept(editor);
    editor.save();
  }

  /** Only a superuser's change confirms an owner's claim to the name. */
  private void setOwner(CatalogUser actor, AccessCommand.SetOwner change) {
    String key = change.table();
    String owner = newOwner(actor, change);
    String former = accessControl.ownerOf(key);
    boolean isNew = !owner.equals(former);
    if (isNew && hasRoles) {
      // As in PostgreSQL, the former owner keeps nothing.
      accessControl.grants().revokeAll(former, key);
    }
    if (isNew || actor.superuser()) {
      accessControl.owners().setOwner(key, owner);
    }
    if (isNew && !actor.superuser()) {
      accessControl.claims().noteNamedBy(actor.name(), key);
    }
  }

  private String newOwner(CatalogUser actor, AccessCommand.SetOwner change) {
    requireOwner(actor, change.table());
    if (!actor.superuser() && !change.owner().equals(accessControl.ownerOf(change.table()))) {
      // Otherwise a user could shed stored bytes, and use up a stranger's limit.
      if (!accessControl.roles().isMember(actor, change.owner())) {
        requireSuperuser(actor, "give an object to a role of which they are not members");
      }
      if (!accessControl.mayCreateLike(
          ObjectNames.isSchema(accessControl.nameOf(change.table()))
              ? actor
              : existing(change.owner()),
          change.table())) {
        requireSuperuser(actor, "give an object to a role that could not have created it");
      }
      requireRoomToOwn.accept(change.owner(), change.table());
    }
    return existing(change.owner()).name();
  }

  private void create(CatalogUser actor, AccessCommand.CreateUser create, JobRecord job) {
    requireSuperuser(actor, "create a user");
    CatalogUser user = userOf(create, job);
    if (user.name().equals(BuiltInUsers.PUBLIC)) {
      throw error(
          SqlState.RESERVED_NAME, "the name \"public\" stands for every user; choose another");
    }
    if (accessControl.users.containsKey(user.name())) {
      throw error(SqlState.DUPLICATE_OBJECT, "user \"%s\" already exists".formatted(user.name()));
    }
    if (accessControl.users.size() >= MAX_USERS) {
      throw error(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster may have %d users; drop some".formatted(MAX_USERS));
    }
    editRoles(
        job,
        editor -> {
          editor.put(user);
          editor.change(actor, new AccessCommand.ChangeMemberships(create.memberships(), false));
        });
    companions.noteCreated(user.name());
  }

  /** The directory has no say over a local user or a team's role, whatever names it has. */
  private void admit(CatalogUser actor, DirectoryUser user, JobRecord job) {
    requireSuperuser(actor, "admit a user");
    Function<List<String>, List<RoleMembership>> memberships =
        roles ->
            roles.stream()
                .filter(accessControl.users::containsKey)
                .map(role -> new RoleMembership(role, user.name(), false))
                .toList();
    List<RoleMembership> joined = memberships.apply(user.roles());
    CatalogUser known = accessControl.users.get(user.name());
    if (known == null && !joined.isEmpty()) {
      create(
          actor,
          new AccessCommand.CreateUser(
              user.name(), Optional.empty(), false, List.of(), false, false, true, joined),
          job);
    } else if (known != null && known.role().ldap()) {
      List<RoleMembership> left = new ArrayList<>(memberships.apply(user.managedRoles()));
      left.removeAll(joined);
      editRoles(
          job,
          editor -> {
            editor.change(actor, new AccessCommand.ChangeMemberships(left, true));
            editor.change(actor, new AccessCommand.ChangeMemberships(joined, false));
          });
    }
  }

  private void alter(CatalogUser actor, AccessCommand.AlterUser alter, JobRecord job) {
    // A member who gave its role a password would keep that role for good.
    if (!alter.name().equals(job.submission().user())
        || alter.superuser().or(alter::noLogin).or(alter::noInherit).or(alter::ldap).isPresent()
        || !alter.limits().isEmpty()) {
      requireSuperuser(actor, "change more than their own password");
    }
    CatalogUser old = changeable(alter.name());
    CatalogUser changed =
        old.withLogin(
                alter.setsPassword() ? alter.password() : old.password(),
                alter.superuser().orElse(old.superuser()))
            .withLimits(alter.limits())
            .withRole(
                old.role()
                    .withAttributes(
                        alter.noLogin().orElse(old.role().noLogin()),
                        alter.noInherit().orElse(old.role().noInherit()),
                        alter.ldap().orElse(old.role().ldap())));
    editRoles(job, editor -> editor.put(changed));
  }

  private void drop(CatalogUser actor, AccessCommand.DropUser drop, JobRecord job) {
    requireSuperuser(actor, "drop a user");
    if (drop.ifExists() && accessControl.find(drop.name()).isEmpty()) {
      return;
    }
    String name = droppable(job, drop.name());
    companions.dropWith(name);
    accessControl.editor().forgetUser(name, job.id());
  }

  private String droppable(JobRecord job, String name) {
    UserIdentity actor = job.submission().principal();
    if (List.of(actor.name(), actor.currentName()).contains(changeable(name).name())) {
      throw error(SqlState.OBJECT_IN_USE, "the current user cannot be dropped");
    }
    return name;
  }

  private static CatalogUser userOf(AccessCommand.CreateUser create, JobRecord job) {
    return new CatalogUser(
        create.name(),
        create.password(),
        create.superuser(),
        job.id(),
        create.limits(),
        false,
        RoleState.NONE.withAttributes(create.noLogin(), create.noInherit(), create.ldap()));
  }

  private void grant(CatalogUser actor, AccessCommand.Privileges privileges) {
    List<TableGrant> fresh =
        expandGrants(actor, privileges)
            .filter(
                grant ->
                    accessControl
                        .grants()
                        .stored(grant)
                        .filter(old -> old.lastUser() == 0)
                        .isEmpty())
            .map(
                grant ->
                    datesGrants
                            && (grant.privilege() == Privilege.SELECT
                                || grant.privilege() == Privilege.USAGE)
                        ? grant.publishedAt(TableGrant.UNPUBLISHED)
                        : grant)
            .toList();
    requireRoom((long) accessControl.grants().grants.size() + fresh.size());
    requireShareOfGrants.accept(actor.name(), fresh.size());
    fresh.forEach(accessControl.grants().grants::remove);
    accessControl.grants().addGrants(fresh);
  }

  /**
   * Fails if the grantee would keep the privilege through a grant on ALL TABLES, so that such a
   * REVOKE does not seem to have worked.
   */
  private void revoke(CatalogUser actor, AccessCommand.Privileges privileges) {
    Set<TableGrant> named =
        expandGrants(actor, privileges).collect(Collectors.toCollection(TreeSet::new));
    if (privileges.tables().isEmpty()) {
      accessControl
          .grants()
          .grants
          .removeIf(grant -> onAllTables(grant).filter(named::contains).isPresent());
      return;
    }
    for (TableGrant grant : named) {
      if (onAllTables(grant).filter(accessControl.grants().grants::contains).isPresent()) {
        throw error(
            SqlState.INVALID_GRANT_OPERATION,
            "\"%s\" has %s on ALL TABLES, which has no exceptions; revoke that first"
                .formatted(grant.grantee(), grant.privilege()));
      }
    }
    named.forEach(accessControl.grants().grants::remove);
    named.stream()
        .filter(
            grant ->
                Privilege.isOpenByDefault(grant.table())
                    && grant.grantee().equals(BuiltInUsers.PUBLIC))
        .forEach(grant -> accessControl.grants().grants.add(TableGrant.closing(grant.table())));
  }

  private Optional<TableGrant> onAllTables(TableGrant grant) {
    return !TableGrant.isAmongAllTables(accessControl.nameOf(grant.table()))
        ? Optional.empty()
        : Optional.of(new TableGrant(TableGrant.ALL_TABLES, grant.grantee(), grant.privilege()));
  }

  /**
   * Checks that the actor may grant these privileges, and returns one grant for each table, grantee
   * and privilege.
   */
  private Stream<TableGrant> expandGrants(CatalogUser actor, AccessCommand.Privileges privileges) {
    List<String> tables =
        privileges.tables().isEmpty() ? List.of(TableGrant.ALL_TABLES) : privileges.tables();
    for (String table : tables) {
      if (table.equals(TableGrant.ALL_TABLES) || Privilege.isGrantedSystemTable(table)) {
        requireSuperuser(actor, "grant or revoke on ALL TABLES or on a system table");
      } else if (Privilege.isOpenByDefault(table)) {
        requireSuperuser(actor, "grant or revoke on the database or the schema public");
      } else {
        requireOwner(actor, table);
      }
    }
    List<String> grantees =
        privileges.grantees().stream()
            .map(name -> name.equals(BuiltInUsers.PUBLIC) ? name : existing(name).name())
            .toList();
    requireRoom((long) tables.size() * grantees.size());
    return tables.stream()
        .flatMap(
            table ->
                grantees.stream()
                    .flatMap(
                        grantee ->
                            privileges.kinds().stream()
                                .filter(
                                    kind ->
                                        kind == Privilege.CREATE
                                            || !Privilege.isOpenByDefault(table))
                                .map(kind -> new TableGrant(table, grantee, kind))));
  }

  private void changePool(CatalogUser actor, AccessCommand.PoolCommand command) {
    requireSuperuser(actor, "change pools, or put a user in one");
    if (command instanceof AccessCommand.AssignPool assign) {
      var _ = existing(assign.user());
    }
    accessControl.pools().execute(command);
  }

  private void changeLocation(CatalogUser actor, AccessCommand.LocationCommand command) {
    requireSuperuser(actor, "create, drop or grant a location");
    if (command instanceof AccessCommand.ChangeLocationGrants change) {
      change.grantees().stream()
          .filter(name -> !name.equals(BuiltInUsers.PUBLIC))
          .forEach(this::existing);
    }
    unfinishedJobs.get().forEach(job -> requireStillReachable(job, command));
    accessControl.locations().execute(command);
  }

  /** Only its location can show what became of a publication. */
  private static void requireStillReachable(JobRecord job, AccessCommand.LocationCommand command) {
    Optional<Publication> stranded =
        job.publication()
            .filter(
                started ->
                    switch (command) {
                      case AccessCommand.DropLocation drop ->
                          !drop.cascade() && drop.name().equals(started.location());
                      case AccessCommand.CreateLocation(Location location, boolean replace) ->
                          replace
                              && location.name().equals(started.location())
                              && !location.contains(started.url());
                      case AccessCommand.ChangeLocationGrants _ -> false;
                    });
    if (stranded.isPresent()) {
      throw error(
          SqlState.OBJECT_IN_USE,
          "job %d is publishing in location \"%s\"; wait until it has ended, or if its store is gone for good, give it up with DROP LOCATION ... CASCADE"
              .formatted(job.id(), stranded.get().location()));
    }
  }

  private void cancel(UserIdentity sender, JobRecord job) {
    CatalogUser actor = accessControl.requireLogin(sender);
    if (!actor.submitted(job)
        && !accessControl.has(
            accessControl.requireUser(sender), Privilege.CANCEL, Privilege.JOBS)) {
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
    if (job.publication().isPresent()) {
      throw error(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "job %d cannot be cancelled: it is publishing under location \"%s\". If that is out of reach for good, drop the location"
              .formatted(job.id(), job.publication().get().location()));
    }
    cancel.accept(
        job,
        new JobFailure(
            SqlState.QUERY_CANCELED,
            "the statement was cancelled by user \"%s\"".formatted(actor.name())));
  }

  private CatalogUser existing(String name) {
    return Optional.ofNullable(accessControl.users.get(name))
        .orElseThrow(
            () -> error(SqlState.UNDEFINED_OBJECT, "user \"%s\" does not exist".formatted(name)));
  }

  private CatalogUser changeable(String name) {
    if (name.equals(BuiltInUsers.ADMIN)) {
      throw error(
          SqlState.RESERVED_NAME,
          "user \"admin\" is defined by the secrets file, and can be changed only there");
    }
    return existing(name);
  }

  private void requireOwner(CatalogUser actor, String table) {
    if (!accessControl.exists(table)) {
      String name = accessControl.nameOf(table);
      throw (ObjectNames.isSchema(name) ? ObjectKind.SCHEMA : ObjectKind.TABLE).missing(name);
    }
    accessControl.require(
        actor.principal(),
        List.of(new RequiredPrivilege(table, RequiredPrivilege.Right.OWNERSHIP)));
  }

  private static void requireSuperuser(CatalogUser actor, String action) {
    if (!actor.superuser()) {
      throw error(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: only superusers may " + action);
    }
  }

  private static void requireRoom(long grants) {
    if (grants > GrantStore.MAX_GRANTS) {
      throw error(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster may have %d grants; grant to roles or to PUBLIC"
              .formatted(GrantStore.MAX_GRANTS));
    }
  }

  private static StowageException error(SqlState state, String message) {
    return new StowageException(state, message);
  }
}
