package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.table.View;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Treats a table, a view or a schema as one thing, together with its owner, grants and comments.
 * The directory gives the {@linkplain StorageKeys key} of each scoped name, and all else is found
 * by that.
 *
 * @param sequence gives out numbers that nothing else has
 * @param trackingWithoutIds for the logs of cluster versions whose objects had no ids
 */
public record CatalogObjects(
    ObjectDirectory directory,
    TableMetadataStore tables,
    ObjectDefinitionStore definitions,
    AccessControl accessControl,
    TableHistory history,
    LongSupplier sequence,
    IntSupplier clusterVersion,
    ObjectTracking trackingWithoutIds) {
  /** Commands that were logged before this held must keep the outcome that they had. */
  boolean hasStrictRights() {
    return clusterVersion.getAsInt() >= SoftwareRelease.STRICT_RIGHTS_VERSION;
  }

  /** See {@link SoftwareRelease#COMMIT_CONFLICTS_VERSION}. */
  public boolean findsAllConflicts() {
    return clusterVersion.getAsInt() >= SoftwareRelease.COMMIT_CONFLICTS_VERSION;
  }

  /** See {@link SoftwareRelease#SAFE_CLONES_VERSION}. */
  boolean hasSafeClones() {
    return clusterVersion.getAsInt() >= SoftwareRelease.SAFE_CLONES_VERSION;
  }

  /** See {@link SoftwareRelease#DATED_GRANTS_VERSION}. */
  public boolean hasDatedGrants() {
    return clusterVersion.getAsInt() >= SoftwareRelease.DATED_GRANTS_VERSION;
  }

  boolean hasIds() {
    return clusterVersion.getAsInt() >= SoftwareRelease.OBJECT_IDS_VERSION;
  }

  ObjectTracking tracking() {
    return hasIds() ? TrackingById.INSTANCE : trackingWithoutIds;
  }

  String keyOf(String scopedName) {
    return directory.keyOf(scopedName);
  }

  /** The key to store an object of this name under. It gets an id if the name is free. */
  public String keyForStoring(String scopedName) {
    return directory.has(scopedName)
        ? keyOf(scopedName)
        : directory.put(scopedName, hasIds() ? directory.nextId() : ObjectIds.NONE);
  }

  /** See {@link SoftwareRelease#CAREFUL_MENDS_VERSION}. */
  public boolean mendsCarefully() {
    return clusterVersion.getAsInt() >= SoftwareRelease.CAREFUL_MENDS_VERSION;
  }

  boolean hasUserSchemas() {
    return clusterVersion.getAsInt() >= SoftwareRelease.USER_SCHEMAS_VERSION;
  }

  /** Empty if there is no such object. */
  Optional<ObjectKind> kindOf(String key) {
    if (tables.table(key).isPresent()) {
      return Optional.of(view(key).isPresent() ? ObjectKind.MATERIALIZED_VIEW : ObjectKind.TABLE);
    }
    return definitions.has(key)
        ? Optional.of(
            view(key)
                .map(view -> view.isFunction() ? ObjectKind.FUNCTION : ObjectKind.VIEW)
                .orElse(ObjectKind.SCHEMA))
        : Optional.empty();
  }

  public Optional<View> view(String key) {
    return definitions.has(key) ? definitions.of(key).view() : Optional.empty();
  }

  /** Stores a view at a new version, so that the plans made from the old one are stale. */
  public void putView(String key, View view, List<ObjectDefinition.InputIds> inputs) {
    definitions.put(definitions.of(key).withView(view.atVersion(sequence.getAsLong()), inputs));
    history.date(key);
  }

  Optional<ObjectState> stateOf(String key) {
    return kindOf(key)
        .map(
            _ ->
                ObjectState.of(
                    directory.idOf(directory.scopedNameOf(key)),
                    tables.table(key),
                    definitions.of(key),
                    accessControl.describeRights(key)));
  }

  /**
   * Makes one scoped name mean a copy of what another does, which may be nothing. The copy has the
   * same id, and shares a table's files. It takes the place of any earlier one in its workspace.
   */
  public void copy(String fromName, String toName) {
    remove(keyOf(toName));
    if (directory.has(fromName)) {
      String from = keyOf(fromName);
      String to = directory.put(toName, directory.idOf(fromName));
      history.beforeChange(to);
      if (tables.table(from).isPresent()) {
        TableGoals replaced = tables.versionsOf(to).goals();
        tables.copy(from, to, sequence.getAsLong());
        tables.inheritGoals(to, replaced);
      }
      copyDefinitionAndRights(from, to);
    }
  }

  private void copyDefinitionAndRights(String from, String to) {
    definitions.remove(to);
    if (definitions.has(from)) {
      definitions.put(definitions.of(from).copiedTo(to, directory.nameOf(to)));
    }
    accessControl.editor().copy(from, to);
  }

  /** Both scoped names must be in one place. */
  void rename(String from, String to) {
    history.beforeChange(keyOf(from));
    long id = directory.idOf(from);
    directory.remove(from);
    String key = directory.put(to, id);
    // Planners get the name as a part of the table or the view.
    tables.relabel(key);
    if (definitions.has(key)) {
      definitions.put(definitions.of(key).copiedTo(key, directory.nameOf(key)));
    }
  }

  /** Stores a published object of an older cluster version under this id. */
  void giveId(String name, long id) {
    String key = StorageKeys.of(name, id);
    tables.changeKey(name, key);
    if (directory.has(name)) {
      directory.put(name, id);
      copyDefinitionAndRights(name, key);
      definitions.remove(name);
      accessControl.editor().forget(name);
    }
  }

  public void remove(String key) {
    history.beforeChange(key);
    if (tables.table(key).isPresent()) {
      tables.drop(key);
    }
    definitions.remove(key);
    accessControl.editor().forget(key);
    directory.remove(directory.scopedNameOf(key));
  }
}
