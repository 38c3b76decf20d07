package io.stowage.catalog.schema;

import com.google.protobuf.ByteString;
import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.table.TableVersion;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives the names of a transaction other objects, as the mend of a night needs. It follows no
 * dependency, since the replay brings back what it takes away, and COMMIT checks that it has.
 */
public record PrivateCopyEditor(Namespace names, UserIdentity user) {
  private static final ProtoCodec<ObjectDefinition, ImageProto.ObjectDefinition> DEFINITION =
      new ProtoCodec<>(ObjectDefinition.class, ImageProto.ObjectDefinition.getDefaultInstance());

  /** The current or kept version in a state, if the user may read it. */
  public Optional<PastTableReader.ReadableVersion> find(long id, String state) {
    var reader = new PastTableReader(objects(), user);
    return objects()
        .history()
        .index()
        .newestFirst(id)
        .filter(entry -> objects().history().index().stateOf(entry).equals(state))
        .findFirst()
        .filter(reader::mayRead)
        .map(reader::read);
  }

  /** The table as the session sees it. This checks no right. */
  public Optional<PastTableReader.ReadableVersion> current(String name) {
    return objects()
        .tables()
        .table(names.keyOf(name))
        .map(
            _ -> new PastTableReader(objects(), user).current(names.keyOf(name), names.idOf(name)));
  }

  /** The state that the name has in the session, for a table that has just got these rows. */
  public String stateOf(String name, String rows) {
    return names
        .kindOf(name)
        .map(
            kind ->
                names.idOf(name)
                    + (kind.hasRows()
                        ? rows
                        : "v" + objects().definitions().of(names.keyOf(name)).definedAt()))
        .orElse(JobReceipt.ABSENT);
  }

  /** Empty for a plain table, and for a free name. */
  public ByteString definitionOf(String name) {
    return names
        .kindOf(name)
        .filter(kind -> kind != ObjectKind.TABLE)
        .map(
            _ ->
                ByteString.copyFrom(
                    DEFINITION.encode(objects().definitions().of(names.keyOf(name)))))
        .orElse(ByteString.EMPTY);
  }

  /** Whether the user may publish other rows under a name, or another object too. */
  public boolean mayReplace(String name, boolean onlyRows) {
    Namespace published = names.published();
    if (!published.has(name)) {
      try {
        new NamespaceEditor(published, user).requireFreeName(name);
        return true;
      } catch (StowageException _) {
        return ObjectNames.requiredSchema(name)
            .filter(schema -> !published.has(schema))
            .isPresent();
      }
    }
    String key = published.keyOf(name);
    return owns(key)
        || (onlyRows
            && Stream.of(Privilege.INSERT, Privilege.DELETE)
                .allMatch(it -> access().allows(user, RequiredPrivilege.of(key, it))));
  }

  /** The other name under which the session sees the object with this id. */
  public Optional<String> otherNameOf(long id, String name) {
    return names.nameOfId(id).filter(other -> !other.equals(name));
  }

  /** From now on, any other session's change to the name fails the transaction. */
  public void takeOver(String name) {
    names.requireRoomToChange(user.currentName(), List.of(name));
    var _ = transaction().draft(name);
    transaction().noteDrop(name);
  }

  /**
   * Others' changes of rows no longer fail the transaction. The caller must check them at COMMIT.
   */
  public void tolerateRowChanges(String name) {
    transaction().workspace().put(transaction().draftOf(name).asMended());
  }

  public void remove(String name) {
    takeOver(name);
    objects().remove(names.keyOf(name));
  }

  /**
   * Makes the name mean what it does outside. The object must have no other name in the session.
   */
  public void reset(String name) {
    takeOver(name);
    String published = objects().keyOf(name);
    if (names.idOf(name) != objects().directory().idOf(name)) {
      objects().copy(name, names.scopedNameOf(name));
    } else if (names.has(name)) {
      String key = names.keyOf(name);
      ObjectDefinition own = objects().definitions().of(key);
      List<Field> columns = objects().tables().table(key).map(Table::fields).orElse(List.of());
      objects()
          .tables()
          .table(published)
          .ifPresent(
              _ -> objects().tables().copy(published, key, objects().sequence().getAsLong()));
      if (objects().definitions().has(published)) {
        ObjectDefinition theirs = objects().definitions().of(published);
        objects()
            .definitions()
            .put(
                new ObjectDefinition(
                    key,
                    theirs.view(),
                    own.comments(),
                    theirs.inputIds(),
                    theirs.columnIds(),
                    theirs.firstVersion(),
                    own.history()));
      }
      reviveColumns(name, columns);
    }
  }

