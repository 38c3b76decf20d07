package io.stowage.catalog.schema;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.schema.ColumnIds.NamedId;
import io.stowage.catalog.schema.PendingHistoryChanges.PendingDrop;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersion;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Executes CLONE, RESTORE, UNDROP, SET RETENTION and DROP ... PURGE with one user's rights. The
 * first three publish a new version that has the files of another. Every check comes before the
 * first change.
 *
 * @param quota throws unless the user with this name may own so many more bytes
 */
record HistoryCommandExecutor(NamespaceEditor editor, ObjLongConsumer<String> quota) {
  void execute(SchemaCommand.OnHistory command) {
    switch (command) {
      case SchemaCommand.CloneTable clone -> cloneTable(clone);
      case SchemaCommand.RestoreTable(String name, String source, boolean ifExists) -> {
        if (!ifExists || names().has(name)) {
          replace(name, source, true);
        }
      }
      case SchemaCommand.UndropTable(String name) -> undrop(name);
      case SchemaCommand.SetRetention(String name, OptionalLong millis, boolean ifExists) -> {
        if (!ifExists || names().has(name)) {
          setRetention(name, millis);
        }
      }
      case SchemaCommand.PurgeTables purge -> purge(purge);
      case SchemaCommand.PurgeDropped(String name) ->
          Stream.concat(
                  reader().droppedAs(name).map(HistoryEntry::tableId), droppedByTransactionAs(name))
              .forEach(this::endHistory);
    }
  }

  /**
   * Throws unless what the session's transaction has done to the history can still be published.
   */
  void requireCommittable() {
    CatalogTransaction own = names().transaction().orElseThrow(CatalogTransaction::lost);
    TableHistory history = objects().history();
    history.pending().requireAllDropsRecorded(own.workspace().number);
    if (history
        .pending()
        .staleReadsOf(own.workspace().number)
        .anyMatch(
            id -> own.hasCopyOf(id) || history.index().newestFirst(id).findAny().isPresent())) {
      throw CatalogTransaction.conflict(
          "a dropped table was undropped, purged or changed by another session");
    }
    Map<Long, DroppedTable> tables =
        new TreeMap<>(
            Maps.transformValues(
                history.pending().dropsOf(own.workspace().number), PendingDrop::attributes));
    own.names().stream()
        .filter(name -> history.isGuaranteed(names().keyOf(name)))
        .forEach(name -> tables.put(names().idOf(name), history.attributesOf(names().keyOf(name))));
    history.pending().purgesOf(own.workspace().number).forEach(tables::remove);
    Multimap<String, Long> newlyGuaranteed = TreeMultimap.create();
    tables.forEach(
        (id, table) -> {
          if (table.definition().history().isGuaranteed()
              && !history.settingsOf(id).isGuaranteed()
              && stillExists(table.owner())) {
            newlyGuaranteed.put(table.owner().name(), id);
          }
        });
    newlyGuaranteed
        .asMap()
        .forEach((owner, ids) -> limits().requireRoomToGuarantee(owner, ids, quota));
  }

  /**
   * The different holders of the files that a CLONE or a RESTORE would publish. An UNDROP has none,
   * since making it wait could let the dropped table expire.
   */
  List<List<WorkerId>> holdersOfSource(SchemaCommand command) {
    if (command instanceof SchemaCommand.CloneTable clone
        && (clone.orReplace() || !names().has(clone.name()))) {
      return objects().tables().replicas().holderListsOf(read(clone.source()).version());
    }
    if (command instanceof SchemaCommand.RestoreTable(String name, String source, _)
        && names().has(name)) {
      return objects().tables().replicas().holderListsOf(read(source).version());
    }
    return List.of();
  }

  private void cloneTable(SchemaCommand.CloneTable clone) {
    String name = clone.name();
    if (names().has(name) && clone.orReplace()) {
      replace(name, clone.source(), false);
    } else if (!names().has(name) || !clone.ifNotExists()) {
      editor.requireFreeName(name);
      PastTableReader.ReadableVersion source = read(clone.source());
      requireRoom(editor.user().currentName(), name, source);
      String key = names().keyForStoring(name);
      objects().history().beforeChange(key);
      access().editor().giveToCreator(key, editor.user().currentName());
      publish(name, source, false);
      noteKeptFiles(name);
      editor.noteNamed(name);
    } else if (objects().hasDatedGrants() && access().isSuperuser(editor.user().currentName())) {
      editor.requireUnclaimed(name, Optional.empty());
    }
  }

  private void replace(String name, String sourceName, boolean withLayouts) {
    editor.requireOwned(name, ObjectKind.TABLE);
    PastTableReader.ReadableVersion source = read(sourceName);
    if (source.tableId() != names().idOf(name)) {
      editor.requireUnclaimed(name, Optional.empty());
    }
    limits().requireRoomForVersionOf(name);
    requireRoom(access().ownerOf(names().keyOf(name)), name, source);
    objects().history().beforeChange(names().keyForChange(name));
    List<NamedId> columns = earlierColumnsOf(name, source);
    List<Field> replaced =
        objects().tables().table(names().keyOf(name)).map(Table::fields).orElse(List.of());
    publish(name, source, withLayouts);
    noteKeptFiles(name);
    ColumnChangePropagation.restore(names(), name, columns, replaced);
  }

