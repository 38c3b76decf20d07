package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.NameClaims;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Creates, drops and renames a session's objects so that they stay consistent with each other:
 * every object has its schema, and every view has its inputs. The methods that change something
 * check nothing, so a caller first makes all its checks.
 */
public record NamespaceEditor(Namespace names, UserIdentity user) {

  /**
   * Throws unless a job's change to a table leaves the schemas and views consistent.
   *
   * @return what brings them into line once the change has been made
   */
  public Runnable prepareFor(String table, TableChange change) {
    Runnable define = new MaterializedViewEditor(this, table).prepareFor(change);
    if (change instanceof TableChange.Drop(boolean cascade)) {
      Set<String> dropped = withDependents(List.of(table), cascade);
      return () -> dropped.forEach(this::drop);
    }
    if (!(change instanceof TableChange.Compact) && !user.equals(UserIdentity.SYSTEM)) {
      new RetentionLimits(names).requireRoomForVersionOf(table);
    }
    boolean isNew = names.kindOf(table).filter(ObjectKind::hasRows).isEmpty();
    if (isNew) {
      requireFreeName(table);
    } else if (change instanceof TableChange.Replace replace && !change.isRefresh()) {
      requireUnclaimed(table, replace.entitledOwner());
    }
    Optional<ColumnChangePropagation> columns =
        change.alteration().map(alter -> new ColumnChangePropagation(this, table, alter));
    List<SecondLayout> droppable =
        change instanceof TableChange.DropLayout ? names.publishedLayoutsOf(table) : List.of();
    return () -> {
      names.noteLayoutsLostSince(table, droppable);
      if (isNew) {
        noteNamed(table);
      } else if (change instanceof TableChange.Replace && !change.isRefresh()) {
        noteExpected(table);
      }
      columns.ifPresent(ColumnChangePropagation::apply);
      define.run();
      names.transaction().ifPresent(own -> own.noteChange(table, change));
      names.transaction().ifPresent(own -> own.noteRights(table, user));
    };
  }

  /**
   * The same command, on the keys under which its objects are to be changed. Empty if it names only
   * the tables of empty schemas.
   *
   * @param check is first given the command on the present keys. A transaction's copy holds on to a
   *     table's files, so none is made for a command that is refused.
   */
  public Optional<AccessCommand> onKeys(AccessCommand command, Consumer<AccessCommand> check) {
    command.objects().forEach(names::requireSchemaOf);
    if (names.transaction().isPresent() && names.objects().hasStrictRights()) {
      withKeys(command, names::keyOf).ifPresent(check);
    }
    return withKeys(command, names::keyForChange);
  }

  private Optional<AccessCommand> withKeys(AccessCommand command, UnaryOperator<String> keyOf) {
    if (command instanceof AccessCommand.SetOwner(String name, String owner)) {
      return Optional.of(new AccessCommand.SetOwner(keyOf.apply(name), owner));
    }
    if (command.objects().isEmpty() && !isAboutOpenObject(command)) {
      return Optional.of(command);
    }
    AccessCommand.Privileges named = command.changedPrivileges().orElseThrow();
    boolean keepsPublic = isAboutOpenObject(command) && names.objects().hasStrictRights();
    if (keepsPublic && named.tables().size() > 1 && names.transaction().isPresent()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a GRANT of CREATE on public cannot be rolled back; send it apart from that on other schemas");
    }
    boolean onSchemas = Privilege.ON_SCHEMA.containsAll(named.kinds());
    List<String> changed =
        named.tables().stream()
            // Everybody may use public, so granting only that changes nothing.
            .filter(name -> keepsPublic || !onSchemas || !name.equals(Privilege.PUBLIC_SCHEMA))
            .flatMap(name -> onSchemas ? Stream.of(name) : tablesMeantBy(name))
            .toList();
    names.requireRoomToChange(user.currentName(), changed);
    List<String> keys =
        changed.stream()
            .map(name -> Privilege.isOpenByDefault(name) ? name : keyOf.apply(name))
            .toList();
    var keyed = new AccessCommand.Privileges(named.kinds(), keys, named.grantees());
    return keys.isEmpty()
        ? Optional.empty()
        : Optional.of(
            command instanceof AccessCommand.GrantPrivileges
                ? new AccessCommand.GrantPrivileges(keyed)
                : new AccessCommand.RevokePrivileges(keyed));
  }

