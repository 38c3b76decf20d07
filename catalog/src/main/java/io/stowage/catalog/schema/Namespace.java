package io.stowage.catalog.schema;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The objects that one session sees, by name. It translates names into {@linkplain StorageKeys
 * keys}, and is all that the rest of the catalog needs to know of transactions and temporary
 * tables.
 *
 * <p>For a session whose temporary tables are in workspace 7, and whose transaction in workspace 9
 * has inserted into {@code t}:
 *
 * <pre>
 * name        scoped name    key
 * u           u              .0#12    the published table
 * t           .9.t           .9#15    the transaction's copy, with t's id, its files and new ones
 * pg_temp.x   .7.pg_temp.x   .7#31
 * </pre>
 */
public final class Namespace {
  private final SessionScope scope;
  private final Optional<UserIdentity> writer;
  private final CatalogObjects objects;
  private final WorkspaceRegistry workspaces;
  private final Optional<CatalogTransaction> transaction;

  /** The {@code writer} is the user of a job. A query has none, and changes nothing. */
  Namespace(
      SessionScope scope,
      Optional<UserIdentity> writer,
      CatalogObjects objects,
      WorkspaceRegistry workspaces) {
    this.writer = writer;
    this.scope = scope;
    this.objects = objects;
    this.workspaces = workspaces;
    this.transaction =
        workspaces
            .find(scope.transaction())
            .map(workspace -> new CatalogTransaction(workspace, objects, this::committedNameOf));
  }

  public String scopedNameOf(String name) {
    return transaction
        .flatMap(own -> own.scopedNameOf(name))
        .orElseGet(() -> committedNameOf(name));
  }

  public String keyOf(String name) {
    return objects.keyOf(scopedNameOf(name));
  }

  public long idOf(String name) {
    return objects.directory().idOf(scopedNameOf(name));
  }

  /** The name of a key, unless it is hidden from this session. */
  public Optional<String> nameOf(String key) {
    return Optional.of(objects.directory().nameOf(key))
        .filter(name -> keyOf(name).equals(key) || key.equals(Privilege.AUDIT));
  }

  /** Empty if the session sees no such object. */
  public Optional<String> nameOfId(long id) {
    return LongStream.of(scope.transaction(), scope.temporary(), 0)
        .mapToObj(workspace -> StorageKeys.of(workspace, id))
        .filter(objects.directory()::hasKey)
        .flatMap(key -> nameOf(key).stream())
        .findFirst();
  }

  /**
   * The scoped name to change, create or drop an object under. A transaction makes its copy here.
   */
  public String scopedNameForChange(String name) {
    requireOpenTransaction();
    transaction.ifPresent(own -> writer.ifPresent(user -> own.noteRights(name, user)));
    return transaction.map(own -> own.draft(name)).orElseGet(() -> committedNameOf(name));
  }

  /** Likewise the key, for an object that exists. */
  public String keyForChange(String name) {
    return objects.keyOf(scopedNameForChange(name));
  }

  /** Likewise, for one that is about to be created if it does not exist. */
  public String keyForStoring(String name) {
    return objects.keyForStoring(scopedNameForChange(name));
  }

  /** Takes {@link #keyForChange} back for a write that has failed, unless another made a change. */
  public void releaseIfUnchanged(String name) {
    transaction.ifPresent(own -> own.releaseIfUnchanged(name));
  }

  /**
   * The key to read a table under. A transaction that has only appended to the table first gets the
   * rows that others have published since.
   */
  public String keyForReading(String name) {
    transaction.ifPresent(own -> own.catchUp(name));
    return keyOf(name);
  }

  /** A table, with what others have appended if it is the transaction's copy. */
  public TableVersionSet latestVersionsOf(String name) {
    return transaction
        .flatMap(own -> own.caughtUp(name))
        .orElseGet(() -> objects.tables().versionsOf(keyOf(name)));
  }

  /** Why the session's transaction can no longer use this object, if it cannot. */
  public Optional<StowageException> conflictOver(String name) {
    return isTransactionLost()
        ? Optional.of(CatalogTransaction.lost())
        : transaction.flatMap(own -> own.conflictOver(name));
  }

