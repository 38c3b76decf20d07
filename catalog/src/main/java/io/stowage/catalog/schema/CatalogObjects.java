package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.table.View;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Treats a table, a view or a schema as one thing, together with its owner, grants and comments.
 * Objects are found by their {@linkplain StorageKeys keys}.
 *
 * @param sequence gives out numbers that nothing else has
 */
public record CatalogObjects(
    TableMetadataStore tables,
    ObjectDefinitionStore definitions,
    AccessControl accessControl,
    LongSupplier sequence,
    IntSupplier clusterVersion) {
  /** Commands that were logged before this held must keep the outcome that they had. */
  boolean hasStrictRights() {
    return clusterVersion.getAsInt() >= SoftwareRelease.STRICT_RIGHTS_VERSION;
  }

  /** See {@link SoftwareRelease#COMMIT_CONFLICTS_VERSION}. */
  boolean findsAllConflicts() {
    return clusterVersion.getAsInt() >= SoftwareRelease.COMMIT_CONFLICTS_VERSION;
  }

  boolean hasUserSchemas() {
    return clusterVersion.getAsInt() >= SoftwareRelease.USER_SCHEMAS_VERSION;
  }

  /** Empty if there is no such object. */
  Optional<ObjectKind> kindOf(String key) {
    if (tables.table(key).isPresent()) {
      return Optional.of(ObjectKind.TABLE);
    }
    return definitions.has(key)
        ? Optional.of(view(key).isPresent() ? ObjectKind.VIEW : ObjectKind.SCHEMA)
        : Optional.empty();
  }

  Optional<View> view(String key) {
    return definitions.has(key) ? definitions.of(key).view() : Optional.empty();
  }

  /** Stores a view at a new version, so that the plans made from the old one are stale. */
  void putView(String key, View view) {
    definitions.put(definitions.of(key).withView(view.atVersion(sequence.getAsLong())));
  }

  /**
   * Likewise, for a view that has only followed changes of its inputs' names. Transactions have no
   * conflict with that, since their copies follow too.
   */
  void putFollowingView(String key, View view) {
    if (findsAllConflicts()) {
      definitions.put(definitions.of(key).withFollowingView(view.atVersion(sequence.getAsLong())));
    } else {
      putView(key, view);
    }
  }

  Optional<ObjectState> stateOf(String key) {
    return kindOf(key)
        .map(
            _ ->
                ObjectState.of(
                    tables.table(key), definitions.of(key), accessControl.describeRights(key)));
  }

  /** The keys that start with a prefix. */
  List<String> keysStartingWith(String prefix) {
    return Stream.of(tables.versionSets(), tables.privateVersionSets(), definitions.all())
        .flatMap(byKey -> StorageKeys.startingWith(prefix, byKey).keySet().stream())
        .distinct()
        .filter(key -> kindOf(key).isPresent())
        .toList();
  }

  /** Makes one key hold what another does, which may be nothing. A table's files are shared. */
  void copy(String from, String to) {
    remove(to);
    if (tables.table(from).isPresent()) {
      tables.copy(from, to, sequence.getAsLong());
    }
    if (definitions.has(from)) {
      definitions.put(definitions.of(from).copiedTo(to));
    }
    if (kindOf(from).isPresent()) {
      accessControl.copy(from, to);
    }
  }

  void remove(String key) {
    if (tables.table(key).isPresent()) {
      tables.drop(key);
    }
    definitions.remove(key);
    accessControl.forget(key);
  }
}