  /** A schema stands for the tables and views that it has now. */
  private Stream<String> tablesMeantBy(String name) {
    return name.equals(Privilege.PUBLIC_SCHEMA)
            || (ObjectNames.isSchema(name) && names.kindOf(name).isPresent())
        ? names.membersOf(name).stream()
            .filter(member -> names.view(member).filter(View::isFunction).isEmpty())
        : Stream.of(name);
  }

  private static boolean isAboutOpenObject(AccessCommand command) {
    return command
        .changedPrivileges()
        .filter(AccessCommand.Privileges::isAboutOpenObject)
        .isPresent();
  }

  /** Throws unless the user may give this name to an object. */
  void requireFreeName(String name) {
    names.objects().accessControl().requireRightToName(user, name);
    ObjectNames.requiredSchema(name)
        .ifPresent(schema -> require(schema, RequiredPrivilege.Right.CREATE));
    if (ObjectNames.isTemporary(name) && !names.hasTemporaryWorkspace()) {
      throw new StowageException(
          SqlState.SERIALIZATION_FAILURE,
          "\"%s\" was not created, because the session has ended or its coordinator was declared dead; connect and send it again"
              .formatted(name));
    }
    Optional<ObjectKind> taken = names.kindOf(name);
    if (taken.isPresent()) {
      throw new StowageException(
          taken.get() == ObjectKind.SCHEMA ? SqlState.DUPLICATE_SCHEMA : SqlState.DUPLICATE_TABLE,
          taken.get().describe(name) + " already exists");
    }
  }

  /** Throws if the name was taken by a user whom the job's planner has not found entitled. */
  void requireUnclaimed(String table, Optional<String> entitled) {
    Optional<String> claimant =
        names
            .objects()
            .accessControl()
            .claims()
            .claimantAgainst(user.currentName(), names.keyOf(table));
    if (claimant.isPresent() && !claimant.equals(entitled)) {
      throw NameClaims.claimed(table, claimant.get());
    }
  }

  /** Notes that the user has created an object under this name, or renamed one to it. */
  void noteNamed(String name) {
    if (names.objects().hasStrictRights()) {
      names.objects().accessControl().claims().noteNamedBy(user.currentName(), names.keyOf(name));
    }
    noteExpected(name);
  }

  /** A superuser takes a table that he has replaced or renamed for his own, whoever named it. */
  private void noteExpected(String name) {
    AccessControl access = names.objects().accessControl();
    if (access.isSuperuser(user.currentName()) && access.claims().isClaimed(names.keyOf(name))) {
      access.claims().expect(name);
    }
  }

  /**
   * The owner of a schema can take another user's table from its name, and put her own there. A
   * table that she has renamed counts only once, or she could push all other names out.
   */
  private void noteTakenAway(String name) {
    AccessControl access = names.objects().accessControl();
    String key = names.keyOf(name);
    if (names.objects().hasStrictRights()
        && !access.isSuperuser(user.currentName())
        && names.kindOf(name).filter(ObjectKind::hasRows).isPresent()
        && !access.roles().inherits(user.currentName(), access.ownerOf(key))
        && !access.claims().isClaimed(key)) {
      access.claims().expect(name);
    }
  }

  void requireOwned(String name, ObjectKind kind) {
    requireKind(name, kind);
    require(name, RequiredPrivilege.Right.OWNERSHIP);
  }

  void requireKind(String name, ObjectKind kind) {
    names.requireSchemaOf(name);
    ObjectKind actual = names.kindOf(name).orElseThrow(() -> kind.missing(name));
    if (actual != kind) {
      throw actual.isNot(kind, name);
    }
  }

