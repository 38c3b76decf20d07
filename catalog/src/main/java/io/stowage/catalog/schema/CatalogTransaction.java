package io.stowage.catalog.schema;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The writes of one transaction. It locks nothing: the first change to an object makes a private
 * copy, statements work on that, and COMMIT swaps all the copies in unless an object has changed
 * meanwhile.
 *
 * <pre>
 * A: BEGIN; INSERT INTO t ...    A's copy of t has the files {1, 2}, of which 2 is new
 * B: INSERT INTO t ...           t has {1, 3}
 * A: COMMIT                      A only appended, so its copy catches up, and t has {1, 3, 2}
 * </pre>
 *
 * Had A replaced or deleted rows, its copy could not catch up, and COMMIT would fail with 40001.
 *
 * @param committedNameOf gives the scoped name that a name has outside the transaction
 */
public record CatalogTransaction(
    Workspace workspace, CatalogObjects objects, UnaryOperator<String> committedNameOf) {
  static StowageException lost() {
    return new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        "the transaction was rolled back, because its client left or its coordinator was declared dead; send it again");
  }

  public static StowageException conflict(String reason) {
    return new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        reason
            + ", so this transaction cannot be published; send it again, under a new job key if it had one");
  }

  public static String newDependency(String dependent, String name) {
    return "another session made \"%s\" depend on \"%s\"".formatted(dependent, name);
  }

  /** The names that the transaction has taken over. */
  public Set<String> names() {
    return workspace.drafts.keySet();
  }

  Optional<String> scopedNameOf(String name) {
    return names().contains(name) ? Optional.of(privateNameOf(name)) : Optional.empty();
  }

  boolean hasCopyOf(long id) {
    return objects.directory().hasKey(StorageKeys.of(workspace.number, id));
  }

  /** The ids of the published tables that the transaction has dropped. */
  Stream<Long> droppedTables() {
    return names().stream()
        .map(this::committedKeyOf)
        .filter(key -> objects.tables().table(key).isPresent())
        .flatMap(key -> StorageKeys.publishedId(key).stream().boxed())
        .filter(id -> !hasCopyOf(id));
  }

  /** Takes a name over, unless it has been already, and returns the scoped name of the copy. */
  String draft(String name) {
    if (!names().contains(name)) {
      if (conflictOver(name).isPresent()) {
        throw conflictOver(name).orElseThrow();
      }
      String committed = committedKeyOf(name);
      objects.copy(committedNameOf.apply(name), privateNameOf(name));
      revokeFromReplacedUsers(name);
      var draft =
          new Draft(
              name,
              objects.stateOf(committed).filter(_ -> !belongsToReplacedUser(committed)),
              versionOf(name).map(version -> new Draft.Origin(name, version, Optional.empty())),
              Optional.empty(),
              false,
              false);
      workspace.put(objects.tracking().begin(draft, objects));
    }
    return privateNameOf(name);
  }

  /**
   * Gives a name back if nobody has changed what it means. The transaction's views would not have
   * followed another session's change.
   */
  void releaseIfUnchanged(String name) {
    if (objects.findsAllConflicts()
        && names().contains(name)
        && isUnchanged(draftOf(name))
        && !wasChangedByOthers(name)) {
      objects.remove(privateKeyOf(name));
      workspace.remove(name);
      workspace.heldRights.remove(name);
    }
  }

  private boolean isUnchanged(Draft draft) {
    Optional<ObjectState> copy = objects.stateOf(privateKeyOf(draft.name()));
    if (copy.isEmpty()) {
      // The table of a replaced user, too, is drafted as if it did not exist.
      return draft.replaced().isEmpty() && workspace.successors.isEmpty();
    }
    return draft.replaced().filter(copy.get()::differsOnlyInRowsFrom).isPresent()
        && draft
            .origin()
            .filter(origin -> origin.name().equals(draft.name()) && origin.appended().isEmpty())
            .isPresent()
        && draft.ancestor().stream().allMatch(ancestor -> ancestor.reshapedAt() == 0);
  }

  /**
   * That user owned nothing when the transaction dropped it. So the object counts as another
   * session's change, and its copy never passes to the successor.
   */
  private boolean belongsToReplacedUser(String key) {
    return workspace.successors.containsKey(objects.accessControl().ownerOf(key));
  }

  /** See {@link TransactionUserChanges}. */
  void revokeFromReplacedUsers(String name) {
    workspace
        .successors
        .keySet()
        .forEach(user -> objects.accessControl().grants().revokeAll(user, privateKeyOf(name)));
  }

  /** The names whose published objects have the owners, grants and comments that they had. */
  List<String> namesWithSameAttributes() {
    return names().stream()
        .filter(
            name ->
                draftOf(name).replaced().map(ObjectState::attributes).equals(attributesOf(name)))
        .toList();
  }

  /** Makes the present owner, grants and comments of the published object the expected ones. */
  void acceptAttributes(String name) {
    Draft draft = draftOf(name);
    workspace.put(
        draft.withReplaced(
            draft.replaced().flatMap(then -> attributesOf(name).map(then::withAttributes))));
  }

  private Optional<String> attributesOf(String name) {
    return objects.stateOf(committedKeyOf(name)).map(ObjectState::attributes);
  }

  /** Notes the rights with which the user is about to change an object. */
  void noteRights(String name, UserIdentity user) {
    if (objects.hasStrictRights() && !ObjectNames.isTemporary(name)) {
      // It may change one object in several roles.
      List<HeldRights> held = workspace.heldRights.computeIfAbsent(name, _ -> new ArrayList<>(1));
      Optional<HeldRights> earlier = held.stream().filter(it -> it.user().equals(user)).findAny();
      earlier.ifPresent(held::remove);
      held.add(HeldRights.of(name, user, objects, earlier));
    }
  }

  /** Notes a change that a job has made to the copy of a table. */
  void noteChange(String name, TableChange change) {
    Draft draft = draftOf(name);
    Optional<Table> table = objects.tables().table(privateKeyOf(name));
    workspace.put(
        draft.withOrigin(
            change instanceof TableChange.Append rows
                    && rows.layoutVersion() == table.orElseThrow().layoutVersion()
                    // Keys that others add meanwhile were not checked against these rows.
                    && table.orElseThrow().declaredKeys().isEmpty()
                ? draft.origin().map(origin -> origin.plus(rows))
                : Optional.empty()));
    if (change.isPatch()) {
      noteKeptFiles(name);
    }
  }

  /** Notes that the copy's old files, too, are the transaction's output. */
  void noteKeptFiles(String name) {
    workspace.put(draftOf(name).withPatched(true));
  }

  void noteDrop(String name) {
    workspace.put(
        draftOf(name)
            .withOrigin(Optional.empty())
            .withAncestor(Optional.empty())
            .withPatched(false));
  }

  void noteRename(String from, String to) {
    workspace.put(
        draftOf(to).withOrigin(draftOf(from).origin()).withPatched(draftOf(from).patched()));
    noteDrop(from);
  }

  /** The error to raise if what this name stands for can no longer be published. */
  Optional<StowageException> conflictOver(String name) {
    if (!names().contains(name)) {
      // Another session has given this name to an object that the transaction has a copy of.
      return Optional.of(name)
          .filter(_ -> hasCopyOf(objects.directory().idOf(committedNameOf.apply(name))))
          .map(_ -> conflict("\"%s\" was changed by another session".formatted(name)));
    }
    return Stream.concat(Stream.of(name), draftOf(name).origin().map(Draft.Origin::name).stream())
        .filter(used -> wasChangedByOthers(used) || hasLostRights(used))
        .findFirst()
        .map(
            changed ->
                conflict(
                    (wasChangedByOthers(changed)
                            ? "\"%s\" was changed by another session"
                            : "a right to change \"%s\" was taken away")
                        .formatted(changed)));
  }

  /** Makes a copy again from the latest version of its origin. It must not have a conflict. */
  void catchUp(String name) {
    Draft draft = workspace.drafts.get(name);
    if (draft == null || draft.origin().isEmpty()) {
      return;
    }
    Draft.Origin origin = draft.origin().get();
    long latest = versionOf(origin.name()).orElseThrow();
    if (latest == origin.version()) {
      return;
    }
    String committed = committedKeyOf(origin.name());
    long number = objects.sequence().getAsLong();
    objects.tables().copyAndAppend(committed, privateKeyOf(name), origin.appended(), number);
    objects.accessControl().bounds().copyKeeperOfBounds(committed, privateKeyOf(name));
    workspace.put(
        draft.withOrigin(Optional.of(new Draft.Origin(origin.name(), latest, origin.appended()))));
    // Rows that came after a rename still conflict with whatever else is done to the copy or the
    // name.
    if (origin.name().equals(name) || !objects.findsAllConflicts()) {
      workspace.put(draftOf(origin.name()).withReplaced(objects.stateOf(committed)));
    }
  }

  /**
   * Gives a copy the indexes that others have made or dropped since. It must not have a conflict.
   */
  void takeOverPlainIndexes(String name) {
    if (lacksOnlyPlainIndexes(name)) {
      Table now = objects.tables().table(committedKeyOf(name)).orElseThrow();
      var change =
          new TableChange.AlterFields(
              now.layoutVersion(), now.fields(), false, now.constraints(), List.of());
      String key = privateKeyOf(name);
      long number = objects.sequence().getAsLong();
      objects
          .tables()
          .publishChange(
              key,
              objects
                  .tables()
                  .nextVersions()
                  .withChange(key, number, change, number)
                  .orElseThrow());
    }
  }

  /**
   * Whether others have changed nothing else, and the transaction has not changed the definition.
   */
  private boolean lacksOnlyPlainIndexes(String name) {
    Optional<ObjectState> then = draftOf(name).replaced();
    Optional<ObjectState> now = objects.stateOf(committedKeyOf(name));
    return !now.equals(then)
        && now.map(ObjectState::withoutPlainIndexes)
            .equals(then.map(ObjectState::withoutPlainIndexes))
        && objects
            .tables()
            .table(privateKeyOf(name))
            .filter(
                copy ->
                    copy.layoutVersion() == then.orElseThrow().definitionVersion()
                        && copy.plainIndexes().equals(then.orElseThrow().plainIndexes()))
            .isPresent();
  }

  /** What {@link #catchUp} would make of a copy that is behind, for a read that changes nothing. */
  Optional<TableVersionSet> caughtUp(String name) {
    return Optional.ofNullable(workspace.drafts.get(name))
        .flatMap(Draft::origin)
        .filter(_ -> conflictOver(name).isEmpty())
        // The copy's rights would not hide the bounds that a new layout has borrowed.
        .filter(
            origin ->
                objects
                    .accessControl()
                    .bounds()
                    .haveSameKeeperOfBounds(committedKeyOf(origin.name()), privateKeyOf(name)))
        .flatMap(
            origin ->
                versionOf(origin.name())
                    .filter(latest -> latest != origin.version())
                    .map(
                        latest ->
                            objects
                                .tables()
                                .nextVersions()
                                .withCopy(
                                    committedKeyOf(origin.name()),
                                    privateKeyOf(name),
                                    origin.appended(),
                                    latest)));
  }

  /** Catches up the copies that have no conflict. Returns the transaction's number. */
  long catchUpAll() {
    List.copyOf(names()).stream()
        .filter(name -> conflictOver(name).isEmpty())
        .forEach(this::catchUp);
    return workspace.number;
  }

  /**
   * The files that only the transaction's tables have, and those that its patches and clones have
   * kept.
   */
  Stream<DataFile> writtenFiles() {
    TableMetadataStore tables = objects.tables();
    return names().stream()
        .flatMap(
            name ->
                draftOf(name).patched()
                    ? tables.filesWrittenAfter(privateKeyOf(name), 0)
                    : tables
                        .filesWrittenAfter(privateKeyOf(name), workspace.number)
                        .filter(
                            file ->
                                tables.replicas().tablesOf(file.id()).allMatch(this::isOwnKey)));
  }

  private boolean hasLostRights(String name) {
    return !workspace.heldRights.getOrDefault(name, List.of()).stream()
        .allMatch(held -> held.areKept(objects));
  }

  private boolean wasChangedByOthers(String name) {
    Optional<ObjectState> then = draftOf(name).replaced();
    Optional<ObjectState> now = objects.stateOf(committedKeyOf(name));
    return !now.equals(then)
        && !lacksOnlyPlainIndexes(name)
        && !(now.isPresent()
            && then.filter(now.get()::differsOnlyInRowsFrom).isPresent()
            && (draftOf(name).mended()
                || (workspace.hasOrigin(name)
                    && !(objects.findsAllConflicts() && meansAnotherObject(name)))));
  }

  /**
   * Rows that others add under such a name would follow the old table, and be missed in the new.
   */
  private boolean meansAnotherObject(String name) {
    return objects.kindOf(privateKeyOf(name)).isPresent()
        && draftOf(name).origin().filter(origin -> origin.name().equals(name)).isEmpty();
  }

  private Optional<Long> versionOf(String name) {
    return objects.tables().versionsOf(committedKeyOf(name)).current().map(TableVersion::number);
  }

  public Draft draftOf(String name) {
    return Objects.requireNonNull(workspace.drafts.get(name));
  }

  public String privateNameOf(String name) {
    return StorageKeys.inWorkspace(workspace.number, name);
  }

  private String privateKeyOf(String name) {
    return objects.keyOf(privateNameOf(name));
  }

  private String committedKeyOf(String name) {
    return objects.keyOf(committedNameOf.apply(name));
  }

  boolean isOwnKey(String key) {
    return StorageKeys.workspaceOf(key) == workspace.number;
  }
}