  /**
   * A column that the copy has just got is the published one of its name and type, if the copy had
   * lost that. So it gets that one's comment, and the views over it.
   */
  public void reviveColumns(String name, List<Field> former) {
    String key = names.keyOf(name);
    String published = StorageKeys.of(0, names.idOf(name));
    Optional<Table> own = objects().tables().table(key);
    Optional<Table> theirs = objects().tables().table(published);
    if (objects().mendsCarefully() && own.isPresent() && theirs.isPresent()) {
      Map<String, DataType> types = new HashMap<>();
      theirs.get().fields().forEach(field -> types.put(field.name(), field.type()));
      former.forEach(field -> types.remove(field.name()));
      ObjectDefinition before = objects().definitions().of(key);
      ObjectDefinition after =
          before.withColumnsOf(
              objects().definitions().of(published),
              own.get().fields().stream()
                  .filter(field -> field.type().equals(types.get(field.name())))
                  .map(Field::name)
                  .toList());
      if (!after.equals(before)) {
        objects().definitions().put(after);
      }
    }
  }

  /** Gives a table of the session a version that has been made from these. */
  public void putRows(
      String name, TableVersion version, Collection<PastTableReader.ReadableVersion> sources) {
    takeOver(name);
    String key = names.keyOf(name);
    long columnsDroppedAt =
        sources.stream()
            .mapToLong(PastTableReader.ReadableVersion::columnsDroppedAt)
            .max()
            .orElse(0);
    objects()
        .tables()
        .publish(
            key, objects().tables().nextVersions().withFilesOf(key, version, columnsDroppedAt));
    sources.stream()
        .filter(it -> it.erasingThrough() > 0)
        .forEach(it -> objects().tables().resumeErasure(key, it.erasingThrough()));
    transaction().noteKeptFiles(name);
  }

  /** Makes the name mean a kept version, of a table that may have been dropped or renamed. */
  public void putTable(String name, PastTableReader.ReadableVersion source, ByteString definition) {
    long id = source.tableId();
    String key = place(name, id);
    Table then = source.version().table();
    Optional<TableVersion> now = objects().tables().versionsOf(StorageKeys.of(0, id)).current();
    ObjectDefinition latest = objects().history().definitionOf(id).copiedTo(key, name);
    if (!latest.equals(ObjectDefinition.empty(key)) || !definition.isEmpty()) {
      objects().definitions().put(withViewOf(latest, definition, name));
    }
    List<SecondLayout> layouts =
        now.filter(it -> it.table().fields().equals(then.fields()))
            .orElse(source.version())
            .declaredLayouts();
    putRows(
        name,
        source
            .version()
            .republished(name, objects().sequence().getAsLong())
            .withEmptyLayouts(layouts),
        List.of(source));
    access().bounds().setBorrowerOfBounds(key, source.keeperOfBounds());
    List<ColumnIds.NamedId> columns =
        objects().history().columnIdsOf(id, then.dataVersion()).map(ColumnIds::ids).stream()
            .flatMap(
                idOf ->
                    then.fields().stream()
                        .map(
                            field -> new ColumnIds.NamedId(idOf.apply(field.name()), field.name())))
            .toList();
    ColumnChangePropagation.restore(
        names, name, columns, now.map(it -> it.table().fields()).orElse(List.of()));
  }

  /** Makes the name mean a view or a schema. An old query runs with the user's own rights. */
  public void putDefinition(String name, long id, ByteString definition) {
    String key = place(name, id);
    objects()
        .definitions()
        .put(
            withViewOf(
                objects().definitions().of(StorageKeys.of(0, id)).copiedTo(key, name),
                definition,
                name));
    if (!owns(key) && !ObjectNames.isSchema(name)) {
      access().owners().setOwner(key, user.currentName());
    }
  }

  private static ObjectDefinition withViewOf(
      ObjectDefinition latest, ByteString stored, String name) {
    ObjectDefinition then = stored.isEmpty() ? latest : DEFINITION.decode(stored.toByteArray());
    return then.view()
        .map(view -> latest.withView(view.named(name), then.inputIds()))
        .orElse(latest);
  }

