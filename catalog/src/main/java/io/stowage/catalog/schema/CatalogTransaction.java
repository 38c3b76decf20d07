package io.stowage.catalog.schema;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.job.TableGoals;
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
import io.stowage.model.table.View;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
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
 * @param committedKeyOf gives the key of what a name means outside the transaction
 */
record CatalogTransaction(
    Workspace workspace, CatalogObjects objects, UnaryOperator<String> committedKeyOf) {
  static StowageException lost() {
    return new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        "the transaction was rolled back, because its client left or its coordinator was declared dead; send it again");
  }

  static StowageException conflict(String reason) {
    return new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        reason
            + ", so this transaction cannot be published; send it again, under a new job key if it had one");
  }

  /** The names that the transaction has taken over. */
  Set<String> names() {
    return workspace.drafts.keySet();
  }

  Optional<String> keyOf(String name) {
    return names().contains(name) ? Optional.of(privateKeyOf(name)) : Optional.empty();
  }

  /** Takes a name over, unless it has been already, and returns the key of the copy. */
  String draft(String name) {
    if (!names().contains(name)) {
      String committed = committedKeyOf.apply(name);
      objects.copy(committed, privateKeyOf(name));
      revokeFromReplacedUsers(name);
      workspace.put(
          new Draft(
              name,
              objects.stateOf(committed).filter(_ -> !belongsToReplacedUser(committed)),
              versionOf(name).map(version -> new Draft.Origin(name, version, Optional.empty())),
              objects
                  .kindOf(committed)
                  .filter(_ -> objects.findsAllConflicts() && !ObjectNames.isTemporary(name))
                  .map(_ -> Ancestor.unchanged(name))));
    }
    return privateKeyOf(name);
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
        .forEach(user -> objects.accessControl().revokeAll(user, privateKeyOf(name)));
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
    return objects.stateOf(committedKeyOf.apply(name)).map(ObjectState::attributes);
  }

  /** Notes the rights with which the user is about to change an object. */
  void noteRights(String name, UserIdentity user) {
    if (objects.hasStrictRights() && !ObjectNames.isTemporary(name)) {
      workspace.heldRights.compute(
          name, (_, earlier) -> HeldRights.of(name, user, objects, Optional.ofNullable(earlier)));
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
                ? draft.origin().map(origin -> origin.plus(rows))
                : Optional.empty()));
  }

  void noteDrop(String name) {
    workspace.put(draftOf(name).withOrigin(Optional.empty()).withAncestor(Optional.empty()));
  }

  void noteRename(String from, String to) {
    workspace.put(
        draftOf(to).withOrigin(draftOf(from).origin()).withAncestor(reshapedAncestorOf(from)));
    noteDrop(from);
  }

  /** See {@link Ancestor#withColumnsRenamed}. */
  void noteColumnChanges(String table, Map<String, Optional<String>> newNames) {
    workspace.put(
        draftOf(table)
            .withAncestor(
                reshapedAncestorOf(table).map(ancestor -> ancestor.withColumnsRenamed(newNames))));
  }

  /** By their present names, the published objects that it has renamed, or whose columns it has. */
  Map<String, Ancestor> reshapedObjects() {
    Map<String, Ancestor> reshaped = new TreeMap<>();
    workspace.drafts.forEach(
        (name, draft) ->
            draft
                .ancestor()
                .filter(ancestor -> ancestor.reshapedAt() != 0)
                .ifPresent(ancestor -> reshaped.put(name, ancestor)));
    return reshaped;
  }

  /** The names of the published objects that it has dropped, whatever has those names now. */
  List<String> droppedObjects() {
    Set<String> kept =
        workspace.drafts.values().stream()
            .flatMap(draft -> draft.ancestor().stream())
            .map(Ancestor::name)
            .collect(Collectors.toSet());
    return workspace.drafts.values().stream()
        .filter(draft -> objects.findsAllConflicts() && draft.replaced().isPresent())
        .map(Draft::name)
        .filter(name -> !kept.contains(name) && !ObjectNames.isTemporary(name))
        .toList();
  }

  /** The published object that a name stands for, unless the transaction has created it. */
  Optional<Ancestor> ancestorOf(String name) {
    return names().contains(name)
        ? draftOf(name).ancestor()
        : Optional.of(Ancestor.unchanged(name));
  }

  private Optional<Ancestor> reshapedAncestorOf(String name) {
    return draftOf(name).ancestor().map(ancestor -> ancestor.reshaped(objects.sequence()));
  }

  /** The error to raise if what this name stands for can no longer be published. */
  Optional<StowageException> conflictOver(String name) {
    if (!names().contains(name)) {
      return Optional.empty();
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
    String committed = committedKeyOf.apply(origin.name());
    long number = objects.sequence().getAsLong();
    objects.tables().copyAndAppend(committed, privateKeyOf(name), origin.appended(), number);
    objects.accessControl().copyKeeperOfBounds(committed, privateKeyOf(name));
    workspace.put(
        draft.withOrigin(Optional.of(new Draft.Origin(origin.name(), latest, origin.appended()))));
    // Rows that came after a rename still conflict with whatever else is done to the copy or the
    // name.
    if (origin.name().equals(name) || !objects.findsAllConflicts()) {
      workspace.put(draftOf(origin.name()).withReplaced(objects.stateOf(committed)));
    }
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
                    .haveSameKeeperOfBounds(
                        committedKeyOf.apply(origin.name()), privateKeyOf(name)))
        .flatMap(
            origin ->
                versionOf(origin.name())
                    .filter(latest -> latest != origin.version())
                    .map(
                        latest ->
                            objects
                                .tables()
                                .withCopy(
                                    committedKeyOf.apply(origin.name()),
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

  /** The files that the transaction's tables have, and that no other table has. */
  Stream<DataFile> writtenFiles() {
    TableMetadataStore tables = objects.tables();
    return names().stream()
        .flatMap(name -> tables.filesWrittenAfter(privateKeyOf(name), workspace.number))
        .filter(file -> tables.tablesOf(file.id()).allMatch(this::isOwnKey));
  }

  /** Puts copies in place of the objects that have their names. They must not have conflicts. */
  void publish(List<String> names) {
    names.forEach(this::catchUp);
    names.forEach(this::publishCopy);
  }

  private void publishCopy(String name) {
    String key = committedKeyOf.apply(name);
    long definedAt = objects.definitions().of(key).definedAt();
    TableGoals goals = objects.tables().versionsOf(key).goals();
    objects.copy(privateKeyOf(name), key);
    objects.tables().inheritGoals(key, goals);
    Optional<View> view = objects.view(key).filter(_ -> objects.findsAllConflicts());
    // Other transactions tell by its version that they have not seen a view.
    if (objects.definitions().of(key).definedAt() == definedAt) {
      view.ifPresent(same -> objects.putFollowingView(key, same));
    } else {
      view.ifPresent(other -> objects.putView(key, other));
    }
  }

  private boolean hasLostRights(String name) {
    HeldRights held = workspace.heldRights.get(name);
    return held != null && !held.areKept(objects.accessControl());
  }

  private boolean wasChangedByOthers(String name) {
    Optional<ObjectState> then = draftOf(name).replaced();
    Optional<ObjectState> now = objects.stateOf(committedKeyOf.apply(name));
    return !now.equals(then)
        && !(now.isPresent()
            && then.filter(now.get()::differsOnlyInRowsFrom).isPresent()
            && workspace.hasOrigin(name)
            && !(objects.findsAllConflicts() && meansAnotherObject(name)));
  }

  /**
   * Rows that others add under such a name would follow the old table, and be missed in the new.
   */
  private boolean meansAnotherObject(String name) {
    return objects.kindOf(privateKeyOf(name)).isPresent()
        && draftOf(name).origin().filter(origin -> origin.name().equals(name)).isEmpty();
  }

  private Optional<Long> versionOf(String name) {
    return objects
        .tables()
        .versionsOf(committedKeyOf.apply(name))
        .current()
        .map(TableVersion::number);
  }

  private Draft draftOf(String name) {
    return Objects.requireNonNull(workspace.drafts.get(name));
  }

  private String privateKeyOf(String name) {
    return StorageKeys.inWorkspace(workspace.number, name);
  }

  boolean isOwnKey(String key) {
    return key.startsWith(privateKeyOf(""));
  }
}