  /**
   * Whether an append may take a table to another co-location group. That is a new layout version,
   * which would fail other transactions that have only appended. Any may begin before this
   * session's own ends, so that must have given the table a new version already.
   */
  public boolean mayRegroupByAppend(String table) {
    if (ObjectNames.isTemporary(table)) {
      return true;
    }
    return transaction.isEmpty()
        ? !workspaces.isDrafted(table)
        : !layoutVersionOf(keyOf(table)).equals(layoutVersionOf(committedKeyOf(table)));
  }

  private Optional<Long> layoutVersionOf(String key) {
    return objects.tables().table(key).map(Table::layoutVersion);
  }

  /** Throws if the transaction has been rolled back, as when its coordinator was declared dead. */
  public void requireOpenTransaction() {
    if (isTransactionLost()) {
      throw CatalogTransaction.lost();
    }
  }

  /** The names of the session's tables that come after {@code after}, in their order. */
  public Stream<String> tablesAfter(String after) {
    return namesAfter(after).filter(name -> objects.tables().table(keyOf(name)).isPresent());
  }

  /** Throws unless the transaction, if there is one, has room to change these objects. */
  void requireRoomToChange(String user, Collection<String> names) {
    memory().requireRoomToCopy(user, keysToCopy(names));
  }

  /** Likewise, for a statement that may drop them. */
  public void requireReserveToChange(Collection<String> names) {
    memory().requireReserveToCopy(keysToCopy(names));
  }

  private List<String> keysToCopy(Collection<String> names) {
    return transaction.stream()
        .flatMap(own -> names.stream().filter(name -> own.scopedNameOf(name).isEmpty()))
        .map(this::committedKeyOf)
        .toList();
  }

  CatalogMemoryLimit memory() {
    return workspaces.memory();
  }

  public SessionScope scope() {
    return scope;
  }

  public WorkspaceRegistry workspaces() {
    return workspaces;
  }

  /** The second layouts that users have added to the published table. */
  List<SecondLayout> publishedLayoutsOf(String table) {
    return objects.tables().table(committedKeyOf(table)).stream()
        .flatMap(own -> own.secondLayouts().stream())
        .filter(layout -> !layout.automatic())
        .toList();
  }

  /** Tells open transactions if the published table no longer has one of these layouts. */
  void noteLayoutsLostSince(String table, List<SecondLayout> before) {
    List<SecondLayout> now = publishedLayoutsOf(table);
    if (!before.stream().allMatch(old -> now.stream().anyMatch(old::isDefinedLike))) {
      workspaces.noteLayoutDropped(table);
    }
  }

  /** What everybody sees. */
  Namespace published() {
    return workspaces.namespaceOf(SessionScope.NONE);
  }

  void createSchema(String name, String owner) {
    String key = keyForStoring(name);
    objects.definitions().put(ObjectDefinition.empty(key));
    objects.accessControl().editor().giveToCreator(key, owner);
  }

  public CatalogObjects objects() {
    return objects;
  }

  public Optional<CatalogTransaction> transaction() {
    return transaction;
  }

  void closeTransaction() {
    workspaces.find(scope.transaction()).ifPresent(workspaces::close);
  }

  /** Whether the session has a place for temporary tables. */
  boolean hasTemporaryWorkspace() {
    return workspaces.find(scope.temporary()).isPresent();
  }

  /** Throws if the session had temporary tables, and has lost them. */
  void requireTemporaryTables() {
    if (scope.temporary() != 0 && !hasTemporaryWorkspace()) {
      throw new StowageException(
          SqlState.ADMIN_SHUTDOWN,
          "this session's temporary tables were dropped when its coordinator was declared dead; connect again");
    }
  }

  /** Throws if the schema that a name needs does not exist. DDL says that before anything else. */
  void requireSchemaOf(String name) {
    Optional<String> missing = ObjectNames.requiredSchema(name).filter(schema -> !has(schema));
    if (missing.isPresent()
        && !ObjectNames.isReserved(ObjectNames.schemaOf(name))
        && objects.clusterVersion().getAsInt() >= SoftwareRelease.MISSING_SCHEMA_ERRORS_VERSION) {
      throw ObjectKind.SCHEMA.missing(missing.get());
    }
  }

  public boolean has(String name) {
    return kindOf(name).isPresent();
  }