  /** Returns the key, which has the owner and the grants that the object had last. */
  private String place(String name, long id) {
    if (names.idOf(name) == id && transaction().names().contains(name)) {
      return names.keyOf(name);
    }
    remove(name);
    String key = objects().directory().put(names.scopedNameOf(name), id);
    if (objects().directory().hasKey(StorageKeys.of(0, id))) {
      access().editor().copy(StorageKeys.of(0, id), key);
    } else {
      Optional<DroppedTable> dropped = objects().history().index().dropped(id);
      access()
          .owners()
          .setOwner(
              key,
              dropped
                  .map(DroppedTable::owner)
                  .filter(access()::isValid)
                  .map(UserIdentity::name)
                  .orElse(user.currentName()));
      dropped.ifPresent(
          table ->
              access()
                  .grants()
                  .addGrants(
                      table.grants().stream()
                          .filter(
                              grant ->
                                  table.grantees().stream()
                                      .allMatch(
                                          it ->
                                              !it.name().equals(grant.grantee())
                                                  || access().isValid(it)))
                          .map(grant -> grant.on(key))
                          .toList()));
    }
    return key;
  }

  /** Whether an object that has just been created can take the place of a published one. */
  public boolean mayBecome(String name, long id) {
    String published = StorageKeys.of(0, id);
    return objects().kindOf(published).equals(names.kindOf(name))
        && owns(published)
        && !transaction().hasCopyOf(id);
  }

  /** Gives it that one's id, and so its grants, comments and history, and the views over it. */
  public void become(String name, long id) {
    String old = names.keyOf(name);
    String published = StorageKeys.of(0, id);
    ByteString definition = definitionOf(name);
    Optional<UserIdentity> borrower = access().bounds().borrowerOfBounds(old);
    String key = objects().directory().put(names.scopedNameOf(name), id);
    if (objects().tables().table(old).isPresent()) {
      objects().tables().copy(old, key, objects().sequence().getAsLong());
      objects().tables().drop(old);
    }
    objects().definitions().remove(old);
    if (objects().definitions().has(published)) {
      objects()
          .definitions()
          .put(
              withViewOf(
                  objects().definitions().of(published).copiedTo(key, name), definition, name));
    }
    access().editor().forget(old);
    access().editor().copy(published, key);
    access().bounds().setBorrowerOfBounds(key, borrower);
  }

  /** Whether the copy has the owner, grants and comments of the published object. */
  public boolean hasSameAttributes(String name) {
    return objects()
        .stateOf(names.keyOf(name))
        .map(ObjectState::attributes)
        .equals(objects().stateOf(objects().keyOf(name)).map(ObjectState::attributes));
  }

  /** Throws if a table or a view has lost a column that one of some published views uses. */
  public void requireColumnsFor(String name, Predicate<String> readers) {
    if (objects().mendsCarefully() && objects().tables().table(names.keyOf(name)).isPresent()) {
      for (View reader : names.viewsReading(name)) {
        if (reader.lacksUsedColumn()
            && !reader.isFunction()
            && readers.test(reader.name())
            && names
                .published()
                .storedQuery(reader.name())
                .filter(it -> !it.lacksUsedColumn())
                .isPresent()) {
          throw new StowageException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "table \"%s\" would lose a column that \"%s\" reads; drop that view first"
                  .formatted(name, reader.name()));
        }
      }
    }
    Optional<View> view = names.view(name).filter(it -> !it.isFunction());
    for (View reader : view.isEmpty() ? List.<View>of() : names.viewsReading(name)) {
      if (readers.test(reader.name())
          && !reader
              .usedColumnsOf(name)
              .allMatch(
                  column ->
                      view.get().fields().stream()
                          .anyMatch(field -> field.name().equals(column)))) {
        throw new StowageException(
            SqlState.INVALID_TABLE_DEFINITION,
            "view \"%s\" would lose a column that \"%s\" reads; drop that view first"
                .formatted(name, reader.name()));
      }
    }
  }

  /** Gives the name back, so that COMMIT leaves it alone. */
  public void release(String name) {
    if (transaction().names().contains(name)) {
      objects().remove(names.keyOf(name));
      transaction().workspace().remove(name);
      transaction().workspace().heldRights.remove(name);
    }
  }

  private boolean owns(String key) {
    return access().allows(user, new RequiredPrivilege(key, RequiredPrivilege.Right.OWNERSHIP));
  }

  private CatalogTransaction transaction() {
    return names.transaction().orElseThrow(CatalogTransaction::lost);
  }

  private CatalogObjects objects() {
    return names.objects();
  }

  private AccessControl access() {
    return objects().accessControl();
  }
}