  void require(String name, RequiredPrivilege.Right right) {
    new NamespaceReader(names).require(user, new RequiredPrivilege(name, right));
  }

  /**
   * These objects and all that depends on them. Without {@code cascade}, it throws if that is any
   * more than they.
   */
  Set<String> withDependents(List<String> objects, boolean cascade) {
    Set<String> all = new LinkedHashSet<>(objects);
    Deque<String> unvisited = new ArrayDeque<>(all);
    while (!unvisited.isEmpty()) {
      String name = unvisited.remove();
      if (!cascade && names.usesByOthersTemporaryViews(name).findAny().isPresent()) {
        throw usedByAnotherSession(describe(name));
      }
      for (String dependent : dependentsOf(name)) {
        if (all.add(dependent)) {
          if (!cascade) {
            throw new StowageException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop %s, because %s depends on it; add CASCADE to drop that too"
                    .formatted(describe(name), describe(dependent)));
          }
          unvisited.add(dependent);
        }
      }
    }
    return all;
  }

  /** Throws unless the view can replace the one of its name. */
  void requireNoCycle(View view) {
    String name = view.name();
    if (withDependents(List.of(name), true).stream().anyMatch(view::reads)) {
      throw new StowageException(
          SqlState.INVALID_OBJECT_DEFINITION, "view \"%s\" would read itself".formatted(name));
    }
  }

  static StowageException usedByAnotherSession(String object) {
    return new StowageException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot drop %s, because a temporary view of another session depends on it; add CASCADE to drop it all the same"
            .formatted(object));
  }

  /** The tables and views in a schema, or the views that read a table or a view. */
  List<String> dependentsOf(String name) {
    return ObjectNames.isSchema(name)
        ? names.membersOf(name)
        : names.viewsReading(name).stream().map(View::name).toList();
  }

  /** Throws before it drops any, if others depend on them and must stay. */
  void dropAll(List<String> named, boolean cascade) {
    Set<String> dropped = withDependents(named, cascade);
    names.requireReserveToChange(dropped);
    dropped.forEach(this::drop);
  }

  void drop(String name) {
    noteTakenAway(name);
    String key = names.keyForChange(name);
    names.objects().history().beforeDrop(key);
    names.objects().remove(key);
    names.transaction().ifPresent(own -> own.noteDrop(name));
    names.objects().tracking().noteDropped(names, name);
  }

  /** Throws unless the catalog has room for the longer names, and for a transaction's copies. */
  void requireRoomToRename(String from, String to) {
    List<String> renamed = new ArrayList<>(List.of(from));
    if (ObjectNames.isSchema(from)) {
      renamed.addAll(names.membersOf(from));
    }
    renamed.forEach(new RetentionLimits(names)::requireRoomForVersionOf);
    List<String> changed = new ArrayList<>(renamed);
    renamed.forEach(
        name -> changed.addAll(names.objects().tracking().viewsRewrittenWith(names, name)));
    long unshared =
        renamed.stream()
            .map(names::keyOf)
            .mapToLong(names.objects().tables()::sharedHeapBytesOf)
            .sum();
    names
        .memory()
        .requireRoom(
            user.currentName(),
            unshared + (MetadataSize.of(to) - MetadataSize.of(from)) * changed.size());
    names.requireRoomToChange(user.currentName(), Set.copyOf(changed));
  }

  /** The name of a schema is a part of its members' names, so those change too. */
  void rename(String from, String to) {
    List<String> members = ObjectNames.isSchema(from) ? names.membersOf(from) : List.of();
    noteTakenAway(from);
    names.objects().tracking().rename(names, from, to);
    noteNamed(to);
    names.transaction().ifPresent(own -> own.noteRename(from, to));
    members.forEach(member -> rename(member, to + ObjectNames.localName(member)));
  }

  private String describe(String name) {
    return names.kindOf(name).orElseThrow().describe(name);
  }
}