  /** None unless the source is a version of the same table. */
  private List<NamedId> earlierColumnsOf(String name, PastTableReader.ReadableVersion source) {
    if (!objects().history().followsOwners() || source.tableId() != names().idOf(name)) {
      return List.of();
    }
    Table earlier = source.version().table();
    return objects()
        .history()
        .columnIdsOf(source.tableId(), earlier.dataVersion())
        .map(ColumnIds::ids)
        .stream()
        .flatMap(
            idOf ->
                earlier.fields().stream()
                    .map(field -> new NamedId(idOf.apply(field.name()), field.name())))
        .toList();
  }

  private void undrop(String name) {
    editor.requireFreeName(name);
    if (names().published().has(name)
        && names().nameOfId(names().published().idOf(name)).isEmpty()) {
      throw droppedByThisTransaction(name);
    }
    HistoryEntry last =
        reader()
            .droppedAs(name)
            .filter(entry -> names().nameOfId(entry.tableId()).isEmpty())
            .findFirst()
            .orElseThrow(
                () ->
                    new StowageException(
                        SqlState.UNDEFINED_TABLE,
                        "no table of yours that was dropped as \"%s\" is kept; system.table_history lists what is"
                            .formatted(name)));
    Optional<PendingDrop> own =
        transaction()
            .flatMap(number -> objects().history().pending().dropOf(number, last.tableId()));
    if (own.flatMap(PendingDrop::erased).isPresent()) {
      throw droppedByThisTransaction(name);
    }
    DroppedTable dropped =
        own.map(PendingDrop::attributes)
            .or(() -> objects().history().index().dropped(last.tableId()))
            .orElseThrow();
    PastTableReader.ReadableVersion source = reader().read(last);
    String owner = (stillExists(dropped.owner()) ? dropped.owner() : editor.user()).name();
    Set<String> gone =
        dropped.grantees().stream()
            .filter(grantee -> !stillExists(grantee))
            .map(UserIdentity::name)
            .collect(Collectors.toSet());
    requireRoom(owner, name, source);
    names().memory().requireRoomForGrants(owner, dropped.grants().size());
    names().memory().requireRoomFor(owner, dropped.definition());
    if (dropped.definition().history().isGuaranteed()) {
      limits().requireRoomToUndrop(owner);
    }

    noteRead(last.tableId());
    String key = objects().directory().put(names().scopedNameForChange(name), last.tableId());
    objects().history().beforeChange(key);
    access().owners().setOwner(key, owner);
    access()
        .grants()
        .addGrants(
            dropped.grants().stream()
                .filter(grant -> !gone.contains(grant.grantee()))
                .map(grant -> grant.on(key))
                .toList());
    ObjectDefinition definition =
        new MaterializedViewInputs(names()).restorable(dropped.definition());
    if (!definition.equals(ObjectDefinition.empty(definition.key()))) {
      objects().definitions().put(definition.copiedTo(key, name));
    }
    publish(name, source, true);
    if (dropped.claimed()) {
      access().claims().noteNamedBy(owner, key);
    }
    editor.noteNamed(name);
  }