  Optional<ObjectKind> kindOf(String name) {
    return objects.kindOf(keyOf(name));
  }

  Optional<View> view(String name) {
    return storedQuery(name).filter(view -> view.materialization().isEmpty());
  }

  /** That of a view, a function or a materialized view. */
  Optional<View> storedQuery(String name) {
    String key = keyOf(name);
    return objects.definitions().has(key)
        ? new ViewResolver(this).resolve(objects.definitions().of(key))
        : Optional.empty();
  }

  /** The views that name a table or a view in their own queries. */
  public List<View> viewsReading(String name) {
    return viewsReferringTo(referenceTo(name));
  }

  String referenceTo(String name) {
    return StorageKeys.referenceTo(name, idForViews(name));
  }

  /** Views know a system table by its name, whether or not a part of it is stored. */
  long idForViews(String name) {
    return name.equals(Privilege.AUDIT) ? ObjectIds.NONE : idOf(name);
  }

  List<View> viewsReferringTo(String reference) {
    if (!objects.definitions().hasReaders(reference)) {
      return List.of();
    }
    return objects
        .definitions()
        .readersOf(reference)
        .flatMap(key -> nameOf(key).stream())
        .sorted()
        .flatMap(reader -> storedQuery(reader).stream())
        .toList();
  }

  /**
   * How the temporary views of other sessions read an object, in this session's names. A view that
   * an open transaction has made does not count, since its COMMIT would fail.
   */
  Stream<View.Input> usesByOthersTemporaryViews(String name) {
    return ObjectNames.isTemporary(name)
        ? Stream.empty()
        : objects.tracking().usesBy(this, name, this::isOthersTemporary);
  }

  private boolean isOthersTemporary(String key) {
    return StorageKeys.isPrivate(key)
        && StorageKeys.workspaceOf(key) != scope.temporary()
        && workspaces.find(StorageKeys.workspaceOf(key)).orElseThrow().drafts.isEmpty();
  }

  /** The names of the tables and views in a schema, which is named as an object. */
  List<String> membersOf(String schema) {
    // The names in public have no prefix.
    String start = schema.equals(Privilege.PUBLIC_SCHEMA) ? "" : schema;
    return Stream.of(
            start,
            StorageKeys.inWorkspace(scope.temporary(), start),
            StorageKeys.inWorkspace(scope.transaction(), start))
        .flatMap(prefix -> objects.directory().scopedNamesStartingWith(prefix).stream())
        .map(StorageKeys::nameOf)
        .filter(name -> !name.equals(schema))
        .filter(name -> ObjectNames.ofSchema(ObjectNames.schemaOf(name)).equals(schema))
        .filter(name -> kindOf(name).isPresent())
        .distinct()
        .sorted()
        .toList();
  }

  private boolean isTransactionLost() {
    return scope.transaction() != 0 && transaction.isEmpty();
  }

  private String committedKeyOf(String name) {
    return objects.keyOf(committedNameOf(name));
  }

  /** The scoped name that a name has outside the transaction. */
  private String committedNameOf(String name) {
    if (name.startsWith(".")) {
      // SQL cannot spell such a name, but a filter on a system table can. Nothing has this key.
      return StorageKeys.inWorkspace(0, name);
    }
    return ObjectNames.isTemporary(name) ? StorageKeys.inWorkspace(scope.temporary(), name) : name;
  }

  private NavigableSet<String> privateNames() {
    NavigableSet<String> names = new TreeSet<>();
    objects
        .directory()
        .scopedNamesStartingWith(StorageKeys.inWorkspace(scope.temporary(), ""))
        .forEach(key -> names.add(StorageKeys.nameOf(key)));
    transaction.ifPresent(own -> names.addAll(own.names()));
    return names;
  }

  /** The names of the session's objects, and those that its transaction has freed, in order. */
  Stream<String> namesAfter(String after) {
    NavigableSet<String> own = privateNames();
    Iterator<String> others =
        Iterators.filter(
            objects.directory().scopedNames().tailSet(after, false).iterator(),
            key -> !StorageKeys.isPrivate(key) && !own.contains(key));
    return Streams.stream(
        Iterators.mergeSorted(
            List.of(others, own.tailSet(after, false).iterator()), Comparator.naturalOrder()));
  }
}