  private static StowageException droppedByThisTransaction(String name) {
    return new StowageException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "\"%s\" was dropped by this transaction; ROLLBACK brings it back".formatted(name));
  }

  private void noteRead(long id) {
    TableHistory history = objects().history();
    if (history.followsOwners() && history.index().dropped(id).isPresent()) {
      transaction().ifPresent(number -> history.pending().noteRead(number, id));
    }
  }

  private Optional<Long> transaction() {
    return names().transaction().map(own -> own.workspace().number);
  }

  private RetentionLimits limits() {
    return new RetentionLimits(names());
  }

  private ObjectKind kindWithRows(String name) {
    return names().kindOf(name).filter(ObjectKind::hasRows).orElse(ObjectKind.TABLE);
  }

  private boolean stillExists(UserIdentity user) {
    return access().find(user.name()).map(CatalogUser::principal).equals(Optional.of(user))
        && names()
            .transaction()
            .filter(own -> own.workspace().successors.containsKey(user.name()))
            .isEmpty();
  }

  private void setRetention(String name, OptionalLong millis) {
    editor.requireOwned(name, kindWithRows(name));
    if (ObjectNames.isTemporary(name)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED, "a temporary table has no history");
    }
    names().requireRoomToChange(editor.user().currentName(), List.of(name));
    names()
        .memory()
        .requireRoomFor(
            editor.user().currentName(), objects().definitions().of(names().keyOf(name)));
    if (millis.orElse(0) > 0 && !objects().history().isGuaranteed(names().keyOf(name))) {
      limits()
          .requireRoomToGuarantee(
              access().ownerOf(names().keyOf(name)), List.of(names().idOf(name)), quota);
    }
    String key = names().keyForChange(name);
    objects().history().beforeChange(key);
    changeSettings(key, old -> new HistorySettings(millis, old.origins()));
  }

  private void purge(SchemaCommand.PurgeTables purge) {
    List<Long> ids = new ArrayList<>();
    for (String name : purge.names()) {
      List<Long> meant =
          names().has(name)
              ? List.of(names().idOf(name))
              : objects().history().followsOwners()
                  ? List.of()
                  : reader().droppedAs(name).map(HistoryEntry::tableId).toList();
      if (names().has(name) || (meant.isEmpty() && !purge.ifExists())) {
        editor.requireOwned(name, ObjectKind.TABLE);
      }
      ids.addAll(meant);
    }
    editor.dropAll(purge.names().stream().filter(names()::has).toList(), purge.cascade());
    ids.forEach(this::endHistory);
  }

  /** The owner of a schema may drop the tables of others, but not purge them. */
  private Stream<Long> droppedByTransactionAs(String name) {
    TableHistory history = objects().history();
    if (!history.followsOwners() || names().transaction().isEmpty()) {
      return Stream.empty();
    }
    CatalogTransaction own = names().transaction().orElseThrow();
    long number = own.workspace().number;
    return Stream.concat(own.droppedTables(), history.pending().dropsOf(number).keySet().stream())
        .filter(
            id -> {
              DroppedTable table = history.attributesAtCommit(number, id);
              return !own.hasCopyOf(id)
                  && (id == names().published().idOf(name)
                      || table.unpublishedName().equals(Optional.of(name)))
                  && access().actsFor(editor.user(), table.owner());
            });
  }

  private void endHistory(long id) {
    noteRead(id);
    objects().history().purge(id, transaction());
  }

  private PastTableReader.ReadableVersion read(String source) {
    return PastTableName.parse(source)
        .map(reader()::read)
        .orElseGet(
            () -> {
              editor.requireKind(source, kindWithRows(source));
              editor.require(source, RequiredPrivilege.Right.SELECT);
              reader().requirePopulated(names().keyOf(source));
              return reader().current(names().keyForReading(source), names().idOf(source));
            });
  }

  private void requireRoom(String owner, String name, PastTableReader.ReadableVersion source) {
    TableMetadataStore tables = objects().tables();
    String key = names().keyOf(name);
    quota.accept(
        owner, source.bytes() - (objects().history().isGuaranteed(key) ? 0 : tables.bytes(key)));
    names().requireRoomToChange(owner, List.of(name));
    names()
        .memory()
        .requireRoom(
            owner,
            tables.heapBytesOf(
                    tables
                        .nextVersions()
                        .withFilesOf(key, source.version().republished(name, 0), 0))
                - tables.heapBytesOf(tables.versionsOf(key))
                + tables.sharedHeapBytesOf(key));
  }

  private void publish(String name, PastTableReader.ReadableVersion source, boolean withLayouts) {
    String key = names().keyOf(name);
    TableVersion version =
        source
            .version()
            .republished(name, objects().sequence().getAsLong())
            .withEmptyLayouts(withLayouts ? source.version().declaredLayouts() : List.of());
    objects()
        .tables()
        .publish(
            key,
            objects().tables().nextVersions().withFilesOf(key, version, source.columnsDroppedAt()));
    if (objects().history().followsOwners()
        && source.erasingThrough() > 0
        && source.tableId() == names().idOf(name)) {
      objects().tables().resumeErasure(key, source.erasingThrough());
    }
    access().bounds().setBorrowerOfBounds(key, source.keeperOfBounds());
    if (source.tableId() != names().idOf(name)) {
      TableGoals goals = objects().tables().versionsOf(StorageKeys.of(0, source.tableId())).goals();
      var origin =
          new HistorySettings.Origin(
              source.tableId(),
              goals.erasing()
                      || names()
                          .transaction()
                          .filter(own -> own.hasCopyOf(source.tableId()))
                          .isPresent()
                  ? 0
                  : goals.erasedThrough());
      changeSettings(key, old -> old.clonedFrom(origin, source.settings()));
    }
    names()
        .transaction()
        .ifPresent(
            own -> {
              own.noteDrop(name);
              own.noteRights(name, editor.user());
            });
  }

  private void noteKeptFiles(String name) {
    if (objects().hasSafeClones()) {
      names().transaction().ifPresent(own -> own.noteKeptFiles(name));
    }
  }

  private void changeSettings(String key, UnaryOperator<HistorySettings> change) {
    ObjectDefinition old = objects().definitions().of(key);
    objects().definitions().put(old.withHistory(change.apply(old.history())));
  }

  private PastTableReader reader() {
    return new PastTableReader(objects(), editor.user());
  }

  private Namespace names() {
    return editor.names();
  }

  private CatalogObjects objects() {
    return names().objects();
  }

  private AccessControl access() {
    return objects().accessControl();
  }
}
